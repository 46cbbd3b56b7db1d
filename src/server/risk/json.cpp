#include "risk/json.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/url/parse.hpp>
#include <cmath>
#include <span>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "base/text.hpp"
#include "documents/request_body.hpp"
#include "risk/post.hpp"
#include "screen/json.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;
using documents::RequestBody;
using screen::array_of;

/// These are in the order of their enums.
constexpr auto kWhens = std::to_array<std::string_view>({"share", "loss", "move", "event"});
constexpr auto kEventKinds = std::to_array<std::string_view>({"formed", "grew", "broke_up"});
constexpr auto kDestinationKinds = std::to_array<std::string_view>({"webhook", "alertmanager"});

constexpr double kLargestValue = 1e15;
constexpr std::size_t kMostWatched = 256;
constexpr std::size_t kShortestSecret = 16;
constexpr std::size_t kLongestText = 2048;

int place_among(std::span<const std::string_view> words, std::string_view word,
                std::string_view what) {
  const auto found = std::ranges::find(words, word);
  if (found == words.end()) throw Error("{} must be one of {}", what, fmt::join(words, ", "));
  return static_cast<int>(found - words.begin());
}

void require_symbol(std::string_view symbol) {
  if (symbol.empty() || symbol.size() > kMaxSymbolBytes || !is_printable(symbol)) {
    throw Error("a symbol is text of 1 to {} bytes, with no control character", kMaxSymbolBytes);
  }
}

void require_secret(std::string_view secret) {
  if (signing_key(secret).size() < kShortestSecret || secret.size() > kLongestText) {
    throw Error("a webhook needs a secret of {} to {} bytes to sign with", kShortestSecret,
                kLongestText);
  }
}

std::vector<std::string> distinct(std::optional<std::vector<std::string>> given) {
  std::vector<std::string> words = std::move(given).value_or(std::vector<std::string>{});
  std::ranges::sort(words);
  words.erase(std::ranges::unique(words).begin(), words.end());
  return words;
}

void read_events(const RequestBody& body, wire::Rule& rule) {
  if (body.find("above") != nullptr) throw Error("a rule on events has no limit; leave out above");
  const std::vector<std::string> all(kEventKinds.begin(), kEventKinds.end());
  for (const std::string& kind : distinct(body.texts("events").value_or(all))) {
    const int place = place_among(kEventKinds, kind, "each of events");
    rule.add_events(static_cast<wire::Alert::Kind>(wire::Alert::FORMED + place));
  }
  if (rule.events().empty()) throw Error("events is empty; leave it out to take them all");
}

void read_limit(const RequestBody& body, wire::Rule& rule) {
  if (body.find("events") != nullptr) throw Error(R"(events goes only with "when":"event")");
  const json::value* above = body.find("above");
  if (above == nullptr || !above->is_number() || above->to_number<double>() < 0 ||
      above->to_number<double>() > kLargestValue) {
    throw Error("above must be a number from 0 to {}; it limits a size, in either direction",
                kLargestValue);
  }
  rule.set_above(above->to_number<double>());
  if (rule.when() == wire::Rule::SHARE && rule.above() >= 1) {
    throw Error("no share is above {}; give a fraction, such as 0.25", rule.above());
  }
}

}  // namespace

BookBody parse_book(std::string_view text) {
  const RequestBody body(text, "a book", {"positions", "shares"},
                         R"({"positions":{"XOM":1250000}})");
  BookBody book{.shares = body.texts("shares")};
  if (book.shares) std::ranges::for_each(*book.shares, users::require_share);
  if (const json::value* positions = body.find("positions")) {
    book.positions = parse_positions(*positions);
  }
  return book;
}

Values parse_positions(const json::value& positions) {
  if (!positions.is_object()) throw Error("positions must map each symbol to its value");
  Values values;
  for (const auto& position : positions.get_object()) {
    const std::string_view symbol = position.key();
    require_symbol(symbol);
    json::error_code error;
    const double value = position.value().is_null() ? 0 : position.value().to_number<double>(error);
    if (error || std::abs(value) > kLargestValue) {
      throw Error("the value of {} must be a number, of up to {} in size", symbol, kLargestValue);
    }
    values.emplace(symbol, value);
  }
  return values;
}

wire::Rule parse_rule(std::string_view text, const std::string& book) {
  const RequestBody body(text, "a rule",
                         {"when", "view", "book", "above", "symbols", "events", "to"},
                         R"({"when":"move","above":4})");
  wire::Rule rule;
  rule.set_when(static_cast<wire::Rule::When>(place_among(kWhens, body.text("when"), "when")));
  rule.set_view(body.text("view"));
  rule.set_book(body.find("book") != nullptr ? body.text("book") : book);
  for (const std::string& name : distinct(body.texts("to"))) rule.add_to(name);
  const std::vector<std::string> symbols = distinct(body.texts("symbols"));
  if (body.find("symbols") != nullptr && (symbols.empty() || symbols.size() > kMostWatched)) {
    throw Error("symbols lists 1 to {}; to watch more, name a book", kMostWatched);
  }
  std::ranges::for_each(symbols, require_symbol);
  rule.mutable_symbols()->Add(symbols.begin(), symbols.end());
  rule.when() == wire::Rule::EVENT ? read_events(body, rule) : read_limit(body, rule);
  if ((rule.when() == wire::Rule::SHARE || rule.when() == wire::Rule::SENSITIVITY) &&
      (rule.book().empty() || !symbols.empty())) {
    throw Error("a rule on {} needs a book, and takes no symbols", kWhens.at(rule.when()));
  }
  return rule;
}

json::object describe_rule(const wire::Rule& rule) {
  json::object fields{{"when", kWhens.at(rule.when())}, {"view", rule.view()}};
  if (!rule.book().empty()) fields["book"] = rule.book();
  if (rule.when() == wire::Rule::EVENT) {
    fields["events"] = array_of(
        rule.events(), [](int kind) { return kEventKinds.at(kind - wire::Alert::FORMED); });
  } else {
    fields["above"] = rule.above();
  }
  if (!rule.symbols().empty()) fields["symbols"] = array_of(rule.symbols());
  fields["to"] = array_of(rule.to());
  return fields;
}

wire::Destination parse_destination(std::string_view text) {
  const RequestBody body(text, "a destination", {"kind", "url", "secret", "second_secret"},
                         R"({"kind":"alertmanager","url":"http://alerts.example.com:9093"})");
  wire::Destination destination;
  destination.set_kind(static_cast<wire::Destination::Kind>(
      place_among(kDestinationKinds, body.text("kind"), "kind")));
  destination.set_url(body.text("url"));
  destination.set_secret(body.text("secret"));
  destination.set_second_secret(body.text("second_secret"));
  const auto url = boost::urls::parse_uri(destination.url());
  if (!url || (url->scheme() != "http" && url->scheme() != "https") ||
      url->encoded_host().empty() || url->size() > kLongestText) {
    throw Error("url must be an http or https address of up to {} bytes", kLongestText);
  }
  if (destination.kind() == wire::Destination::WEBHOOK) {
    require_secret(destination.secret());
    if (!destination.second_secret().empty()) require_secret(destination.second_secret());
  } else if (!destination.secret().empty() || !destination.second_secret().empty()) {
    throw Error("Alertmanager takes no secret; put a user and password in the url");
  }
  return destination;
}

std::string_view name_of(wire::Destination::Kind kind) { return kDestinationKinds.at(kind); }

}  // namespace comove::risk
