#include <cmath>
#include <exception>
#include <memory>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "cli/amount.hpp"
#include "cli/book_gains.hpp"
#include "cli/collection.hpp"
#include "cli/commands.hpp"
#include "cli/position_lines.hpp"
#include "cli/positions_file.hpp"
#include "cli/trade_stream.hpp"
#include "cli/version_flag.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t kLoadingThreads = 24;
constexpr std::size_t kBooksForAThread = 16;

struct Options {
  std::string name;
  std::string file;
  PositionFlags reading;
  std::vector<std::string> positions;
  std::vector<std::string> shares;
  std::string version;
  std::string symbol;
  std::string group;
  /// The parameters of an exposure.
  std::map<std::string, std::string> query{{"limit", "20"}};
  bool all = false;
  bool plain = false;
  bool json = false;
};

double number_in(const json::value& object, std::string_view field) {
  return object.at(field).to_number<double>();
}

std::string money_in(const json::value& object, std::string_view field) {
  const double value = std::round(number_in(object, field));
  std::string text = fmt::format("{:.0f}", std::abs(value));
  for (std::ptrdiff_t at = std::ssize(text) - 3; at > 0; at -= 3) text.insert(at, ",");
  return value < 0 ? "-" + text : text;
}

std::string percent(double share) { return fmt::format("{:.1f}%", 100 * share); }

std::string unmatched_share(const json::object& book, std::string_view gross) {
  const double all = book.at(gross).to_number<double>();
  return percent(all > 0 ? number_in(book.at("unmatched"), "gross") / all : 0);
}

TableRow book_row(const json::object& book) {
  return {cell_of(book, "id"),     cell_of(book, "size"),          money_in(book, "net"),
          money_in(book, "gross"), unmatched_share(book, "gross"), cell_of(book, "shares")};
}

json::object body_of(const auto& values, const Options& options) {
  json::object body;
  body["positions"] = json::object(values.begin(), values.end());
  std::vector<std::string> shares = options.shares;
  std::erase(shares, "nobody");
  if (!options.shares.empty()) body["shares"] = screen::array_of(shares);
  return body;
}

void report(const json::object& book, const Options& options) {
  if (options.json) return fmt::print("{}\n", screen::compact(book));
  fmt::print("{}: {} positions, net {}, gross {}, from version {}.\n", cell_of(book, "id"),
             cell_of(book, "size"), money_in(book, "net"), money_in(book, "gross"),
             cell_of(book, "first_version"));
  const json::object& unmatched = book.at("unmatched").as_object();
  if (unmatched.at("size") == 0) return;
  fmt::print("No instrument matches {} of them, with {} of the gross: {}\n",
             cell_of(unmatched, "size"), unmatched_share(book, "gross"),
             cell_of(unmatched, "symbols"));
}

void show(const Options& options, Publishers& publishers) {
  Publishers::Request request{.path = path_of("book", options.name)};
  if (!options.version.empty()) request.query["version"] = options.version;
  const json::object book = publishers.ask(request).value();
  report(book, options);
  if (options.json) return;
  std::vector<TableRow> rows{TableRow{"symbol", "value"}};
  for (const auto& position : book.at("positions").as_object()) {
    rows.push_back({position.key(), money_in(book.at("positions"), position.key())});
  }
  print_table(rows);
}

void put(const Options& options, Publishers& publishers) {
  const json::object body = body_of(read_book(options.file, options.reading), options);
  report(overwrite(publishers, "PUT", path_of("book", options.name), body), options);
}

/// By the names that the cluster will know them by.
ManyBooks named_books(const Options& options) {
  if (options.plain) return read_position_lines(options.file);
  ManyBooks books;
  for (const auto& [label, values] : read_books(options.file, options.reading)) {
    if (label.empty()) throw Error("no column names the books; give --book-column, or use put");
    const std::string name = name_for(label);
    path_of("book", name);
    if (!books.try_emplace(name, values.begin(), values.end()).second)
      throw Error("two books would be named {}", name);
  }
  return books;
}

