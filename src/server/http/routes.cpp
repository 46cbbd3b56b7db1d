#include "http/routes.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace comove::http {
namespace {

constexpr auto kRead = users::Action::kRead;
constexpr auto kNothing = std::nullopt;

constexpr auto kRoutes = std::to_array<RouteEntry>({
    {Route::kSession, kNothing, "/v1/session", ""},
    {Route::kSignOn, kNothing, "/v1/sign-on", "page"},
    {Route::kSignedOn, kNothing, "/v1/signed-on", "*"},
    {Route::kCluster, kRead, "/v1/cluster", ""},
    {Route::kInstruments, kRead, "/v1/instruments", ""},
    {Route::kStream, kRead, "/v1/stream",
     "view groups_first after graphs_after settings lean spare"},
    {Route::kLatest, kRead, "/v1/latest", "view groups_first"},
    {Route::kRange, kRead, "/v1/range", "view groups_first"},
    {Route::kSymbols, kRead, "/v1/symbols", "view groups_first version"},
    {Route::kSizes, kRead, "/v1/sizes", "view groups_first from to"},
    {Route::kEvents, kRead, "/v1/events", "view groups_first from to"},
    {Route::kRelated, kRead, "/v1/related", "view groups_first version symbol group limit"},
    {Route::kResults, kRead, "/v1/results", "view groups_first from to format"},
    {Route::kResult, kRead, "/v1/results/*", "view groups_first format or_earlier or_later"},
    {Route::kFollowers, kRead, "/v1/results/*/followers", "view groups_first base"},
    {Route::kGroup, kRead, "/v1/results/*/groups/*", "view groups_first limit include keep"},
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
    if (target.parameters().count(name) > 1) throw Error("{} is repeated; give it once", name);
    // A client that was given addresses, and no cluster file, knows no id.
    if (value.empty() && name != "cluster") {
      throw Error("{} has no value; give one, or leave it out", name);
    }
  }
}

const RouteEntry* entry_of(const Target& target) {
  const std::vector<std::string_view> parts = split(target.path(), '/');
  const auto fits = [](std::string_view wanted, std::string_view part) {
    return wanted == "*" || wanted == part;
  };
  for (const RouteEntry& entry : kRoutes) {
    if (std::ranges::equal(split(entry.path, '/'), parts, fits)) return &entry;
  }
  return nullptr;
}

}  // namespace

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
