#pragma once

#include "http/message.hpp"

namespace comove::http {

enum class Route {
  kSession,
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

/// The route of a path under /v1/. Throws Refusal if there is none, and Error unless the route
/// takes each of the target's parameters, and each is given once, with a value.
Route route_of(const Target& target);

}  // namespace comove::http