void load(const Options& options, const Cluster& cluster) {
  const ManyBooks books = named_books(options);
  std::mutex mutex;
  auto next = books.begin();
  std::exception_ptr failure;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    try {
      Publishers publishers{cluster};
      std::string seen;
      while (next != books.end() && !failure) {
        const auto& [name, values] = *next++;
        lock.unlock();
        const Publishers::Request request{.method = "PUT",
                                          .path = path_of("book", name),
                                          .body = screen::compact(body_of(values, options))};
        const Publishers::Answer answer = send_in_order(publishers, request, &seen);
        lock.lock();
        report(answer.value(), options);
      }
    } catch (const Error&) {
      if (!lock) lock.lock();
      if (!failure) failure = std::current_exception();
    }
  };
  // A few books are reported in order.
  std::vector<std::jthread> threads(std::min(books.size() / kBooksForAThread, kLoadingThreads));
  for (std::jthread& thread : threads) thread = std::jthread(work);
  work();
  threads.clear();
  if (failure) std::rethrow_exception(failure);
}

void print_file(const Options& options) {
  if (!options.all) {
    const PositionValues values = read_book(options.file, options.reading);
    return fmt::print("{}\n", screen::compact(body_of(values, options)));
  }
  json::object books;
  for (const auto& [name, values] : named_books(options)) books[name] = body_of(values, options);
  fmt::print("{}\n", screen::compact(books));
}

void change(const Options& options, Publishers& publishers) {
  PositionValues values;
  for (const std::string& position : options.positions) {
    const std::size_t mark = position.rfind('=');
    const std::optional<double> value = Amount{position.substr(mark + 1)}.value('.');
    if (mark == std::string::npos || !value) throw Error("{} is not like XOM=1250000", position);
    if (!values.emplace(position.substr(0, mark), *value).second) {
      throw Error("{} is given twice", position.substr(0, mark));
    }
  }
  const std::string path = path_of("book", options.name);
  report(overwrite(publishers, "PATCH", path, body_of(values, options)), options);
}

std::string exposure_path(const Options& options, Publishers& publishers) {
  Publishers::Request request{.path = "/v1/latest"};
  if (!options.version.empty()) request.path = "/v1/results/" + options.version;
  if (options.query.contains("view")) request.query["view"] = options.query.at("view");
  const json::object result = publishers.ask(request).value();
  for (const json::value& group : result.at("groups").as_array()) {
    const std::string id = cell_of(group.as_object(), "id");
    const json::array& members = group.at("members").as_array();
    const bool has_symbol = std::ranges::count(members, json::value(options.symbol.c_str())) > 0;
    if ((options.group.empty() || id == options.group) && (options.symbol.empty() || has_symbol)) {
      return fmt::format("/v1/results/{}/groups/{}/exposure", cell_of(result, "version"), id);
    }
  }
  throw Error("version {} has no such group; `comove watch` shows them",
              cell_of(result, "version"));
}

void exposure(const Options& options, Publishers& publishers) {
  auto query = options.query;
  if (options.version.empty()) query.try_emplace("positions", "now");
  const json::object answer =
      publishers.ask({.path = exposure_path(options, publishers), .query = query}).value();
  warn_of_lost(answer);
  if (options.json) return fmt::print("{}\n", screen::compact(answer));
  fmt::print("#{} of {} has {} members at version {}. One deviation is {:.2f} bp over {} s, {}.\n",
             cell_of(answer, "id"), cell_of(answer, "view"), cell_of(answer, "size"),
             cell_of(answer, "version"), answer.at("sd_bp").to_number<double>(),
             cell_of(answer, "period"),
             answer.at("usual_days") == 0
                 ? "by the window"
                 : "at this time of day, by " + cell_of(answer, "usual_days") + " days");
  auto gains = gains_beside(answer, options.version.empty(), query["view"], publishers);
  std::vector<TableRow> rows{{"book", "net", "gross", "share", "gain if it rises", "unmatched",
                              "gain today", "on the group"}};
  const auto add = [&](const std::string& name, const json::value& book) {
    rows.push_back({name, money_in(book, "net"), money_in(book, "gross"),
                    percent(number_in(book, "share")), money_in(book, "gain_per_sd"),
                    unmatched_share(book.as_object(), "book_gross")});
    std::ranges::copy(gains.try_emplace(name, 2).first->second, std::back_inserter(rows.back()));
    if (const json::value* sides = book.as_object().if_contains("sides")) {
      for (const json::value& side : sides->as_array()) {
        rows.back().push_back(money_in(side, "long") + " / " + money_in(side, "short"));
      }
    }
  };
  if (answer.at("total").as_object().contains("sides")) {
    rows[0].insert(rows[0].end(), {"rising: long / short", "falling: long / short"});
  }
  for (const json::value& book : answer.at("books").as_array()) {
    add(cell_of(book.as_object(), "id"), book);
  }
  add("all " + cell_of(answer, "count"), answer.at("total"));
  print_table(rows);
}

