#include "client/freshness.hpp"

#include <algorithm>
#include <utility>

#include "wire/timeliness.hpp"

namespace comove {

Freshness::Freshness(Env& env, const Cluster& cluster, std::string_view name, OnStale on_stale)
    : env_(env),
      on_stale_(std::move(on_stale)),
      clock_(env, cluster.addresses(RoleKind::kGateway), cluster.hello(name, wire::Hello::CLOCK)) {}

wire::Result Freshness::mark(wire::Result result, std::chrono::seconds step) {
  const std::optional<UnixNanos> latest = clock_.latest();
  result.set_late(!latest ||
                  *latest + clock_.wall_lead().gained(env_) - to_version(result.version()) >
                      wire::kLateAfter);
  if (!on_stale_) return result;

  const auto [wait, is_first] = waits_.try_emplace(result.view());
  if (result.no_quotes() && !is_first && !wait->second) return result;
  // A delayed feed is late and not stale, so this counts from when the log took the result.
  const UnixNanos taken = to_time(std::max(result.decided_at_ns(), result.whole_at_ns()));
  const Duration waited = latest ? *latest - taken : 0s;
  const Duration limit = step + wire::kStaleMargin;
  const Duration left = result.no_quotes() ? 0s : std::clamp<Duration>(limit - waited, 0s, limit);
  wait->second = env_.after(left, [this, own = wait] {
    const Handle ended = std::move(own->second);
    on_stale_(own->first);
  });
  return result;
}

}  // namespace comove
