#include "log/raft/peer_health.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace comove::log {
namespace {

/// Round trips remembered for each peer.
constexpr std::size_t kSamples = 3;
/// One quick probe in this many election timeouts shows that the leader's queues drain.
constexpr int kProbeTimeouts = 4;
/// A leader whose entries wait longer than this is slow, whatever its probes say.
constexpr Duration kMaxQueueing = 400ms;
/// Generous, because answers reach a slow leader late.
constexpr int kSilentTimeouts = 6;
/// Several polls in a row are missed in this time. A person is told of it, so it must not flicker.
constexpr int kUnheardTimeouts = 14;

}  // namespace

PeerHealth::PeerHealth(Env& env, const Config& config, const Membership& members)
    : env_(env), config_(config), members_(members), peers_(wire::kMaxSeats) {}

void PeerHealth::hear(std::size_t peer, const wire::LogAnswer& answer) {
  Peer& from = peers_[peer];
  from.answer = answer;
  from.misses_us = from.is_held_up = false;
  if (answer.sent_ns() == 0) return;
  from.heard_at = env_.now();
  const Instant sent = std::clamp(Instant(Duration(answer.sent_ns())), env_.now() - 1h, env_.now());
  from.round_trips.push_back(env_.now() - sent);
  if (from.round_trips.size() > kSamples) from.round_trips.pop_front();
}

void PeerHealth::hear(std::size_t peer, const wire::LogPoll& poll) {
  peers_[peer].misses_us = Voters(poll.unheard())[config_.rank];
}

Voters PeerHealth::unheard() const {
  Voters unheard;
  for (std::size_t peer = 0; peer < members_.seats(); ++peer) {
    const std::optional<Instant>& alive_at = peers_[peer].alive_at;
    unheard[peer] =
        !alive_at || env_.now() - *alive_at >= config_.election_timeout * kUnheardTimeouts;
  }
  return unheard.reset(config_.rank);
}

void PeerHealth::hear_probe(std::size_t peer, Instant sent) {
  std::deque<Probe>& probes = peers_[peer].probes;
  std::erase_if(probes, [this](const Probe& probe) { return probe.sent < oldest_probe(); });
  if (oldest_probe() <= sent && sent <= env_.now()) probes.push_back({sent, env_.now() - sent});
}

Instant PeerHealth::oldest_probe() const {
  return env_.now() - config_.election_timeout * kProbeTimeouts;
}

Duration PeerHealth::without_queueing(const Peer& peer, Duration round_trip) const {
  Duration quickest = round_trip;
  for (const Probe& probe : peer.probes) {
    if (probe.sent >= oldest_probe()) quickest = std::min(quickest, probe.round_trip);
  }
  return std::max(quickest, round_trip - kMaxQueueing);
}

const wire::LogAnswer* PeerHealth::recent(std::size_t peer) const {
  const Peer& from = peers_[peer];
  const bool is_recent =
      from.heard_at && env_.now() - *from.heard_at < config_.election_timeout * kSilentTimeouts;
  return is_recent ? &from.answer : nullptr;
}

bool PeerHealth::has_been_out_of_touch(std::size_t peer, Duration length) const {
  const Peer& from = peers_[peer];
  if (!from.heard_at) return true;
  const Instant asked_at = *from.heard_at - from.round_trips.back();
  return env_.now() - asked_at >= config_.election_timeout * kSilentTimeouts + length;
}

/// Polls go out more often than this, so a longer wait means that an answer is being held up.
Duration PeerHealth::overdue(const Peer& peer) const {
  return env_.now() - *peer.heard_at - config_.election_timeout * 3 / 2;
}

Duration PeerHealth::round_trip_of(std::size_t peer) const {
  if (recent(peer) == nullptr || last(peer).round_trip_ns() <= 0) return Duration::max();
  const Peer& from = peers_[peer];
  return std::max(Duration(from.answer.round_trip_ns()), from.is_held_up ? overdue(from) : 0s);
}

Duration PeerHealth::majority_round_trip(Case which) const {
  std::vector<Duration> times{Duration{}};
  for (std::size_t peer = 0; peer < peers_.size(); ++peer) {
    if (recent(peer) == nullptr || !members_.votes(peer)) continue;
    const Peer& from = peers_[peer];
    const Duration awaited = overdue(from) + from.round_trips.back();
    const auto [best, worst] = std::ranges::minmax(from.round_trips);
    times.push_back(which == Case::kBest ? without_queueing(from, std::max(best, awaited))
                                         : std::max(worst, awaited));
  }
  std::ranges::sort(times);
  const std::size_t half = members_.voters().count() / 2;
  return times.size() > half ? times[half] : Duration{};
}

Duration PeerHealth::farthest() const {
  Duration farthest{};
  for (std::size_t peer = 0; peer < members_.seats(); ++peer) {
    if (recent(peer) == nullptr || !members_.votes(peer)) continue;
    farthest = std::max(farthest, std::ranges::min(peers_[peer].round_trips));
  }
  return farthest;
}

bool PeerHealth::is_left_with_failing_disks() const {
  std::size_t answering = 0;
  std::size_t storing = 0;
  for (std::size_t peer = 0; peer < members_.seats(); ++peer) {
    if (!members_.votes(peer) || recent(peer) == nullptr) continue;
    ++answering;
    if (recent(peer)->stores()) ++storing;
  }
  const std::size_t needed = members_.voters().count() / 2;
  return answering >= needed && storing < needed;
}

std::string PeerHealth::majority_disk_error() const {
  const std::size_t spare = (members_.voters().count() - 1) / 2;
  std::size_t failing = 0;
  for (std::size_t peer = 0; peer < members_.seats(); ++peer) {
    const wire::LogAnswer* answer = members_.votes(peer) ? recent(peer) : nullptr;
    if (answer != nullptr && !answer->disk_error().empty() && ++failing > spare) {
      return fmt::format("on {}: {}", members_.seat(peer).name(), answer->disk_error());
    }
  }
  return {};
}

}  // namespace comove::log
