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
#include "exposure/rule_checker.hpp"
#include "risk/delivery/post.hpp"
#include "screen/json.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;
using documents::RequestBody;
using screen::array_of;

/// These are in the order of their enums.
constexpr auto kWhens =
    std::to_array<std::string_view>({"share", "sensitivity", "move", "event", "pnl", "crowd"});
constexpr auto kEventKinds = std::to_array<std::string_view>({"formed", "grew", "broke_up"});
constexpr auto kDestinationKinds = std::to_array<std::string_view>({"webhook", "alertmanager"});

constexpr double kLargestValue = 1e15;
constexpr std::size_t kMostWatched = 256;
/// The steps of a rule on gains that states none.
constexpr std::uint32_t kStepsForMoney = 30;
constexpr std::uint32_t kStepsForDeviations = 10;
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
  const std::vector<std::string> all(kEventKinds.begin(), kEventKinds.end());
  for (const std::string& kind : distinct(body.texts("events").value_or(all))) {
    const int place = place_among(kEventKinds, kind, "each of events");
    rule.add_events(static_cast<wire::Alert::Kind>(wire::Alert::FORMED + place));
  }
  if (rule.events().empty()) throw Error("events is empty; leave it out to take them all");
}

/// Refuses the fields that belong to other kinds of rule.
void refuse_others(const RequestBody& body, const wire::Rule& rule) {
  const auto refuse = [&](std::string_view field, bool is_taken) {
    if (is_taken || body.find(field) == nullptr) return;
    throw Error("a rule on {} takes no {}; leave that out", kWhens.at(rule.when()), field);
  };
  refuse("above", rule.when() != wire::Rule::EVENT && rule.when() != wire::Rule::CROWD);
  refuse("events", rule.when() == wire::Rule::EVENT);
  refuse("steps", rule.when() == wire::Rule::PNL);
  refuse("deviations", rule.when() == wire::Rule::PNL);
  refuse("size", rule.when() == wire::Rule::CROWD);
  refuse("symbols", !is_about_book(rule));
}

std::uint32_t count_in(const RequestBody& body, std::string_view field, std::uint32_t least,
                       std::uint32_t most) {
  const json::value* given = body.find(field);
  const double number = given != nullptr && given->is_number() ? given->to_number<double>() : -1;
  if (number < least || number > most || number != std::floor(number)) {
    throw Error("{} must be a whole number from {} to {}", field, least, most);
  }
  return static_cast<std::uint32_t>(number);
}

void read_limit(const RequestBody& body, wire::Rule& rule) {
  const std::string_view field = rule.in_deviations() ? "deviations" : "above";
  const json::value* above = body.find(field);
  if (above == nullptr || !above->is_number() || above->to_number<double>() < 0 ||
      above->to_number<double>() > kLargestValue) {
    throw Error("{} must be a number from 0 to {}; it limits {}", field, kLargestValue,
                rule.when() == wire::Rule::PNL ? "what is lost" : "a size, in either direction");
  }
  rule.set_above(above->to_number<double>());
  if (rule.when() == wire::Rule::SHARE && rule.above() >= 1) {
    throw Error("no share is above {}; give a fraction, such as 0.25", rule.above());
  }
}

void read_loss(const RequestBody& body, wire::Rule& rule) {
  rule.set_in_deviations(body.find("deviations") != nullptr);
  if (rule.in_deviations() == (body.find("above") != nullptr)) {
    throw Error("a rule on pnl takes either above, for money lost, or deviations");
  }
  read_limit(body, rule);
  rule.set_steps(rule.in_deviations() ? kStepsForDeviations : kStepsForMoney);
  if (body.find("steps") != nullptr)
    rule.set_steps(count_in(body, "steps", 1, LastMoves::kMostSteps));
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

void require_position(std::string_view symbol, double value) {
  require_symbol(symbol);
  if (std::isnan(value) || std::abs(value) > kLargestValue) {
    throw Error("the value of {} must be a number, of up to {} in size", symbol, kLargestValue);
  }
}

Values parse_positions(const json::value& positions) {
  if (!positions.is_object()) throw Error("positions must map each symbol to its value");
  Values values;
  for (const auto& position : positions.get_object()) {
    const std::string_view symbol = position.key();
    json::error_code error;
    const double value = position.value().is_null() ? 0 : position.value().to_number<double>(error);
    require_position(symbol, error ? NAN : value);
    values.emplace(symbol, value);
  }
  return values;
}

wire::Rule parse_rule(std::string_view text) {
  const RequestBody body(
      text, "a rule",
      {"when", "view", "book", "above", "deviations", "steps", "size", "symbols", "events", "to"},
      R"({"when":"move","above":4})");
  wire::Rule rule;
  rule.set_when(static_cast<wire::Rule::When>(place_among(kWhens, body.text("when"), "when")));
  rule.set_view(body.text("view"));
  rule.set_book(body.text("book"));
  if (body.find("book") != nullptr && rule.book().empty())
    throw Error("book is empty; name one, or leave it out");
  refuse_others(body, rule);
  for (const std::string& name : distinct(body.texts("to"))) rule.add_to(name);
  const std::vector<std::string> symbols = distinct(body.texts("symbols"));
  if (body.find("symbols") != nullptr && (symbols.empty() || symbols.size() > kMostWatched)) {
    throw Error("symbols lists 1 to {}; to watch more, name a book", kMostWatched);
  }
  std::ranges::for_each(symbols, require_symbol);
  rule.mutable_symbols()->Add(symbols.begin(), symbols.end());
  if (rule.when() == wire::Rule::EVENT) {
    read_events(body, rule);
  } else if (rule.when() == wire::Rule::CROWD) {
    rule.set_size(count_in(body, "size", 2, kMaxInstruments));
  } else if (rule.when() == wire::Rule::PNL) {
    read_loss(body, rule);
  } else {
    read_limit(body, rule);
  }
  return rule;
}

json::object describe_rule(const wire::Rule& rule) {
  json::object fields{{"when", kWhens.at(rule.when())}, {"view", rule.view()}};
  if (!rule.book().empty()) fields["book"] = rule.book();
  if (rule.when() == wire::Rule::EVENT) {
    fields["events"] = array_of(
        rule.events(), [](int kind) { return kEventKinds.at(kind - wire::Alert::FORMED); });
  } else if (rule.when() == wire::Rule::CROWD) {
    fields["size"] = rule.size();
  } else {
    fields[rule.in_deviations() ? "deviations" : "above"] = rule.above();
  }
  if (rule.when() == wire::Rule::PNL) fields["steps"] = rule.steps();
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
