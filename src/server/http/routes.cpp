#include "http/routes.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "screen/encode.hpp"

namespace comove::http {
namespace {

constexpr auto kRead = users::Action::kRead;
/// The handler asks for what each method needs.
constexpr auto kAnyRight = users::Action::kAskStatus;
constexpr auto kNothing = std::nullopt;

constexpr auto kRoutes = std::to_array<RouteEntry>({
    {Route::kSession, kNothing, "/v1/session", ""},
    {Route::kSignOn, kNothing, "/v1/sign-on", "page"},
    {Route::kSignedOn, kNothing, "/v1/signed-on", "*"},
    {Route::kCluster, kRead, "/v1/cluster", ""},
    {Route::kInstruments, kRead, "/v1/instruments", ""},
    {Route::kViews, kRead, "/v1/views", "search mine limit"},
    {Route::kView, kRead, "/v1/views/*", ""},
    {Route::kStream, kRead, "/v1/stream",
     "view views groups_first after graphs_after settings lean spare"},
    {Route::kLatest, kRead, "/v1/latest", "view groups_first"},
    {Route::kPreview, kRead, "/v1/preview", "view groups_first"},
    {Route::kRange, kRead, "/v1/range", "view groups_first"},
    {Route::kSymbols, kRead, "/v1/symbols", "view groups_first version"},
    {Route::kSymbolList, kRead, "/v1/symbol-list", ""},
    {Route::kSizes, kRead, "/v1/sizes", "view groups_first from to"},
    {Route::kEvents, kRead, "/v1/events", "view groups_first from to symbol"},
    {Route::kSpells, kRead, "/v1/groups", "view groups_first from to symbol at_least limit"},
    {Route::kRelated, kRead, "/v1/related", "view groups_first version symbol group limit"},
    {Route::kResults, kRead, "/v1/results", "view groups_first from to format"},
    {Route::kResult, kRead, "/v1/results/*", "view groups_first format or_earlier or_later"},
    {Route::kFollowers, kRead, "/v1/results/*/followers", "view groups_first base"},
    {Route::kGroup, kRead, "/v1/results/*/groups/*", "view groups_first limit include keep"},
    {Route::kExposure, kRead, "/v1/results/*/groups/*/exposure",
     "view groups_first by limit positions"},
    {Route::kBooks, kRead, "/v1/books", "mine"},
    {Route::kBook, kRead, "/v1/books/*", "version brief"},
    {Route::kPnl, kRead, "/v1/pnl",
     "view groups_first book from to limit names every positions format"},
    {Route::kRules, kRead, "/v1/rules", ""},
    {Route::kRule, kRead, "/v1/rules/*", ""},
    {Route::kAlerts, kRead, "/v1/alerts", "after limit"},
    {Route::kInbox, kRead, "/v1/inbox",
     "kind rule book view state from to lasts burst through grouped before limit"},
    {Route::kReport, kRead, "/v1/report", "day from to view format with_csv"},
    {Route::kDestinations, kRead, "/v1/destinations", ""},
    {Route::kDestination, kAnyRight, "/v1/destinations/*", ""},
});

void check_parameters(const Target& target, const RouteEntry& entry) {
  if (entry.parameters == "*") return;
  std::vector<std::string_view> taken = split(entry.parameters, ' ');
  taken.emplace_back("cluster");
  for (const auto& [name, value] : target.parameters()) {
    if (std::ranges::count(taken, name) == 0) {
      throw Error("{} has no parameter \"{}\"; it takes {}", target.path(), name,
                  fmt::join(taken, ", "));
    }
    const bool is_list = (entry.route == Route::kSpells && name == "symbol") ||
                         (entry.route == Route::kPnl && name == "book");
    if (!is_list && target.parameters().count(name) > 1) {
      throw Error("{} is repeated; give it once", name);
    }
    // A client that was given addresses, and no cluster file, knows no id.
    if (value.empty() && name != "cluster") {
      throw Error("{} has no value; give one, or leave it out", name);
    }
  }
}

const RouteEntry* entry_of(const Target& target) {
  std::vector<std::string_view> parts = split(target.path(), '/');
  // The owner in an id may have a slash.
  if (!name_in(target).empty()) parts.resize(3);
  const auto fits = [](std::string_view wanted, std::string_view part) {
    return wanted == "*" || wanted == part;
  };
  for (const RouteEntry& entry : kRoutes) {
    if (std::ranges::equal(split(entry.path, '/'), parts, fits)) return &entry;
  }
  return nullptr;
}

}  // namespace

std::string_view methods_of(const Target& target) {
  if (target.path() == "/v1/books") return "GET, HEAD, PATCH";
  if (target.path() == "/v1/session") return "GET, HEAD, POST, DELETE";
  if (target.path() == "/v1/symbol-list") return "POST";
  if (target.path() == "/v1/inbox") return "GET, HEAD, PATCH";
  if (name_in(target).empty()) return "GET, HEAD";
  return target.path().starts_with("/v1/books/") ? "GET, HEAD, PUT, PATCH, DELETE"
                                                 : "GET, HEAD, PUT, DELETE";
}

std::vector<std::string> view_names(const Target& target) {
  if (target.text("views").empty()) return {std::string{target.text("view")}};
  if (!target.text("view").empty()) throw Error("give view or views, not both");
  const std::vector<std::string_view> names = split(target.text("views"), ',');
  if (names.empty() || names.size() > kMaxStreamViews) {
    throw Error("views lists 1 to {} views; follow more on further connections", kMaxStreamViews);
  }
  for (const std::string_view name : names) {
    if (std::ranges::count(names, name) > 1) throw Error("views lists {} twice", name);
  }
  return {names.begin(), names.end()};
}

std::vector<std::optional<Version>> versions_for(const Target& target, std::string_view name,
                                                 std::size_t views) {
  std::vector<std::optional<Version>> versions;
  for (const auto part : std::views::split(target.text(name), ',')) {
    const std::string_view text(part.begin(), part.end());
    versions.emplace_back();
    if (!text.empty())
      versions.back() = to_version(parse_number(name, text, 0, screen::kMaxVersion));
  }
  if (versions.size() > 1 && versions.size() != views) {
    throw Error("{} gives one version, or one for each view", name);
  }
  versions.resize(views, versions.empty() ? std::nullopt : std::optional{versions.front()});
  return versions;
}

std::string_view name_in(const Target& target) {
  for (const std::string_view start :
       {"/v1/views/", "/v1/books/", "/v1/rules/", "/v1/destinations/"}) {
    if (target.path().starts_with(start)) return target.path().substr(start.size());
  }
  return {};
}

std::span<const RouteEntry> routes() { return kRoutes; }

std::optional<users::Action> need_of(const Target& target) {
  const RouteEntry* entry = entry_of(target);
  return entry != nullptr ? entry->needs : kRead;
}

Route route_of(const Target& target) {
  const RouteEntry* entry = entry_of(target);
  if (entry == nullptr) throw Refusal(Status::not_found, "there is nothing at {}", target.path());
  check_parameters(target, *entry);
  return entry->route;
}

}  // namespace comove::http
