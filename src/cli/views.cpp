#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "cli/collection.hpp"
#include "cli/commands.hpp"
#include "cli/publishers.hpp"
#include "cli/saved_text.hpp"
#include "cluster/cluster_file.hpp"
#include "files/lists/symbol_list.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;
using Names = std::set<std::string>;
using Words = std::vector<std::string>;

constexpr unsigned kNotFound = 404;
constexpr unsigned kChanged = 412;
/// How often a change starts again because another came between its reading and its writing.
constexpr int kMaxRaces = 20;
constexpr std::string_view kManage = "manage:";

struct Options {
  std::string cluster;
  std::string name;
  std::string search;
  bool mine = false;
  bool json = false;
  Words symbols;
  std::string symbols_file;
  std::string column;
  Words add;
  Words remove;
  Words share;
  Words unshare;
  Words inherit;
  /// The body's fields that the flags name.
  json::object fields;
};

std::map<std::string, std::string> if_match(const json::value& revision) {
  return {{"If-Match", '"' + screen::compact(revision) + '"'}};
}

std::string text_of(const json::value& value) { return std::string{value.as_string()}; }

Names names_in(const json::value& list) {
  Names names;
  for (const json::value& name : list.as_array()) names.insert(text_of(name));
  return names;
}

/// Empty if the feed has yet to carry any symbol.
Words market_of(Publishers& publishers) {
  const Publishers::Answer answer = publishers.ask_once({.path = "/v1/symbols"});
  if (!answer.is_ok()) return {};
  const Names names = names_in(answer.body.at("symbols"));
  return {names.begin(), names.end()};
}

/// What the flags say of the list.
struct Lists {
  std::optional<Names> whole;
  Names added;
  Names removed;
};

Lists given_lists(const Options& options, Publishers& publishers) {
  const Words market = market_of(publishers);
  const auto symbols_in = [&](const Words& texts) {
    Names symbols;
    for (const std::string& text : texts) {
      symbols.merge(parse_symbol_list(text, market, options.column).symbols);
    }
    return symbols;
  };
  Words whole = options.symbols;
  if (!options.symbols_file.empty()) whole.push_back(read_saved_text(options.symbols_file));
  return {whole.empty() ? std::nullopt : std::optional{symbols_in(whole)}, symbols_in(options.add),
          symbols_in(options.remove)};
}

std::string kind_of(const json::object& view) {
  Words words;
  for (const char* flag : {"emerging", "residual", "market_neutral", "robust"}) {
    if (view.contains(flag) && view.at(flag).as_bool()) words.emplace_back(flag);
  }
  return words.empty() ? "plain" : fmt::to_string(fmt::join(words, ", "));
}

/// The body that defines the view as it is, without the defaults that it has only inherited.
json::object body_of(const json::object& view) {
  json::object body;
  for (const char* field : {"symbols", "shares", "threshold", "window", "horizon", "emerging"}) {
    body[field] = view.at(field);
  }
  if (const json::value* residual = view.if_contains("residual")) body["residual"] = *residual;
  for (const char* flag : {"market_neutral", "robust"}) {
    // An emerging view has these by default, and any other has not.
    if (view.at(flag) != view.at("emerging")) body[flag] = view.at(flag);
  }
  if (const json::value* stated = view.if_contains("stated_flags")) {
    for (const std::string& flag : names_in(*stated)) body[flag] = view.at(flag);
  }
  for (const std::string& field : names_in(view.at("inherited"))) body.erase(field);
  return body;
}

std::string_view holder_of(std::string_view share) {
  return share.substr(share.starts_with(kManage) ? kManage.size() : 0);
}

