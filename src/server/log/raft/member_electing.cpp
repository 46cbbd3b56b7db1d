// How a Member shows life, and stands and votes once it misses the leader's.

#include "log/raft/member.hpp"

namespace comove::log {
namespace {

/// A loop that is held up for more election timeouts than this may be stuck, and counts as silent.
constexpr int kLongestHoldUp = 6;

}  // namespace

std::optional<Instant> Member::alarm() const {
  if (!is_leader()) return may_stand() && is_fit() ? timer_.alarm() : std::nullopt;
  return cadence_.is_quick() && !shippers_.empty() ? std::optional(next_beat_) : std::nullopt;
}

void Member::ring(Duration lateness) {
  const std::optional<Instant> due = alarm();
  if (!due || env_.now() < *due) return;
  if (is_leader()) {
    show_life();
    beat();
  } else if (lateness > cadence_.beat_period() && timer_.known_leader() && !excused_) {
    // Whatever held this replica up may have held up the leader too.
    timer_.excuse(2 * cadence_.beat_period());
    excused_ = true;
  } else {
    stand();
  }
  settle();
}

void Member::show_life() {
  // While entries flow there are beats, and the patience may become as short as three at any time.
  const bool has_beats = is_leader()
                             ? cadence_.is_quick()
                             : timer_.trusts_leader() && env_.now() < fed_at_ + Cadence::kIdleAfter;
  peers_.show_life(has_beats ? cadence_.beat_period() * 3 / 2 : config_.election_timeout / 2,
                   config_.election_timeout * kLongestHoldUp);
}

/// Another would be held up by the same work, so it is no reason to change the leader.
void Member::bear_with(std::size_t peer) {
  health_.note_held_up(peer);
  checkup_.note_held_up(peer);
  if (!is_leader()) return timer_.extend(peer, core_->term());
  wire::LogAppended sign;
  sign.set_term(led_term_);
  sign.set_rejected(true);
  if (pledges_.trusts(peer)) core_->receive(peer, sign);
  if (members_.votes(peer)) cadence_.note_answer(peer, members_.voters().count() / 2);
}

bool Member::is_stranded(std::size_t peer) const {
  const wire::LogAnswer* answer = health_.recent(peer);
  // A fence shows that a gate has long waited for an election.
  return gate_.fence() != 0 && !leader() && !is_leader() && has_vote() && stores() &&
         counts(peer) && answer != nullptr && !answer->gated() && !answer->stores() &&
         from_wire(answer->stored()) > store_.last();
}

bool Member::may_stand() const {
  // A restored log does not begin empty, whatever has become of its source.
  const wire::Lineage& lineage = members_.lineage();
  if (store_.is_blank() && (lineage.has_restore() || !lineage.ancestors().empty())) return false;
  // As leader it would put other entries in place of the lost ones.
  if (store_.lacks_end()) return false;
  const Duration reluctance = has_leader_hung_up_ ? Duration{} : checkup_.reluctance();
  if (timer_.silence().value_or(Duration::max()) < reluctance) return false;
  return has_vote() && store_.vote() == store_.stored_vote();
}

void Member::stand() {
  core_->stand();
  timer_.stood(core_->term());
}

void Member::consider(std::size_t peer, const wire::LogVoteRequest& request) {
  const Position theirs = from_wire(request.last());
  if (is_gated() && theirs < *gate_.floor()) return;
  // A rival that has had our pre-vote has left its term, so the old leader's return changes
  // nothing.
  const bool is_promised = !request.pre_vote() && timer_.giving_way_to() == peer;
  const bool trusts_leader = timer_.trusts_leader() && !is_promised;
  if (request.pre_vote() && !trusts_leader && !is_leader() && request.term() > core_->term() &&
      !timer_.meet_rival(peer, theirs <=> store_.last(), core_->is_candidate())) {
    return;
  }
  core_->receive(peer, request, trusts_leader);
}

void Member::count(std::size_t peer, const wire::LogVote& vote) {
  if (vote.pre_vote() && vote.granted() && timer_.giving_way_to()) return;
  if (vote.pre_vote() || !vote.granted()) {
    core_->receive(peer, vote);
  } else if (core_->is_candidate() && vote.term() == core_->term() && members_.votes(peer)) {
    ballot_.add_vote(vote.term(), peer, next_round_);
    poll();
  }
}

}  // namespace comove::log
