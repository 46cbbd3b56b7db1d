#include "agreement.hpp"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/error.hpp"

namespace comove::quorum {
namespace {

auto progress(const Vote& vote) {
  return std::tuple(vote.promised(), vote.has_accepted(), vote.accepted_in());
}

void extend(Cut& cut, const Cut& other) {
  for (int line = 0; line < other.through_size(); ++line) {
    cut.set_through(line, std::max(cut.through(line), other.through(line)));
  }
}

}  // namespace

Agreement::Agreement(Version version, std::uint32_t rank) {
  own_.set_version(count(version));
  own_.set_rank(rank);
}

void Agreement::hear(const Vote& vote) {
  Vote& known = heard_.at(vote.rank());
  if (progress(vote) > progress(known)) known = vote;
}

void Agreement::hear(const Proposal& proposal) {
  if (std::pair(proposal.ballot(), proposal.has_cut()) >
      std::pair(asked_.ballot(), asked_.has_cut())) {
    asked_ = proposal;
  }
}

bool Agreement::vote(const Holding& holding) {
  const auto before = progress(own_);
  // This comes before any promise, so that after a restart it is found again in the lines' files.
  if (own_.promised() == 0 && holding.all_passed) *own_.mutable_accepted() = holding.cut;
  if (asked_.ballot() > own_.promised()) {
    own_.set_promised(asked_.ballot());
    *own_.mutable_held() = holding.cut;
  }
  if (asked_.has_cut() && asked_.ballot() == own_.promised() &&
      std::ranges::equal(asked_.cut().through(), holding.cut.through(), std::less_equal{})) {
    own_.set_accepted_in(asked_.ballot());
    *own_.mutable_accepted() = asked_.cut();
  }
  return progress(own_) != before;
}

Proposal Agreement::prepare() {
  std::uint64_t highest = std::max(own_.promised(), asked_.ballot());
  for (const Vote& vote : heard_) highest = std::max(highest, vote.promised());
  prepared_.emplace();
  prepared_->set_version(own_.version());
  prepared_->set_rank(own_.rank());
  prepared_->set_ballot((highest / kReplicas + 1) * kReplicas + own_.rank());
  return *prepared_;
}

std::optional<Proposal> Agreement::propose(const Cut& previous) {
  // Our own stored promise keeps us from using this ballot again after a restart.
  if (!prepared_ || heard_[own_.rank()].promised() != prepared_->ballot()) return std::nullopt;
  // The furthest that a majority holds takes in every batch that was acknowledged by then.
  Cut furthest = previous;
  furthest.set_version(own_.version());
  const Vote* latest = nullptr;
  std::uint32_t promises = 0;
  for (const Vote& vote : heard_) {
    if (vote.promised() != prepared_->ballot()) continue;
    ++promises;
    extend(furthest, vote.held());
    if (vote.has_accepted() && (latest == nullptr || vote.accepted_in() > latest->accepted_in())) {
      latest = &vote;
    }
  }
  if (promises < kMajority) return std::nullopt;
  *prepared_->mutable_cut() = latest != nullptr ? latest->accepted() : furthest;
  return std::exchange(prepared_, std::nullopt);
}

std::optional<Cut> Agreement::chosen() const {
  for (const Vote& vote : heard_) {
    const auto agrees = [&](const Vote& other) {
      if (!other.has_accepted() || other.accepted_in() != vote.accepted_in()) return false;
      invariant(std::ranges::equal(other.accepted().through(), vote.accepted().through()),
                "a ballot has one cut");
      return true;
    };
    if (vote.has_accepted() && std::ranges::count_if(heard_, agrees) >= kMajority) {
      return vote.accepted();
    }
  }
  return std::nullopt;
}

}  // namespace comove::quorum