json::object amended(json::object body, const Options& options, const Lists& lists) {
  for (const std::string& field : options.inherit) body.erase(field);
  for (const auto& field : options.fields) body[field.key()] = field.value();

  Names symbols = lists.whole ? *lists.whole : names_in(body.at("symbols"));
  symbols.insert(lists.added.begin(), lists.added.end());
  for (const std::string& symbol : lists.removed) {
    if (symbols.erase(symbol) == 0) spdlog::warn("{} is not in the list", symbol);
  }
  body["symbols"] = screen::array_of(symbols);

  Names shares = names_in(body.at("shares"));
  const auto take_back = [&](const std::string& share) {
    std::erase_if(shares, [&](const auto& old) { return holder_of(old) == holder_of(share); });
  };
  std::ranges::for_each(options.unshare, take_back);
  std::ranges::for_each(options.share, take_back);
  shares.insert(options.share.begin(), options.share.end());
  body["shares"] = screen::array_of(shares);
  return body;
}

/// Adds `unknown_symbols`, unless the feed has yet to carry any symbol.
void add_unknown(json::object& view, Publishers& publishers) {
  const Words market = market_of(publishers);
  if (market.empty()) return;
  Names unknown = names_in(view.at("symbols"));
  for (const std::string& known : market) unknown.erase(known);
  view["unknown_symbols"] = screen::array_of(unknown);
}

void report(std::string_view verb, json::object view, const Options& options,
            Publishers& publishers) {
  add_unknown(view, publishers);
  if (options.json) return fmt::print("{}\n", screen::compact(view));
  fmt::print("{} {}: {} symbols, from version {}.\n", verb, text_of(view.at("id")),
             view.at("size").as_int64(), view.at("first_version").as_int64());
  if (!view.contains("unknown_symbols")) return fmt::print("Unknown symbols: all, so far\n");
  const Names unknown = names_in(view.at("unknown_symbols"));
  fmt::print("Unknown symbols: {}\n", unknown.size());
  if (!unknown.empty()) fmt::print("Not seen in the feed: {}\n", fmt::join(unknown, ", "));
}

void list(const Options& options, Publishers& publishers) {
  Publishers::Request request{.path = "/v1/views"};
  if (!options.search.empty()) request.query["search"] = options.search;
  if (options.mine) request.query["mine"] = "true";
  const json::array views = publishers.ask(request).value().at("views").as_array();
  std::size_t width = 4;
  for (const json::value& view : views) width = std::max(width, text_of(view.at("id")).size());
  if (!options.json) fmt::print("{:{}}  symbols  threshold  window  kind\n", "view", width);
  for (const json::value& view : views) {
    if (options.json) {
      fmt::print("{}\n", screen::compact(view));
      continue;
    }
    fmt::print("{:{}}  {:7}  {:>9}  {:6}  {}\n", text_of(view.at("id")), width,
               view.at("size").as_int64(), screen::compact(view.at("threshold")),
               view.at("window").as_int64(), kind_of(view.as_object()));
  }
}

void show(const Options& options, Publishers& publishers) {
  json::object view = publishers.ask({.path = path_of("view", options.name)}).value();
  add_unknown(view, publishers);
  const Publishers::Answer latest =
      publishers.ask_once({.path = "/v1/latest", .query = {{"view", options.name}}});
  if (latest.is_ok() && latest.body.at("definition") == view.at("definition")) {
    view["version"] = latest.body.at("version");
    view["proven"] = latest.body.at("proven");
  }
  if (options.json) return fmt::print("{}\n", screen::compact(view));

  const auto row = [](std::string_view label, const auto& text) {
    fmt::print("{:12}{}\n", label, text);
  };
  const auto listed = [&](const char* field) {
    const Names names = names_in(view.at(field));
    return names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
  };
  row("view", text_of(view.at("id")));
  row("owner", text_of(view.at("owner")));
  row("shares", listed("shares"));
  row("definition", fmt::format("{}, from version {}", view.at("definition").as_int64(),
                                view.at("first_version").as_int64()));
  row("kind", kind_of(view));
  for (const char* field : {"threshold", "window", "horizon"}) {
    const bool is_inherited = names_in(view.at("inherited")).contains(field);
    row(field, screen::compact(view.at(field)) + (is_inherited ? " (inherited)" : ""));
  }
  row("symbols", fmt::format("{}: {}", view.at("size").as_int64(), listed("symbols")));
  if (view.contains("unknown_symbols")) row("unknown", listed("unknown_symbols"));
  if (!view.contains("proven")) return row("first group", "no current result");
  row("first group",
      fmt::format("{} largest at version {}", view.at("proven").as_bool() ? "proven" : "not proven",
                  view.at("version").as_int64()));
}

