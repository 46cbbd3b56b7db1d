#include "roles/gateway/ingest/stamps.hpp"

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

namespace comove {
namespace {

/// The unit in which `stamp` is a date after 1973, if it counts from 1970.
std::string_view likely_unit(std::int64_t stamp) {
  if (stamp >= 100'000'000'000'000) return "microseconds";
  return stamp >= 100'000'000'000 ? "milliseconds" : "seconds";
}

}  // namespace

std::string why_implausible(UnixNanos time, UnixNanos clock) {
  if (time < kEarliestStamp) {
    return fmt::format(
        "stamped {}, which is before May 1970: times must be nanoseconds since 1970{}", count(time),
        count(time) > 0 ? fmt::format(", and this looks like {}", likely_unit(count(time))) : "");
  }
  return fmt::format(
      "stamped {:.3f} s after the cluster's clock, and the limit is 1 s: check the "
      "producer's clock and the unit of its times",
      to_millis(time - clock) / 1000);
}

}  // namespace comove
