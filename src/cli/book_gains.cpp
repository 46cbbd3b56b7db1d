#include "cli/book_gains.hpp"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <map>
#include <memory>
#include <ranges>
#include <string>

#include "base/money.hpp"
#include "cli/collection.hpp"
#include "cli/version_flag.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostNamed = 100;

struct Options {
  std::map<std::string, std::string> query{{"limit", "20"}};
  bool json = false;
};

std::string money_in(const json::value& object, std::string_view field) {
  return money_text(object.at(field).to_number<double>());
}

std::string time_of(const json::value& version) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(version.to_number<std::time_t>()));
}

std::string label_of(const json::value& group) {
  return fmt::format("#{} ({})", cell_of(group.as_object(), "id"),
                     cell_of(group.as_object(), "sample"));
}

/// The item of a book's list that has lost most, with that loss.
std::string worst_in(const json::value& items, const auto& label) {
  const auto gain = [](const json::value& item) { return item.at("gain").to_number<double>(); };
  const auto* worst = std::ranges::min_element(items.as_array(), {}, gain);
  if (worst == items.as_array().end() || gain(*worst) >= 0) return "";
  return label(*worst) + " " + money_in(*worst, "gain");
}

void print_books(const json::object& answer) {
  std::vector<TableRow> rows{
      {"book", "gain", "overnight", "net", "gross", "worst name", "worst group", "unmatched"}};
  const auto add = [&](const std::string& name, const json::value& sums) -> TableRow& {
    return rows.emplace_back(TableRow{name, money_in(sums, "gain"), money_in(sums, "overnight"),
                                      money_in(sums, "net"), money_in(sums, "gross"), "", "", ""});
  };
  for (const json::value& book : answer.at("books").as_array()) {
    TableRow& row = add(cell_of(book.as_object(), "id"), book);
    row[5] = worst_in(book.at("names"),
                      [](const json::value& it) { return cell_of(it.as_object(), "symbol"); });
    row[6] = worst_in(book.at("groups"), label_of);
    row[7] = money_in(book.at("unmatched"), "gross");
  }
  if (answer.at("count") != 1) add("all " + cell_of(answer, "count"), answer.at("total"));
  print_table(rows);
}

void print_part(const TableRow& headings, const json::value* items, const auto& row_of) {
  if (items == nullptr || items->as_array().empty()) return;
  std::vector<TableRow> rows{headings};
  for (const json::value& item : items->as_array()) rows.push_back(row_of(item));
  fmt::print("\n");
  print_table(rows);
}

void print_causes(const json::object& book) {
  print_part({"symbol", "gain", "position"}, book.if_contains("names"), [](const json::value& it) {
    return TableRow{cell_of(it.as_object(), "symbol"), money_in(it, "gain"), money_in(it, "value")};
  });
  print_part({"group", "size", "gain", "net", "gross", "share"}, book.if_contains("groups"),
             [](const json::value& it) {
               return TableRow{label_of(it),
                               cell_of(it.as_object(), "size"),
                               money_in(it, "gain"),
                               money_in(it, "net"),
                               money_in(it, "gross"),
                               fmt::format("{:.1f}%", 100 * it.at("share").to_number<double>())};
             });
  print_part({"until", "gain"}, book.if_contains("series"), [](const json::value& it) {
    return TableRow{time_of(it.at(0)), money_text(it.at(1).to_number<double>())};
  });
}

void show(const Options& options, Publishers& publishers) {
  const json::object answer = publishers.ask({.path = "/v1/pnl", .query = options.query}).value();
  warn_of_lost(answer);
  if (options.json) return fmt::print("{}\n", screen::compact(answer));
  fmt::print("From {} to {}. A gain below 0 is a loss.\n", time_of(answer.at("from")),
             time_of(answer.at("to")));
  print_books(answer);
  const json::array& books = answer.at("books").as_array();
  if (options.query.contains("book") && !books.empty()) print_causes(books[0].as_object());
}

}  // namespace

std::map<std::string, TableRow> gains_beside(const json::object& exposure, bool is_live,
                                             const std::string& view, Publishers& publishers) {
  Publishers::Request request{.path = "/v1/pnl", .query = {{"names", "0"}}};
  if (!is_live) request.query["to"] = cell_of(exposure, "version");
  if (!view.empty()) request.query["view"] = view;
  for (const json::value& book : exposure.at("books").as_array() | std::views::take(kMostNamed)) {
    request.books.push_back(cell_of(book.as_object(), "id"));
  }
  std::map<std::string, TableRow> cells;
  if (request.books.empty()) return cells;
  const Publishers::Answer answer = publishers.ask_once(request);
  if (!answer.is_ok()) {
    spdlog::warn("the gains are left out: {}", answer.reason);
    return cells;
  }
  for (const json::value& book : answer.body.at("books").as_array()) {
    TableRow& row = cells[cell_of(book.as_object(), "id")] = {money_in(book, "gain"), ""};
    for (const json::value& group : book.at("groups").as_array()) {
      if (group.at("id") == exposure.at("id")) row[1] = money_in(group, "gain");
    }
  }
  return cells;
}

void add_pnl(CLI::App& books) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_verb(books, "pnl", "What the books have gained or lost, and on what",
                               [options](Publishers& to) { show(*options, to); });
  const auto add = [&](const std::string& flag, const std::string& name, const char* help) {
    const auto set = [options, name](const std::string& it) { options->query[name] = it; };
    return command.add_option_function<std::string>(flag, set, help);
  };
  CLI::Option* book =
      add("name", "book", "One book, with its names and groups [all that you may read]");
  add("--from", "from", "A version or a time, after which gains count [midnight UTC]")
      ->transform(second_or_time());
  add("--to", "to", "The last that counts [the newest]")->transform(second_or_time());
  add("--view", "view", "The view whose groups are shown [the first]");
  add("--limit", "limit", "How many books to show, the worst first [20]");
  add("--names", "names", "How many names of each [10]");
  add("--every", "every", "Also show the gain so far at each multiple of so many seconds")
      ->needs(book);
  add("--positions", "positions", "Those of then, or of now for all the time [then]");
  command.add_flag("--json", options->json, "Print the answer as a line of JSON");
}

}  // namespace comove::cli