void add_exposure_flags(CLI::App& command, Options& options) {
  const auto add = [&](const std::string& name, const char* help) {
    const auto set = [&query = options.query, name](const std::string& it) { query[name] = it; };
    command.add_option_function<std::string>("--" + name, set, help);
  };
  command.add_option("--group", options.group, "The group's id [the largest]");
  command.add_option("--symbol", options.symbol, "One of its members")->excludes("--group");
  add("view", "Its view [the first]");
  add("by", "Rank by sensitivity, net, gross or share [sensitivity]");
  add("limit", "How many books to show [20]");
  add("positions", "Those of then, or of now [then with --at, else now]");
}

}  // namespace

void add_books(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("books", "Keep positions, and see whom a group hurts");
  const auto add = [&](const char* verb, const char* help, auto work) {
    CLI::App& sub = add_verb(command, verb, help, [=](Publishers& to) { work(*options, to); });
    sub.add_flag("--json", options->json, "Print the answer as a line of JSON");
    return &sub;
  };
  add_list(command, "book", "The books that you may read",
           {"book", "positions", "net", "gross", "unmatched", "shares"}, book_row);
  CLI::App* showing = add("show", "A book's positions", show);
  CLI::App* putting = add("put", "Create or replace a book, from a file", put);
  CLI::App* loading = add("load", "Create or replace each book that a file names",
                          [](const Options& given, Publishers& to) { load(given, to.cluster()); });
  CLI::App* changing = add("change", "Set some positions, and keep the rest", change);
  add_follow(command);
  CLI::App* ranking = add("exposure", "Rank the books by what a group costs them", exposure);
  CLI::App* reading = command.add_subcommand("read", "Print how a file is read, and send nothing");
  add_pnl(command);
  add_drop(command, "book", "Delete a book, with its past revisions");

  for (CLI::App* sub : {showing, putting, changing}) {
    sub->add_option("name", options->name, "The book's name or id")->required();
  }
  for (CLI::App* sub : {putting, loading, reading}) {
    sub->add_option("file", options->file, "CSV or JSON, or - for stdin")->required();
    options->reading.add_to(*sub);
  }
  for (CLI::App* sub : {putting, loading, changing}) {
    add_shares(*sub, "--shares", options->shares,
               "All who may read it: user:NAME, token:NAME, team:NAME, everyone or nobody; "
               "with manage: in front, change it too");
  }
  for (CLI::App* sub : {showing, ranking}) {
    sub->add_option("--at", options->version, "A version or a time [the newest]")
        ->transform(second_or_time());
  }
  changing->add_option("positions", options->positions, "New values, where 0 removes one")
      ->type_name("SYMBOL=VALUE");
  add_exposure_flags(*ranking, *options);
  reading->add_flag("--all", options->all, "Read it as load does, and not as put");
  for (CLI::App* sub : {loading, reading}) {
    CLI::Option* plain = sub->add_flag("--plain", options->plain,
                                       "It has only lines of book,symbol,value, and any length");
    for (CLI::Option* other : sub->get_option_group("How the file is read")->get_options()) {
      if (other->get_name() != "--help") plain->excludes(other);
    }
    if (sub == reading) plain->needs("--all");
  }
  reading->callback([options] { print_file(*options); });
}

}  // namespace comove::cli
