#include "cli/trade_stream.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <memory>
#include <random>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "cli/collection.hpp"
#include "cli/waiting_trades.hpp"
#include "files/bytes/csv.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

/// These are well within a request's limits.
constexpr std::size_t kBatchSize = 8000;
constexpr std::size_t kBatchBytes = 200 << 10;
constexpr unsigned kBadRequest = 400;
constexpr unsigned kForbidden = 403;
constexpr unsigned kTooLarge = 413;
constexpr unsigned kTooMany = 429;

/// Each with its instrument's symbol.
using Aliases = std::map<std::string, std::string>;

struct Options {
  std::string file = "-";
  bool to_end = false;
  bool json = false;
};

/// Sends trades in their order, and leaves out only those that are refused.
class TradeStream {
 public:
  TradeStream(Publishers& publishers, bool prints) : publishers_(publishers), prints_(prints) {
    std::random_device device;
    name_ = fmt::format("follow-{:08x}{:08x}{:08x}", device(), device(), device());
  }

  /// Waits out an outage.
  Aliases read_aliases() {
    const Publishers::Request request{.path = "/v1/instruments"};
    Publishers::Answer answer = publishers_.ask(request);
    for (; !answer.is_ok() && answer.may_pass; answer = publishers_.ask(request)) {
      spdlog::warn("trades are waiting: {}", answer.reason);
    }
    Aliases aliases;
    if (answer.status == kForbidden) return aliases;  // Trading needs no right to read.
    for (const json::value& instrument : answer.value().at("instruments").as_array()) {
      const json::value* others = instrument.as_object().if_contains("aliases");
      if (others == nullptr) continue;
      for (const json::value& alias : others->as_array()) {
        aliases.emplace(alias.as_string(), instrument.at("symbol").as_string());
      }
    }
    return aliases;
  }

  void send_all(std::span<const PositionLine> trades) {
    while (!trades.empty()) {
      std::size_t size = 0;
      std::size_t bytes = 0;
      for (std::set<std::string_view> books;
           size < std::min(trades.size(), kBatchSize) && bytes < kBatchBytes; ++size) {
        const PositionLine& trade = trades[size];
        bytes += trade.symbol.size() + 1 + sizeof(trade.value) +
                 (books.insert(trade.book).second ? trade.book.size() : 0);
      }
      send({trades.begin(), trades.begin() + static_cast<std::ptrdiff_t>(size)});
      trades = trades.subspan(size);
    }
  }

  std::size_t sent() const { return sent_; }
  std::size_t left_out() const { return left_out_; }

 private:
  void send(std::vector<PositionLine> trades) {
    while (!trades.empty()) {
      json::object books;
      for (const PositionLine& trade : trades) {
        json::value& own = books[trade.book];
        (own.is_null() ? own.emplace_object() : own.get_object())[trade.symbol] = trade.value;
      }
      const json::object body{{"books", books}, {"stream", name_}, {"sequence", ++sequence_}};
      const Publishers::Answer answer = send_in_order(
          publishers_, {.method = "PATCH", .path = "/v1/books", .body = screen::compact(body)},
          &seen_);
      const std::string book = cell_of(answer.body, "book");
      const bool is_past_a_limit =
          answer.status == kTooLarge || (answer.status == kTooMany && !book.empty());
      if (answer.status == kBadRequest || is_past_a_limit) return send_apart(trades, answer.reason);
      if (!book.empty()) {
        spdlog::warn("left out trades in {}: {}", book, answer.reason);
        left_out_ += std::erase_if(trades, [&](const auto& trade) { return trade.book == book; });
      } else if (answer.may_pass) {
        spdlog::warn("trades are waiting: {}", answer.reason);
      } else {
        seen_ = cell_of(answer.value(), "revision");
        return report(answer.value(), std::move(books));
      }
    }
  }

  /// One of them is refused, or two do not go together, as a book's name and its id do not.
  void send_apart(const std::vector<PositionLine>& trades, const std::string& reason) {
    if (trades.size() == 1) {
      spdlog::warn("left out {} in {}: {}", shown(trades[0].symbol), trades[0].book, reason);
      ++left_out_;
      return;
    }
    const auto middle = trades.begin() + std::ssize(trades) / 2;
    send({trades.begin(), middle});
    send({middle, trades.end()});
  }

  void report(json::object answer, json::object books) {
    for (const auto& book : books) sent_ += book.value().as_object().size();
    if (!prints_) return;
    answer["books"] = std::move(books);
    fmt::print("{}\n", screen::compact(answer));
    if (std::fflush(stdout) != 0) throw Error("cannot write to standard output");
  }

  Publishers& publishers_;
  bool prints_;
  std::string name_;
  std::uint64_t sequence_ = 0;
  /// With this, a batch that we give up cannot undo what a later run or anybody else sets.
  std::string seen_;
  std::size_t sent_ = 0;
  std::size_t left_out_ = 0;
};

std::vector<PositionLine> without_older_spellings(const std::vector<PositionLine>& trades,
                                                  const Aliases& aliases) {
  std::vector<PositionLine> last;
  std::set<std::pair<std::string_view, std::string_view>> met;
  for (const PositionLine& trade : std::views::reverse(trades)) {
    const auto alias = aliases.find(trade.symbol);
    if (met.emplace(trade.book, alias != aliases.end() ? alias->second : trade.symbol).second) {
      last.push_back(trade);
    }
  }
  std::ranges::reverse(last);
  return last;
}

void follow(const Options& options, Publishers& publishers) {
  WaitingTrades waiting(options.file, options.to_end);
  TradeStream stream(publishers, options.json);
  std::vector<PositionLine> trades = waiting.take();
  // The first are the file's past, whose old values must not count for any version.
  if (trades.size() > 1) trades = without_older_spellings(trades, stream.read_aliases());
  for (; !trades.empty(); trades = waiting.take()) stream.send_all(trades);
  if (!options.json) fmt::print("Set {} positions.\n", stream.sent());
  waiting.require_whole();
  if (const std::size_t left_out = waiting.left_out() + stream.left_out(); left_out > 0) {
    throw Error("left out {} trades", left_out);
  }
}

}  // namespace

void add_follow(CLI::App& books) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_verb(books, "follow", "Set positions from lines of book,symbol,value",
                               [options](Publishers& to) { follow(*options, to); });
  command.add_option("file", options->file, "A growing file or a pipe [standard input]");
  command.add_flag("--to-end", options->to_end, "Stop at the file's end");
  command.add_flag("--json", options->json, "Print each batch as it is confirmed");
}

}  // namespace comove::cli
