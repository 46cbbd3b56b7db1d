#include "log/raft/usher.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "log/raft/holdings.hpp"

namespace comove::log {
namespace {

/// One more than the disks that five replicas may lose.
constexpr std::size_t kWitnesses = 3;
/// A check goes on for this long after the last request that needs it.
constexpr Duration kCheckLife = 2s;

}  // namespace

Usher::Usher(Env& env, const Config& config, const Store& store, const PeerHealth& health,
             Core& core, const OwnHoldings& own_holdings, Index reign)
    : env_(env),
      config_(config),
      store_(store),
      members_(store.members()),
      health_(health),
      core_(core),
      own_holdings_(own_holdings),
      reign_(reign) {}

std::string Usher::seat(std::size_t rank, const Replica& holder) {
  // A leader that has been replaced, and has yet to notice, may not know of the seats ahead.
  if (rank > members_.seats() && rank < wire::kMaxSeats) {
    return fmt::format("{} cannot join before those ahead of it", holder.name);
  }
  wire::Roster next =
      wire::with_holder(members_.roster(), rank, make_seat(holder.name, holder.address));
  next.mutable_seats(static_cast<int>(rank))->set_votes(false);
  if (const auto other = newcomer(); other && other != rank) {
    return fmt::format("{} has yet to catch up", members_.seat(*other).name());
  }
  std::string waiting = obstacle(voters_of(next));
  if (waiting.empty() && members_.voters()[rank]) waiting = obstacle_to_leaving(rank);
  if (waiting.empty()) {
    spdlog::info("log: seating {} at {}", holder.name, to_string(holder.address));
    submit(std::move(next));
  }
  return waiting;
}

void Usher::promote(const std::map<std::size_t, Shipper>& shippers) {
  const auto rank = newcomer();
  if (!rank || !shippers.contains(*rank) || !obstacle(members_.voters()).empty() ||
      !is_ready(*rank) || !keeps_up(shippers.at(*rank).acknowledged())) {
    return;
  }
  spdlog::info("log: {} has caught up, and gets its vote", members_.seat(*rank).name());
  wire::Roster next = members_.roster();
  next.mutable_seats(static_cast<int>(*rank))->set_votes(true);
  submit(std::move(next));
}

std::string Usher::obstacle(Voters staying) const {
  if (store_.committed() < reign_) return "the leader has yet to commit an entry";
  if (members_.is_changing()) return "the last change is not yet committed";
  std::vector<std::string> unready;
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    if (!staying[rank] || is_ready(rank)) continue;
    unready.push_back(members_.seat(rank).name());
  }
  if (staying.count() - unready.size() >= std::min(kWitnesses, staying.count())) return {};
  return fmt::format("{} must be up and ready", fmt::join(unready, " and "));
}

std::string Usher::obstacle_to_leaving(std::size_t leaver) {
  const std::string& name = members_.seat(leaver).name();
  const wire::LogAnswer& last_word = health_.last(leaver);
  const bool runs = health_.recent(leaver) != nullptr;
  bool are_marks_covered = !last_word.has_holdings();
  bool are_entries_covered = are_marks_covered;
  std::string unchecked;
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    if (rank == leaver || !members_.votes(rank) || !is_ready(rank)) continue;
    const wire::LogHoldings held =
        rank == config_.rank ? own_holdings_() : health_.last(rank).holdings();
    const std::string& stayer = members_.seat(rank).name();
    if (held.is_copying()) {
      return fmt::format(
          "{} is copying history{}", stayer,
          runs ? "" : fmt::format(", and needs {}; if that is gone for good, add --gone", name));
    }
    if (runs && held.is_damaged()) {
      return fmt::format("{} has yet to repair a damaged file; if it cannot, stop {}", stayer,
                         name);
    }
    if (runs && !held.is_checked()) unchecked = stayer;
    are_marks_covered = are_marks_covered || covers_marks(held, last_word.holdings());
    are_entries_covered = are_entries_covered || covers_entries(held, last_word.holdings());
  }
  if (!are_marks_covered || !are_entries_covered) {
    return fmt::format(
        "{} keeps older {} than the others do; to keep them, stop it, start the new gateway on a "
        "copy of its folder, and add --gone",
        name, are_entries_covered ? "results" : "quotes");
  }
  if (unchecked.empty()) return {};
  check_lapses_ = env_.now() + kCheckLife;
  return fmt::format("{} is checking its files", unchecked);
}

std::optional<std::size_t> Usher::newcomer() const {
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    if (!members_.seat(rank).votes()) return rank;
  }
  return std::nullopt;
}

bool Usher::is_ready(std::size_t peer) const {
  const std::uint64_t serial = members_.roster().serial();
  if (peer == config_.rank) return store_.stored_vote().roster_serial() == serial;
  const wire::LogAnswer* answer = health_.recent(peer);
  return answer != nullptr && answer->fit() && answer->roster_serial() == serial;
}

/// Under load nobody is ever level with the leader, so it is enough to get where the leader was
/// within an election timeout.
bool Usher::keeps_up(Index acknowledged) {
  if (lap_ && acknowledged < lap_->goal) return false;
  if (lap_ && env_.now() - lap_->started < config_.election_timeout) return true;
  lap_ = Lap{store_.last().index, env_.now()};
  return false;
}

void Usher::submit(wire::Roster roster) {
  invariant((voters_of(roster) ^ members_.voters()).count() <= 1, "one vote changes at a time");
  invariant(voters_of(roster)[config_.rank], "a leader keeps its own vote");
  lap_.reset();
  roster.set_serial(roster.serial() + 1);
  roster.mutable_changed_at()->set_era(wire::era_of(store_.term()));
  roster.mutable_changed_at()->set_index(store_.last().index + 1);
  core_.submit_change(std::move(roster));
}

}  // namespace comove::log
