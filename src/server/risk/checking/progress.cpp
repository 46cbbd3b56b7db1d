#include "risk/checking/progress.hpp"

#include <algorithm>
#include <utility>

#include "wire/versions.hpp"

namespace comove::risk {

void Progress::review() {
  const Version newest = sources_.market.newest_result();
  const std::chrono::seconds step = sources_.market.step();
  // Nobody holds a shard while there are no rules.
  const bool is_idle = sources_.rules.by_view().empty();
  for (std::size_t at = 0; at < kShards; ++at) {
    const wire::CatalogEntry* lease = sources_.catalog.find(kShardPrefix + std::to_string(at));
    leases_.at(at) = value_in<wire::RuleShard>(lease);
  }
  for (std::size_t at = 0; at < marks_.size(); ++at) {
    Mark& mark = marks_.at(at);
    const wire::RuleShard& lease = leases_.at(at / kLanes);
    // In an upgrade, a holder of release 0.8.0 records no progress where it has nothing to do.
    const bool tells_progress = lease.holder().empty() || lease.others_through() != 0;
    mark.through = tells_progress ? through_in(lease, at % kLanes) : newest;
    if (is_idle || mark.through >= std::min(mark.target, newest)) {
      mark.target = newest;
      mark.since = env_.now();
    }
    const bool is_close = is_idle || mark.through + step + Evaluation::kStaleMargin >= newest;
    lagging_[at] = env_.now() > mark.since + step + kMostLag || (lagging_[at] && !is_close);
  }
}

LaneSet Progress::before(Version version) const {
  LaneSet lanes;
  for (std::size_t at = 0; at < marks_.size(); ++at) lanes[at] = marks_.at(at).through < version;
  return lanes;
}

ShardSet Progress::with_books() const {
  const std::uint64_t changes = sources_.books.access_changes();
  if (std::exchange(access_changes_, changes) == changes) return with_books_;
  with_books_.reset();
  for (const auto& [id, head] : sources_.books.heads()) {
    if (with_books_.set(shard_of(id)).all()) break;
  }
  return with_books_;
}

std::optional<Version> Progress::first_lacking(const std::string& id, LaneSet lanes) const {
  const Rule& rule = *sources_.rules.find(id);
  ShardSet shards = covers_each_book(rule.terms) ? with_books() : ShardSet{};
  shards.set(shard_of(id, rule.terms));
  Version least = Version::max();
  for (std::size_t shard = 0; shard < kShards; ++shard) {
    if (!shards[shard]) continue;
    const bool is_costly = std::ranges::count(leases_.at(shard).costly(), rule.terms.owner()) > 0;
    const std::size_t lane = kLanes * shard + (is_costly ? 1 : 0);
    if (lanes[lane]) least = std::min(least, marks_.at(lane).through);
  }
  if (least == Version::max() ||
      state_of(sources_.catalog, id, rule.revision).interrupted_from() != 0) {
    return std::nullopt;
  }
  const std::chrono::seconds step = sources_.market.step();
  return wire::floor_version(std::max(least, rule.after), step) + step;
}

}  // namespace comove::risk
