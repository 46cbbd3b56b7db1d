#include "log/raft/excuser.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace comove::log {

Excuser::Excuser(Env& env, const Config& config, const Membership& members,
                 const PeerHealth& health, Pledges& pledges)
    : env_(env),
      config_(config),
      members_(members),
      health_(health),
      pledges_(pledges),
      has_zones_(config.has_zone) {}

void Excuser::review(bool stores, bool is_gated, bool is_asking, std::uint64_t next_round) {
  is_asking_ = is_asking;
  Voters storing;
  Voters sound;
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    const wire::LogAnswer* answer = health_.recent(rank);
    has_zones_ = has_zones_ || (answer != nullptr && answer->has_zones());
    storing[rank] = answer != nullptr && answer->stores();
    sound[rank] = storing[rank] && !answer->gated();
  }
  // While it asks for a floor, its pledge is what gets it one.
  storing[config_.rank] = stores || is_gated;
  sound[config_.rank] = stores && !is_gated;
  const Voters voters = members_.voters();
  if (std::exchange(sound_, sound & voters) != (sound & voters)) sound_since_ = env_.now();

  const Voters circle = pledges_.company();
  if (!pledges_.is_bound() || (circle & ~storing).none()) whole_at_ = env_.now();
  if (is_asking) return;
  if (pledges_.is_bound()) {
    const bool is_broken = env_.now() - whole_at_ > config_.excuse_after;
    const Voters able = sound_for(circle) | (is_broken ? storing & voters : Voters{});
    if ((able & ~circle).none() && (circle & ~voters).none()) return;
    if (pledges_.withdraw(next_round)) spdlog::info("log: no longer excusing {}", names(~circle));
  } else if (has_zones_ && is_agreed()) {
    spdlog::warn("log: excusing {}, so that this gateway can restart", names(~sound_));
    pledges_.make(sound_);
  }
}

void Excuser::fill(std::size_t asker, wire::LogAnswer& answer, bool leads) const {
  answer.set_sound(sound_.to_ulong());
  answer.set_has_zones(has_zones_);
  // The pledge of one that is down, or that has no floor, is never withdrawn.
  const Voters pledgers = Voters(sound_).set(config_.rank, !is_asking_);
  answer.set_excuses(pledges_.leave_out(asker, pledgers) || (leads && !pledges_.company()[asker]));
}

bool Excuser::awaits_release(std::optional<std::size_t> leader) const {
  if (leader == config_.rank) return false;
  // The next review will withdraw such a pledge.
  if ((sound_for(pledges_.company()) & ~pledges_.company()).any()) return true;
  // A pledge may be made just as the rest return, and at first only its maker knows of it.
  const Voters uninformed = pledges_.vouched_circle().any() ? Voters{} : ~pledges_.company();
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    const wire::LogAnswer* answer = health_.recent(rank);
    if (answer != nullptr && (answer->excuses() || uninformed[rank])) return true;
  }
  // One that was cut off hears the leader before it hears that it was excused meanwhile.
  const bool may_be_excused = has_zones_ && members_.voters().count() > kCircleSize && leader &&
                              health_.has_been_out_of_touch(*leader, config_.excuse_after);
  return may_be_excused || pledges_.awaits_release();
}

/// With three voters or fewer, or with four sound ones, the gate has another way.
bool Excuser::is_agreed() const {
  return sound_[config_.rank] && sound_.count() == kCircleSize && sound_ != members_.voters() &&
         env_.now() - sound_since_ > config_.excuse_after && sound_for(sound_) == sound_;
}

/// Whom this replica or another of `circle` finds sound.
Voters Excuser::sound_for(Voters circle) const {
  Voters sound = sound_;
  for (std::size_t rank = 0; rank < members_.seats(); ++rank) {
    const wire::LogAnswer* answer = health_.recent(rank);
    if (circle[rank] && answer != nullptr) sound |= answer->sound();
  }
  return sound;
}

std::string Excuser::names(Voters ranks) const {
  return fmt::to_string(fmt::join(members_.names(ranks), " and "));
}

}  // namespace comove::log
