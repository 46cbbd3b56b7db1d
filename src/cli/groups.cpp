#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>

#include "cli/commands.hpp"
#include "cli/publishers.hpp"
#include "cli/version_flag.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  std::vector<std::string> symbols;
  std::string view;
  std::optional<std::int64_t> from;
  std::optional<std::int64_t> to;
  std::optional<int> at_least;
  bool json = false;
};

void print(const boost::json::value& spell, bool json) {
  if (spell.is_null()) return;
  if (json) return fmt::print("{}\n", screen::compact(spell));
  fmt::print("{:%F %T}Z to {:%F %T}Z  group {}\n", fmt::gmtime(spell.at("from").as_int64()),
             fmt::gmtime(spell.at("to").as_int64()), screen::compact(spell.at("group")));
}

/// Warns of the versions in which the symbols may have shared a group unseen. Returns whether there
/// are any.
bool warn_of_gaps(const boost::json::array& gaps) {
  bool has_some = false;
  for (const boost::json::value& gap : gaps | std::views::reverse) {
    if (gap.at("cause") == "no quotes") continue;
    has_some = true;
    spdlog::warn("nothing is known of {:%F %T}Z to {:%F %T}Z: {}",
                 fmt::gmtime(gap.at("from").as_int64()), fmt::gmtime(gap.at("to").as_int64()),
                 std::string_view{gap.at("cause").as_string()});
  }
  return has_some;
}

void list_spells(Options options) {
  const Cluster cluster = load_cluster(options.cluster);
  Publishers publishers(cluster);
  const boost::json::object settings = publishers.ask({.path = "/v1/cluster"}).value();
  const std::int64_t step = settings.at("step").as_int64();
  // Every page names it, since another may become the first meanwhile.
  if (options.view.empty()) options.view = settings.at("views").at(0).at("name").as_string();
  bool has_gaps = false;
  // The next page may have the start of this spell.
  boost::json::value last;
  for (bool has_more = true; has_more; has_more = options.to.has_value()) {
    Publishers::Request request{.path = "/v1/groups", .query = {{"limit", "10000"}}};
    request.symbols = options.symbols;
    request.query.emplace("view", options.view);
    if (options.from) request.query.emplace("from", std::to_string(*options.from));
    if (options.to) request.query.emplace("to", std::to_string(*options.to));
    if (options.at_least) request.query.emplace("at_least", std::to_string(*options.at_least));
    const boost::json::object page = publishers.ask(request).value();
    // A publisher of an earlier release gives none.
    if (const auto* gaps = page.if_contains("gaps")) has_gaps |= warn_of_gaps(gaps->as_array());
    for (const boost::json::value& spell : page.at("spells").as_array()) {
      if (!last.is_null() && last.at("group") == spell.at("group") &&
          last.at("from") == spell.at("to").as_int64() + step) {
        last.at("from") = spell.at("from");
      } else {
        print(std::exchange(last, spell), options.json);
      }
    }
    const std::int64_t* earlier = page.at("earlier").if_int64();
    options.to = earlier != nullptr ? std::optional(*earlier) : std::nullopt;
  }
  print(last, options.json);
  if (last.is_null() && !options.json) {
    fmt::print("No group had those symbols{}.\n", has_gaps ? " in the other versions" : "");
  }
}

}  // namespace

void add_groups(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("groups", "List when some symbols shared a group, newest first");
  command.add_option("symbols", options->symbols, "Up to 64")->required()->delimiter(',');
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.add_option("--view", options->view, "One of its views [the first]")->type_name("NAME");
  command.add_option("--from", options->from, "The first version")->transform(second_or_time());
  command.add_option("--to", options->to, "The last version")->transform(second_or_time());
  command.add_option("--at-least", options->at_least, "How many of them, over half [all]");
  command.add_flag("--json", options->json, "One JSON object a spell");
  command.callback([options] { list_spells(*options); });
}

}  // namespace comove::cli
