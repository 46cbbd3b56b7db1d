#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "http/message.hpp"
#include "users/rights.hpp"

namespace comove::http {

enum class Route {
  kSession,
  kSignOn,
  kSignedOn,
  kCluster,
  kInstruments,
  kViews,
  kView,
  kStream,
  kLatest,
  kPreview,
  kRange,
  kSymbols,
  kSymbolList,
  kSizes,
  kEvents,
  kSpells,
  kRelated,
  kResults,
  kResult,
  kFollowers,
  kGroup,
  kExposure,
  kBooks,
  kPnl,
  kBook,
  kRules,
  kRule,
  kAlerts,
  kInbox,
  kReport,
  kDestinations,
  kDestination,
};

struct RouteEntry {
  Route route;
  /// What any request to it needs, or nothing if strangers may ask. A view or a book that it names
  /// is checked besides.
  std::optional<users::Action> needs;
  /// A star stands for any one part.
  std::string_view path;
  /// Besides `cluster`, which every route takes. A star stands for any others.
  std::string_view parameters;
};

std::span<const RouteEntry> routes();

/// As an Allow header lists them.
std::string_view methods_of(const Target& target);

/// The most that one connection can follow.
inline constexpr std::size_t kMaxStreamViews = 256;

/// The names in `views`, or else that in `view`, which may be empty. Throws Error for a bad list.
std::vector<std::string> view_names(const Target& target);

/// For each of that many views, its version in a parameter that gives one for each or for all.
std::vector<std::optional<Version>> versions_for(const Target& target, std::string_view name,
                                                 std::size_t views);

/// The NAME of /v1/views/NAME, and likewise of a book, a rule or a destination. Otherwise empty.
std::string_view name_in(const Target& target);

/// A path that has no route needs the right to read, so that a stranger learns nothing.
std::optional<users::Action> need_of(const Target& target);

/// The route of a path under /v1/. Throws Refusal if there is none, and Error unless the route
/// takes each of the target's parameters, and each is given once, with a value.
Route route_of(const Target& target);

}  // namespace comove::http
