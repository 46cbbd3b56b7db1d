#include "http/routes.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace comove::http {
namespace {

struct Entry {
  Route route;
  /// A star stands for any one part.
  std::string_view path;
  /// Besides `cluster`, which every route takes.
  std::string_view parameters;
};

constexpr auto kRoutes = std::to_array<Entry>({
    {Route::kSession, "/v1/session", ""},
    {Route::kCluster, "/v1/cluster", ""},
    {Route::kInstruments, "/v1/instruments", ""},
    {Route::kStream, "/v1/stream", "view groups_first after graphs_after settings lean spare"},
    {Route::kLatest, "/v1/latest", "view groups_first"},
    {Route::kRange, "/v1/range", "view groups_first"},
    {Route::kSymbols, "/v1/symbols", "view groups_first version"},
    {Route::kSizes, "/v1/sizes", "view groups_first from to"},
    {Route::kEvents, "/v1/events", "view groups_first from to"},
    {Route::kRelated, "/v1/related", "view groups_first version symbol group limit"},
    {Route::kResults, "/v1/results", "view groups_first from to format"},
    {Route::kResult, "/v1/results/*", "view groups_first format or_earlier or_later"},
    {Route::kFollowers, "/v1/results/*/followers", "view groups_first base"},
    {Route::kGroup, "/v1/results/*/groups/*", "view groups_first limit include keep"},
});

void check_parameters(const Target& target, const Entry& entry) {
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

}  // namespace

Route route_of(const Target& target) {
  const std::vector<std::string_view> parts = split(target.path(), '/');
  const auto fits = [](std::string_view wanted, std::string_view part) {
    return wanted == "*" || wanted == part;
  };
  for (const Entry& entry : kRoutes) {
    if (!std::ranges::equal(split(entry.path, '/'), parts, fits)) continue;
    check_parameters(target, entry);
    return entry.route;
  }
  throw Refusal(Status::not_found, "there is nothing at {}", target.path());
}

}  // namespace comove::http
