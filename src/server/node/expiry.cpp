#include "node/expiry.hpp"

#include <fmt/format.h>

namespace comove {

std::string expiry_warning(UnixNanos expiry, UnixNanos now) {
  if (expiry - now > kExpiryNotice) return {};
  if (now > expiry) {
    return "the certificate has expired, so no caller can connect; renew it, or set this machine's "
           "clock if that is fast";
  }
  const auto days = (expiry - now) / 24h + 1;
  return fmt::format("the certificate expires within {} day{}; renew it", days,
                     days == 1 ? "" : "s");
}

void describe_expiry(UnixNanos expiry, UnixNanos now, wire::NodeStatus& status) {
  const std::string warning = expiry_warning(expiry, now);
  if (warning.empty()) return;
  status.set_detail(status.detail().empty() ? warning : warning + "; " + status.detail());
  if (now <= expiry) return;
  status.set_ready(false);
  status.set_follows_log(false);
  status.set_state("certificate expired");
}

}  // namespace comove
