#include "log/raft/pledges.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace comove::log {
namespace {

bool covers(const wire::LogAnswer& answer, const wire::LogPledge& pledge) {
  return from_wire(answer.stored()) >= from_wire(pledge.since()) && answer.term() >= pledge.term();
}

}  // namespace

bool Pledges::is_true_of_both(Voters circle, const auto& test) const {
  for (std::size_t peer = 0; peer < circle.size(); ++peer) {
    if (circle[peer] && peer != rank_ && !test(receipts_[peer])) return false;
  }
  return circle.any();
}

Voters Pledges::company() const {
  Voters company = circle_.any() ? circle_ : ~Voters{};
  for (const std::optional<Receipt>& known : receipts_) {
    const Voters circle = known ? circle_of(known->pledge) : Voters{};
    const auto may_hold = [circle](const std::optional<Receipt>& receipt) {
      return !receipt || circle_of(receipt->pledge) == circle;
    };
    if (is_true_of_both(circle, may_hold)) company &= circle;
  }
  return company;
}

bool Pledges::leave_out(std::size_t peer, Voters pledgers) const {
  for (std::size_t rank = 0; rank < held_.size(); ++rank) {
    const Voters circle = circle_of(held_[rank]);
    if (pledgers[rank] && circle.any() && !circle[peer]) return true;
  }
  return pledgers[rank_] && !company()[peer] && !awaits_release();
}

void Pledges::make(Voters circle) {
  invariant(!is_bound(), "a replica has one pledge at a time");
  invariant(circle[rank_] && circle.count() == kCircleSize, "a pledge is made to two others");
  circle_ = circle;
  own_.emplace().set_circle(circle.to_ulong());
  to_wire(store_.last(), own_->mutable_since());
  own_->set_term(store_.term());
}

bool Pledges::withdraw(std::uint64_t next_round) {
  if (own_ && own_->circle() == 0) return false;
  own_.emplace();
  withdrawn_in_round_ = next_round;
  return true;
}

void Pledges::forget_denials() {
  for (std::optional<Receipt>& receipt : receipts_) {
    if (receipt && receipt->pledge.circle() == 0) receipt.reset();
  }
}

Voters Pledges::vouched_circle() const {
  const auto vouches = [this](const std::optional<Receipt>& receipt) {
    return receipt && receipt->vouches && circle_of(receipt->pledge) == circle_;
  };
  return own_ && own_->circle() != 0 && is_true_of_both(circle_, vouches) ? circle_ : Voters{};
}

void Pledges::fill(wire::LogPoll& poll) {
  round_ = poll.round();
  if (!poll.gated() && !own_) withdraw(poll.round());
  if (own_ && (!poll.gated() || own_->circle() == 0)) *poll.mutable_pledge() = *own_;
}

void Pledges::hear(std::size_t peer, const wire::LogAnswer& answer) {
  // Only an answer can release this replica, so here each pledge is seen at its last moment.
  const Voters outsiders = ~company();
  for (std::size_t rank = 0; rank < outsiders.size(); ++rank) {
    if (outsiders[rank]) excused_in_round_[rank] = round_;
  }
  if (answer.round() > excused_in_round_[peer]) excused_in_round_[peer].reset();

  receipts_[peer] = Receipt{answer.pledge(), answer.vouches()};
  if (!own_) return take_up(circle_of(answer.pledge()));
  if (own_->circle() == 0 && circle_[peer] && answer.round() >= withdrawn_in_round_) {
    circle_.reset();
  }
}

/// The pledge of an earlier boot goes on as it was, so that its holders vouch without a break. One
/// of them may have missed that it was withdrawn and made again, so it takes both to know it.
void Pledges::take_up(Voters circle) {
  wire::LogPledge newest;
  newest.set_circle(circle.to_ulong());
  const auto holds = [&](const std::optional<Receipt>& receipt) {
    if (!receipt || circle_of(receipt->pledge) != circle) return false;
    const wire::LogPledge& held = receipt->pledge;
    to_wire(std::max(from_wire(newest.since()), from_wire(held.since())), newest.mutable_since());
    newest.set_term(std::max(newest.term(), held.term()));
    return true;
  };
  if (!is_true_of_both(circle, holds)) return;
  circle_ = circle;
  own_ = newest;
}

void Pledges::hear(std::size_t peer, const wire::LogPoll& poll) {
  if (!poll.has_pledge()) return;
  const Voters circle = circle_of(poll.pledge());
  const bool is_for_us = circle[rank_] && circle[peer] && circle.count() == kCircleSize;
  held_[peer] = is_for_us ? poll.pledge() : wire::LogPledge{};
}

void Pledges::fill(std::size_t peer, wire::LogAnswer& answer, bool can_vouch) const {
  const wire::LogPledge& pledge = held_[peer];
  if (pledge.circle() == 0) return;
  *answer.mutable_pledge() = pledge;
  answer.set_vouches(can_vouch && covers(answer, pledge));
}

void Pledges::speak_for_pledgers(wire::LogAnswer& answer) const {
  if (std::ranges::none_of(held_, &wire::LogPledge::circle)) return;
  for (const wire::LogPledge& pledge : held_) {
    answer.add_vouched_circles(covers(answer, pledge) ? pledge.circle() : 0);
  }
}

}  // namespace comove::log
