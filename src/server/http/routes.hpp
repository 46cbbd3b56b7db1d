#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "http/message.hpp"
#include "users/rights.hpp"

namespace comove::http {

enum class Route {
  kSession,
  kSignOn,
  kSignedOn,
  kCluster,
  kInstruments,
  kStream,
  kLatest,
  kRange,
  kSymbols,
  kSizes,
  kEvents,
  kRelated,
  kResults,
  kResult,
  kFollowers,
  kGroup,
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

/// A path that has no route needs the right to read, so that a stranger learns nothing.
std::optional<users::Action> need_of(const Target& target);

/// The route of a path under /v1/. Throws Refusal if there is none, and Error unless the route
/// takes each of the target's parameters, and each is given once, with a value.
Route route_of(const Target& target);

}  // namespace comove::http
