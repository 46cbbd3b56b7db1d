#include "log/raft/election_timer.hpp"

#include <algorithm>
#include <utility>

#include "wire/era.hpp"

namespace comove::log {
namespace {

constexpr Term kMaxDoublings = 4;
/// After the pre-vote come the vote, the poll that confirms it, and the winner's first word.
constexpr int kElectionTrips = 3;

}  // namespace

ElectionTimer::ElectionTimer(Env& env, const Config& config, const Membership& members,
                             const PeerHealth& health)
    : env_(env),
      config_(config),
      members_(members),
      health_(health),
      random_(env.entropy()),
      last_leader_(members.seats() - 1),
      patience_(config.election_timeout),
      deadline_(env.now() + config.election_timeout / 2 + own_turn()) {}

void ElectionTimer::heard(std::size_t leader, Term term, Duration patience, Term committed) {
  last_leader_ = leader;
  leader_is_gone_ = false;
  led_term_ = term;
  if (term > heard_term_) slack_.note_successor(env_.now(), heard_at_, committed < heard_term_);
  heard_at_ = env_.now();
  heard_term_ = term;
  patience_ = config_.election_timeout + slack();
  if (patience > Duration{} && slack() == Duration{}) {
    patience_ = std::clamp(patience, patience_ / 30, patience_);
  }
  deadline_ = heard_at_ + patience_ + own_turn();
}

void ElectionTimer::extend(std::size_t peer, Term term) {
  if (leader_is_gone_ || peer != last_leader_ || term != heard_term_) return;
  heard_at_ = env_.now();
  deadline_ = heard_at_ + patience_ + own_turn();
}

void ElectionTimer::lost(std::size_t peer) {
  if (last_leader_ == peer && !std::exchange(leader_is_gone_, true)) {
    // The others need a moment to notice too.
    patience_ = std::min(patience_, config_.election_timeout);
    deadline_ = env_.now() + patience_ / 30 + own_turn();
  }
}

void ElectionTimer::stood(Term term) {
  stood_at_ = env_.now();
  if (!is_hurrying()) return wait_for_election(term);
  deadline_ = env_.now() + patience_ / 8;
}

bool ElectionTimer::meet_rival(std::size_t peer, std::strong_ordering their_log, bool is_standing) {
  const Instant now = env_.now();
  const bool outranks =
      std::is_eq(their_log) && is_standing && place_of(config_.rank) < place_of(peer);
  if (giving_way_to() == peer) return true;
  if (std::is_lt(their_log)) {
    // It cannot have our vote, so there is no turn to wait for.
    const bool awaits_turn = is_hurrying() || waited_at_ < heard_at_;
    if (awaits_turn && !giving_way_to()) deadline_ = std::min(deadline_, now);
    return true;
  }
  // Two rivals that both won their pre-votes would split the vote.
  const Duration pre_vote = config_.election_timeout / 30 + trip() * 3 / 2;
  if (outranks && (is_hurrying() || now < stood_at_ + pre_vote)) return false;
  if (is_hurrying() && now < gave_way_at_ + patience_ / 4) return false;
  giving_way_to_ = peer;
  gave_way_at_ = now;
  giving_way_until_ = now + std::max(pre_vote, is_hurrying() ? config_.election_timeout / 2 : 0s);
  deadline_ = std::max(deadline_, giving_way_until_);
  return true;
}

std::optional<std::size_t> ElectionTimer::giving_way_to() const {
  return env_.now() < giving_way_until_ ? giving_way_to_ : std::nullopt;
}

void ElectionTimer::wait_for_election(Term term) {
  led_term_ = led_term_.value_or(term);
  if (term > *led_term_) {
    // The old leader's resignation is yet to come, and must not start the turns again.
    leader_is_gone_ = true;
    patience_ = config_.election_timeout;
  }
  // The step to another era is no count of elections.
  if (wire::era_of(term) != wire::era_of(*led_term_)) led_term_ = term;
  const Term failed = std::max<Term>(term - *led_term_, 1) - 1;
  const Duration half = config_.election_timeout / 2 * (1 << std::min(failed, kMaxDoublings));
  waited_at_ = env_.now();
  deadline_ = waited_at_ + std::max({half, kElectionTrips * trip(), slack()}) +
              Duration(random_.below(half.count()));
}

void ElectionTimer::excuse(Duration pause) {
  deadline_ = std::max(deadline_, env_.now() + std::min(pause, config_.election_timeout / 2));
}

std::optional<std::size_t> ElectionTimer::known_leader() const {
  const Duration timeout = std::max(patience_, config_.election_timeout);
  if (leader_is_gone_ || env_.now() - heard_at_ >= timeout * 3 / 4) return {};
  return last_leader_;
}

bool ElectionTimer::trusts_leader() const {
  return !leader_is_gone_ && env_.now() - heard_at_ < patience_ * 3 / 4;
}

std::optional<Duration> ElectionTimer::silence() const {
  return heard_at_ != Instant{} ? std::optional(env_.now() - heard_at_) : std::nullopt;
}

std::optional<Instant> ElectionTimer::alarm() const {
  return is_hurrying() ? std::optional(deadline_) : std::nullopt;
}

Duration ElectionTimer::trip() const {
  return std::min(health_.farthest(), config_.election_timeout);
}

bool ElectionTimer::is_hurrying() const {
  return patience_ < config_.election_timeout && env_.now() < heard_at_ + config_.election_timeout;
}

Duration ElectionTimer::own_turn() const {
  const int others = static_cast<int>(members_.voters().count()) - 1;
  return patience_ / 4 * (place_of(config_.rank) + (goes_last_ ? others : 0));
}

int ElectionTimer::place_of(std::size_t rank) const {
  const Voters voters = members_.voters();
  int place = 0;
  for (std::size_t ahead = last_leader_ + 1; ahead % voters.size() != rank; ++ahead) {
    if (voters[ahead % voters.size()]) ++place;
  }
  return place;
}

}  // namespace comove::log
