#include "log/raft/spares.hpp"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace comove::log {
namespace {

/// After a slow commit, no follower is a spare for this long.
constexpr Duration kDistrust = 50ms;

}  // namespace

Voters Spares::choose(const std::map<std::size_t, Shipper>& shippers) {
  if (store_.released() == shipped_) return {};
  const Instant now = env_.now();
  const bool is_overdue = std::exchange(shipped_, store_.released()) > store_.committed();
  const bool is_frequent = now < std::exchange(shipped_at_, now) + cadence_.beat_period();
  // What is sent at a close follows other batches too soon to tell.
  if (std::exchange(is_urgent_, false)) return {};
  if (is_overdue) distrusts_until_ = now + kDistrust;
  if (!is_frequent || now < distrusts_until_ || store_.members().is_changing()) return {};

  const Voters voters = store_.members().voters();
  std::vector<std::size_t> followers;
  for (const auto& [peer, shipper] : shippers) {
    if (voters[peer]) followers.push_back(peer);
  }
  std::ranges::sort(followers, {}, [&](std::size_t peer) {
    const Shipper& shipper = shippers.at(peer);
    return std::tuple(~shipper.acknowledged(), shipper.acknowledged_at(), peer);
  });
  Voters spares;
  for (std::size_t i = voters.count() / 2; i < followers.size(); ++i) spares.set(followers[i]);
  return spares;
}

}  // namespace comove::log