void preview(const Options& options, Publishers& publishers) {
  const json::object answer =
      publishers.ask({.path = "/v1/preview", .query = {{"view", options.name}}}).value();
  if (options.json) return fmt::print("{}\n", screen::compact(answer));
  fmt::print("size  correlation  members at version {}{}\n", answer.at("version").as_int64(),
             answer.contains("stale") ? " (STALE: no newer one has come)" : "");
  for (const json::value& group : answer.at("groups").as_array()) {
    const Names members = names_in(group.at("members"));
    fmt::print("{:4}  {:11.2f}  {}\n", members.size(),
               group.at("mean_correlation").to_number<double>(), fmt::join(members, ", "));
  }
}

void create(const Options& options, Publishers& publishers) {
  const Lists lists = given_lists(options, publishers);
  if (!lists.whole) throw Error("give the list with --symbols or --symbols-file");
  const Publishers::Answer answer = send_in_order(
      publishers, {.method = "PUT",
                   .path = path_of("view", options.name),
                   .headers = {{"If-None-Match", "*"}},
                   .body = screen::compact(amended({{"shares", json::array{}}}, options, lists))});
  if (answer.status == kChanged) {
    throw Error("there is a view {} already; alter it with `comove views change`", options.name);
  }
  report("Created", answer.value(), options, publishers);
}

/// A slip of the pen would leave a reader who is believed to be gone. A repeat is none.
void require_shared(const json::object& view, const Words& unshared) {
  const Names shares = names_in(view.at("shares"));
  const Names gone = view.contains("unshared") ? names_in(view.at("unshared")) : Names{};
  for (const std::string& share : unshared) {
    if (std::ranges::count(gone, holder_of(share)) > 0) continue;
    if (std::ranges::count(shares, holder_of(share), holder_of) > 0) continue;
    throw Error(
        "nothing was changed, since the view is not shared with \"{}\"; its shares are [{}]", share,
        fmt::join(shares, ", "));
  }
}

/// A view whose shares a restore holds shows none, and even a PUT of it as it is drops those.
bool drop_held_shares(const json::object& view, const Options& options, Publishers& publishers) {
  if (!view.at("shares").as_array().empty()) return false;
  const Publishers::Answer answer =
      send_in_order(publishers, {.method = "PUT",
                                 .path = path_of("view", options.name),
                                 .headers = if_match(view.at("revision")),
                                 .body = screen::compact(body_of(view))});
  return answer.status == kChanged || answer.value().at("revision") != view.at("revision");
}

void change(const Options& options, Publishers& publishers) {
  const Lists lists = given_lists(options, publishers);
  for (int races = 0;; ++races) {
    const json::object view = publishers.ask({.path = path_of("view", options.name)}).value();
    if (races == 0 && !options.unshare.empty()) {
      if (drop_held_shares(view, options, publishers)) continue;
      require_shared(view, options.unshare);
    }
    const Publishers::Answer answer = send_in_order(
        publishers, {.method = "PUT",
                     .path = path_of("view", options.name),
                     .headers = if_match(view.at("revision")),
                     .body = screen::compact(amended(body_of(view), options, lists))});
    if (answer.status == kChanged && races < kMaxRaces) continue;
    const bool is_same = answer.value().at("revision") == view.at("revision");
    return report(is_same ? "No change to" : "Changed", answer.body, options, publishers);
  }
}

