#include "cli/trade_stream.hpp"

#include <spdlog/spdlog.h>

#include <cstdio>
#include <map>
#include <memory>
#include <random>
#include <utility>

#include "base/error.hpp"
#include "cli/collection.hpp"
#include "cli/growing_lines.hpp"
#include "cli/position_lines.hpp"
#include "files/lists/loose_csv.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

/// These are well within a request's limits.
constexpr std::size_t kBatchSize = 8000;
constexpr std::size_t kBatchBytes = 200 << 10;

struct Options {
  std::string file = "-";
  bool to_end = false;
  bool json = false;
};

/// Keeps each position's newest value until it is sent. So a file that is read again from its
/// start takes no position through its old values.
class TradeStream {
 public:
  TradeStream(Publishers& publishers, bool prints) : publishers_(publishers), prints_(prints) {
    std::random_device device;
    name_ = fmt::format("follow-{:08x}{:08x}{:08x}", device(), device(), device());
  }

  void take(std::string_view line, std::size_t number) {
    try {
      if (const auto own = parse_position_line(line, number)) {
        waiting_[own->book][own->symbol] = own->value;
      }
    } catch (const Error& error) {
      // Under other headings, the rest may be quantities or changes.
      if (number == 1) throw Error("line 1: {}", error.what());
      spdlog::warn("left out line {}: {}", number, error.what());
      ++left_out_;
    }
  }

  void send_all() {
    json::object books;
    std::size_t size = 0;
    std::size_t bytes = 0;
    for (const auto& [book, values] : std::exchange(waiting_, {})) {
      for (const auto& [symbol, value] : values) {
        json::value& own = books[book];
        bytes += symbol.size() + 1 + sizeof(value) + (own.is_null() ? book.size() : 0);
        (own.is_null() ? own.emplace_object() : own.get_object())[symbol] = value;
        if (++size < kBatchSize && bytes < kBatchBytes) continue;
        send(std::exchange(books, {}));
        size = bytes = 0;
      }
    }
    send(std::move(books));
  }

  std::size_t sent() const { return sent_; }
  std::size_t left_out() const { return left_out_; }

 private:
  void send(json::object books) {
    while (!books.empty()) {
      const json::object body{{"books", books}, {"stream", name_}, {"sequence", ++sequence_}};
      const Publishers::Answer answer = send_in_order(
          publishers_, {.method = "PATCH", .path = "/v1/books", .body = screen::compact(body)},
          &seen_);
      if (const std::string book = cell_of(answer.body, "book"); !book.empty()) {
        spdlog::warn("left out trades in {}: {}", book, answer.reason);
        left_out_ += books.at(book).as_object().size();
        books.erase(book);
      } else if (answer.may_pass) {
        spdlog::warn("trades are waiting: {}", answer.reason);
      } else {
        seen_ = cell_of(answer.value(), "revision");
        return report(answer.value(), std::move(books));
      }
    }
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
  std::map<std::string, std::map<std::string, double>> waiting_;
  std::size_t sent_ = 0;
  std::size_t left_out_ = 0;
};

void follow(const Options& options, Publishers& publishers) {
  GrowingLines lines(options.file, options.to_end);
  TradeStream stream(publishers, options.json);
  for (bool has_more = true; has_more; stream.send_all()) {
    has_more = lines.read(std::bind_front(&TradeStream::take, &stream));
  }
  if (!options.json) fmt::print("Set {} positions.\n", stream.sent());
  if (!trimmed(lines.rest()).empty()) {
    throw Error("left out the last line, which has no end and may be cut short");
  }
  if (stream.left_out() > 0) throw Error("left out {} trades", stream.left_out());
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
