#include "log/raft/gate.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "log/raft/pledges.hpp"
#include "wire/era.hpp"

namespace comove::log {
namespace {

/// Histories that part at one era draw different ones, but for a chance of one in this many.
constexpr std::uint64_t kEraLots = 1 << 24;

}  // namespace

bool Gate::is_everyone_but(std::size_t absent, const auto& has) const {
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
    if (rank != rank_ && rank != absent && !has(peers_[rank])) return false;
  }
  return true;
}

Gate::Gate(const Membership& members, std::size_t rank) : members_(members), rank_(rank) {
  follow(members.roster());
}

void Gate::follow(const wire::Roster& roster) {
  peers_.assign(roster.seats_size(), {});
  voters_ = voters_of(roster);
  second_rounds_ = {};
}

bool Gate::hear(std::size_t peer, const wire::LogAnswer& answer, std::uint64_t next_round) {
  const Position stored = from_wire(answer.stored());
  Peer& from = peers_[peer];
  from.heard = true;
  from.is_gated = answer.gated();
  from.leads = answer.leader();
  from.is_empty = answer.is_refilling();
  from.is_voteless = answer.voteless();
  from.round = answer.round();
  raise_fence(answer.fence());
  term_ = std::max({term_, answer.term(), fence_});
  if (voters_[peer] && !answer.gated() && !from.ungated_term) from.ungated_term = answer.term();
  if (answer.leader() && is_current(answer.term())) lower_floor(stored);
  from.stored = stored;
  from.end = std::max(stored, from_wire(answer.checkpoint()));
  from.vouches_in = answer.vouches() ? circle_of(answer.pledge()) : Voters{};
  from.vouched_circles = {};
  std::ranges::copy(answer.vouched_circles() | std::views::take(wire::kMaxSeats),
                    from.vouched_circles.begin());
  ask_circle(from.vouches_in);
  // A change that is half made here may be committed elsewhere, and followed by others.
  const bool is_witness =
      voters_[peer] && !answer.gated() && !answer.voteless() && !answer.is_changing();
  if (is_witness && answer.fence() != 0 && is_current(answer.fence() - 1)) {
    from.fenced_from = from.fenced_from.value_or(next_round);
    ask_fenced(answer.round());
  } else {
    from.fenced_from.reset();
  }

  for (std::size_t absent = 0; absent < peers_.size(); ++absent) {
    if (absent != rank_) ask_all_but(absent, next_round);
  }
  return ask_all_but(rank_, next_round);
}

bool Gate::ask_all_but(std::size_t absent, std::uint64_t next_round) {
  std::optional<std::uint64_t>& second = second_rounds_[absent];
  if (!second) {
    if (is_everyone_but(absent, [](const Peer& p) { return p.heard; })) second = next_round;
    return second.has_value();
  }
  if (is_everyone_but(absent, [&](const Peer& p) { return p.round >= *second; }) &&
      (absent == rank_ || is_spoken_for(absent)) && !are_most_empty()) {
    is_vouched_for_ = is_vouched_for_ || absent != rank_;
    lower_floor(furthest_without(absent));
  }
  return false;
}

bool Gate::is_spoken_for(std::size_t absent) const {
  return std::ranges::any_of(peers_, [&](const Peer& holder) {
    const Voters circle = holder.vouched_circles[absent];
    Voters agreeing;
    for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
      agreeing[rank] = rank == absent || peers_[rank].vouched_circles[absent] == circle;
    }
    return circle.count() == kCircleSize && circle == (agreeing & voters_);
  });
}

void Gate::ask_circle(Voters circle) {
  if (!circle[rank_] || (circle & ~voters_).any()) return;
  Position furthest = kOrigin;
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
    if (!circle[rank] || rank == rank_) continue;
    if (peers_[rank].vouches_in != circle) return;
    furthest = std::max(furthest, peers_[rank].end);
  }
  is_vouched_for_ = true;
  lower_floor(furthest);
}

void Gate::ask_fenced(std::uint64_t round) {
  std::size_t fenced = 0;
  Position furthest = kOrigin;
  for (const Peer& peer : peers_) {
    if (!peer.fenced_from || *peer.fenced_from > round || peer.round < round) continue;
    ++fenced;
    furthest = std::max(furthest, peer.end);
  }
  if (fenced > voters_.count() / 2) lower_floor(furthest);
}

Term Gate::wanted_fence() const {
  Term highest = 0;
  for (const Peer& peer : peers_) highest = std::max(highest, peer.ungated_term.value_or(0));
  return !floor_ && is_current(highest) ? highest + 1 : 0;
}

/// Nobody could be elected if the floor were set by a peer that cannot stand.
Position Gate::furthest_without(std::size_t absent) const {
  Position position = kOrigin;
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
    if (rank == rank_ || rank == absent || peers_[rank].is_voteless) continue;
    position = std::max(position, peers_[rank].end);
  }
  return position;
}

bool Gate::are_most_empty() const {
  Voters empty;
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) {
    empty[rank] = rank == rank_ ? members_.is_disk_lost() : peers_[rank].is_empty;
  }
  return (empty & voters_).count() > voters_.count() / 2;
}

bool Gate::is_end_lost(Position last, Position end) const {
  for (const Peer& peer : peers_) {
    if (!peer.is_voteless) last = std::max(last, peer.stored);
  }
  return last < std::max(end, furthest_without(rank_));
}

Term Gate::first_term(Term stored, std::uint64_t lot) const {
  const Term heard = std::max(term_, stored);
  Voters running;
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) running[rank] = !peers_[rank].is_gated;
  const bool goes_on = (running & voters_).count() > voters_.count() / 2 ||
                       std::ranges::any_of(peers_, &Peer::leads) || is_vouched_for_;
  return goes_on ? heard : wire::first_term_of(wire::era_of(heard) + 1 + lot % kEraLots);
}

void Gate::forget(std::size_t peer) {
  peers_[peer].heard = false;
  peers_[peer].vouches_in.reset();
  peers_[peer].fenced_from.reset();
  second_rounds_ = {};
}

bool Gate::is_current(Term leader_term) const {
  const auto witnesses = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.ungated_term && *peer.ungated_term <= leader_term;
  });
  return std::cmp_greater(witnesses, voters_.count() / 2);
}

void Gate::lower_floor(Position floor) { floor_ = std::min(floor, floor_.value_or(floor)); }

}  // namespace comove::log
