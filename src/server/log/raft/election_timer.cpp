#include "log/raft/election_timer.hpp"

#include <algorithm>

namespace comove::log {
namespace {

constexpr Term kMaxDoublings = 4;

}  // namespace

ElectionTimer::ElectionTimer(Env& env, const Config& config)
    : env_(env),
      config_(config),
      random_(env.entropy()),
      deadline_(env.now() + config.election_timeout / 2 + turn_after(config.replicas.size() - 1)) {}

void ElectionTimer::heard(std::size_t leader, Term term) {
  leader_ = leader;
  led_term_ = term;
  heard_at_ = env_.now();
  deadline_ = heard_at_ + config_.election_timeout + turn_after(leader);
}

void ElectionTimer::lost(std::size_t peer) {
  if (leader_ == peer) {
    leader_.reset();
    // The others need a moment to notice too.
    deadline_ = env_.now() + config_.election_timeout / 30 + turn_after(peer);
  }
}

void ElectionTimer::wait_for_election(Term term) {
  led_term_ = led_term_.value_or(term);
  const Term failed = std::max<Term>(term - *led_term_, 1) - 1;
  const Duration half = config_.election_timeout / 2 * (1 << std::min(failed, kMaxDoublings));
  deadline_ = env_.now() + half + Duration(random_.below(half.count()));
}

void ElectionTimer::excuse(Duration pause) {
  deadline_ = std::max(deadline_, env_.now() + std::min(pause, config_.election_timeout / 2));
}

std::optional<std::size_t> ElectionTimer::live_leader() const {
  return env_.now() - heard_at_ < config_.election_timeout * 3 / 4 ? leader_ : std::nullopt;
}

Duration ElectionTimer::turn_after(std::size_t leader) const {
  const std::size_t replicas = config_.replicas.size();
  const auto turn = static_cast<int>((config_.rank + replicas - leader - 1) % replicas);
  return config_.election_timeout / 4 * turn;
}

}  // namespace comove::log