void drop(const Options& options, Publishers& publishers) {
  const Publishers::Answer view = publishers.ask({.path = path_of("view", options.name)});
  const bool is_absent = view.status == kNotFound;
  // A copy that a paused publisher takes later must not drop a new view of this name.
  const json::value revision = is_absent ? json::value(0) : view.value().at("revision");
  send_in_order(
      publishers,
      {.method = "DELETE", .path = path_of("view", options.name), .headers = if_match(revision)})
      .value();
  if (is_absent) return fmt::print("There is no list view {} to drop.\n", options.name);
  fmt::print("Dropped {}. Its history stays readable.\n", options.name);
}

CLI::Option* add_words(CLI::App& command, const char* flag, Words& words, const char* help) {
  return command.add_option(flag, words, help)->allow_extra_args(false);
}

void add_definition(CLI::App& command, Options& options) {
  add_words(command, "--symbols", options.symbols, "The list")->type_name("A,B,...");
  command.add_option("--symbols-file", options.symbols_file, "A file that has it, or - for stdin");
  command.add_option("--column", options.column,
                     "A table's symbols: a heading, or a number from 1");
  const auto set = [&fields = options.fields](const char* field) {
    return [&fields, field](auto value) { fields[field] = value; };
  };
  command.add_option_function<double>("--threshold", set("threshold"),
                                      "The correlation that makes an edge [the first view's]");
  command.add_option_function<std::int64_t>("--window", set("window"),
                                            "Steps in a window [the cluster's]");
  command.add_option_function<std::int64_t>("--horizon", set("horizon"),
                                            "Steps in one overlapping return [1]");
  const auto add_switch = [&](const char* flags, const char* field, const char* help) {
    command.add_flag_function(
        flags, [turn = set(field)](std::int64_t given) { turn(given > 0); }, help);
  };
  add_switch("--market-neutral,!--no-market-neutral", "market_neutral",
             "Remove the whole market's move");
  add_switch("--robust,!--no-robust", "robust", "Cap each instrument's returns");
  add_switch("--emerging,!--no-emerging", "emerging", "Only new links, with defaults of its own");
  add_switch("--residual,!--no-residual", "residual",
             "Links of either sign in what the factors leave, with defaults of its own");
  add_shares(command, "--share", options.share,
             "Let user:NAME, token:NAME, team:NAME or everyone read it; with manage: in front, "
             "change it too");
}

}  // namespace

void add_views(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("views", "List, show, create, change or drop list views");
  command.require_subcommand(1);
  const auto add = [&](const char* verb, const char* help, auto work) -> CLI::App& {
    CLI::App& sub = *command.add_subcommand(verb, help);
    sub.add_option("--cluster", options->cluster, "The cluster file")->required();
    if (work != list) sub.add_option("name", options->name, "The view's name or id")->required();
    if (work != drop) sub.add_flag("--json", options->json, "Print each view as a line of JSON");
    return *sub.callback([options, work] {
      const Cluster cluster = load_cluster(options->cluster);
      Publishers publishers{cluster};
      work(*options, publishers);
    });
  };
  CLI::App& listing = add("list", "The list views that you may read", list);
  listing.add_option("--search", options->search, "Part of an id, or a symbol in the list");
  listing.add_flag("--mine", options->mine, "Only your own");
  add("show", "A view's definition, its unknown symbols, and whether it is proven", show);
  add("preview", "A changed view's groups, without waiting for the next close", preview);
  add_definition(add("create", "Find the groups among a list of symbols", create), *options);
  CLI::App& changing = add("change", "Alter what the flags name, and keep the rest", change);
  add_definition(changing, *options);
  add_words(changing, "--add", options->add, "Symbols to add")->type_name("A,B,...");
  add_words(changing, "--remove", options->remove, "Symbols to take out")->type_name("A,B,...");
  add_shares(changing, "--unshare", options->unshare, "Take a share back");
  add_words(changing, "--inherit", options->inherit, "Follow the cluster's setting again")
      ->delimiter(',')
      ->check(CLI::IsMember({"threshold", "window"}));
  add("drop", "End a view. Its history stays readable", drop);
}

}  // namespace comove::cli
