#include "roles/gateway/stamps.hpp"

#include <fmt/format.h>

namespace comove {

std::string why_implausible(UnixNanos time, UnixNanos clock) {
  return fmt::format(
      "stamped {:.3f} s after the cluster's clock, and the limit is 1 s: check the "
      "producer's clock and the unit of its times",
      to_millis(time - clock) / 1000);
}

}  // namespace comove
