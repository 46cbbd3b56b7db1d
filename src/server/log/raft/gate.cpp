#include "log/raft/gate.hpp"

#include <algorithm>
#include <utility>

#include "wire/era.hpp"

namespace comove::log {
namespace {

/// Eras follow the clock, about 30 a millisecond, so that of two histories the later one wins an
/// election. Where the clock is behind, they only differ, and chance needs more room for that.
wire::Era draw_era(wire::Era after, UnixNanos clock, std::uint64_t lot) {
  constexpr Duration kTick{1 << 15};
  const auto timely = static_cast<wire::Era>(std::max(clock.time_since_epoch(), kTick) / kTick);
  const bool is_behind = after > timely + 1s / kTick;
  return std::max(timely, after + 1) + lot % (is_behind ? 1 << 24 : 1 << 10);
}

}  // namespace

bool Gate::is_everyone(const auto& has) const {
  return std::cmp_equal(std::ranges::count_if(peers_, has) + 1, peers_.size());
}

Gate::Gate(const wire::Roster& roster, bool is_blank) : is_blank_(is_blank) { follow(roster); }

void Gate::follow(const wire::Roster& roster) {
  peers_.assign(roster.seats_size(), {});
  voters_ = voters_of(roster);
  second_round_.reset();
}

bool Gate::hear(std::size_t peer, const wire::LogAnswer& answer, std::uint64_t next_round) {
  const Position stored = from_wire(answer.stored());
  Peer& from = peers_[peer];
  from.heard = true;
  from.is_gated = answer.gated();
  from.leads = answer.leader();
  term_ = std::max(term_, answer.term());
  if (voters_[peer] && !answer.gated() && !from.ungated_term) from.ungated_term = answer.term();
  if (answer.leader() && is_current(answer.term())) lower_floor(stored);

  if (!second_round_) {
    if (is_everyone([](const Peer& p) { return p.heard; })) second_round_ = next_round;
    return second_round_.has_value();
  }
  if (answer.round() >= *second_round_) {
    from.second = stored;
    from.is_voteless = answer.voteless();
  }
  if (is_everyone([](const Peer& p) { return p.second.has_value(); })) {
    // Nobody could be elected if the floor were set by a peer that cannot stand. But if only such
    // a peer has a log, it takes its vote back.
    lower_floor(furthest(is_blank_ && are_voters_blank()));
  }
  return false;
}

Position Gate::furthest(bool counts_voteless) const {
  Position position = kOrigin;
  for (const Peer& peer : peers_) {
    if (counts_voteless || !peer.is_voteless)
      position = std::max(position, peer.second.value_or(kOrigin));
  }
  return position;
}

bool Gate::are_voters_blank() const {
  return is_everyone([](const Peer& p) { return p.second.has_value(); }) &&
         furthest(false) == kOrigin;
}

Term Gate::first_term(Term stored, UnixNanos clock, std::uint64_t lot) const {
  const Term heard = std::max(term_, stored);
  Voters running;
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) running[rank] = !peers_[rank].is_gated;
  const bool goes_on = (running & voters_).count() > voters_.count() / 2 ||
                       std::ranges::any_of(peers_, &Peer::leads);
  return goes_on ? heard : wire::first_term_of(draw_era(wire::era_of(heard), clock, lot));
}

void Gate::forget(std::size_t peer) {
  peers_[peer].heard = false;
  second_round_.reset();
  for (Peer& any : peers_) any.second.reset();
}

bool Gate::is_current(Term leader_term) const {
  const auto witnesses = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.ungated_term && *peer.ungated_term <= leader_term;
  });
  return std::cmp_greater(witnesses, voters_.count() / 2);
}

void Gate::lower_floor(Position floor) { floor_ = std::min(floor, floor_.value_or(floor)); }

}  // namespace comove::log
