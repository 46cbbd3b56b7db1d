#include "roles/gateway/twins/twin_group.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "roles/gateway/state/line_limits.hpp"
#include "roles/gateway/state/line_timing.hpp"

namespace comove {
namespace {

/// A twin this close behind the line is waited for even where nothing is in doubt.
constexpr Duration kAlongside = 30ms;
/// A producer speaks every 10 ms. One that is silent for this long is not waited for.
constexpr Duration kBreath = 25ms;

bool is_short_of(const TwinGroup::Member& member, Version version) {
  return member.offered != 0 && !member.has_left &&
         std::max(member.reached, member.idle_until) < version;
}

bool has_quote_beyond(const wire::LineState& line, Version version) {
  return to_time(line.timing().newest_ns()) >= version;
}

}  // namespace

std::shared_ptr<TwinGroup::Member> TwinGroup::join(std::uint64_t producer, Instant now) {
  std::erase_if(members_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Member> member = members_[producer].lock();
  if (member) return member;
  members_[producer] = member = std::make_shared<Member>(Member{.id = producer, .joined_at = now});
  std::erase_if(traces_, [&](const auto& entry) {
    return !members_.contains(entry.first) && entry.second.expected_until < now;
  });
  traces_[producer] = {now, now + kStallPatience};
  return member;
}

void TwinGroup::note_heard(Member& member, bool moves, Instant now) {
  Trace& trace = traces_.at(member.id);
  member.heard_at = trace.heard_at = now;
  if (moves) trace.expected_until = now + kLongMemory;
  found_empty_ |= trace.agreed;
}

void TwinGroup::note_agreement(const Member& member, std::uint64_t twin, GapWidths width) {
  const auto trace = traces_.find(twin);
  if (trace == traces_.end()) return;
  (has_run_beside(member, twin) ? found_empty_ : trace->second.agreed) |= width;
}

bool TwinGroup::has_run_beside(const Member& member, std::uint64_t twin) const {
  const auto trace = traces_.find(twin);
  return twin != member.id && trace != traces_.end() && trace->second.heard_at >= member.joined_at;
}

Instant TwinGroup::company_until(const Member& member) const {
  Instant until = member.joined_at;
  for (const auto& [twin, trace] : traces_) {
    if (has_run_beside(member, twin)) until = std::max(until, trace.expected_until);
  }
  return until;
}

/// The wait spares the results a line's name, and the quotes from counting late. It ends at once
/// if the twin falls silent, so losing one costs no more than kBreath.
Instant TwinGroup::wait_for_check(const wire::LineState& line, const TwinRun& run, Version version,
                                  Instant passed_at) const {
  const wire::Doubt* doubt = run.doubts().newest({}, version);
  const bool is_end_in_doubt = doubts_end(line, run, version);
  // On a busy line, the next quote settles that.
  Instant until = is_end_in_doubt ? passed_at + kBreath : Instant::min();
  for (const auto& [id, held] : members_) {
    const std::shared_ptr<Member> member = held.lock();
    if (!member || member->offered == 0 || member->has_left) continue;
    const bool is_short = is_short_of(*member, version);
    const bool may_settle =
        (is_end_in_doubt && is_short) || (doubt != nullptr && member->offered < doubt->last());
    const bool may_fill =
        is_short && (member->offered < passed_over_ || !has_quote_beyond(line, version));
    const Duration behind = std::max<Duration>(member->lag - lag_of(line), 0s);
    if ((may_settle && behind <= kCaution) || (may_fill && behind <= kAlongside)) {
      until = std::max(until, std::min(passed_at + behind + kMargin, member->heard_at + kBreath));
    }
  }
  return until;
}

bool TwinGroup::doubts_end(const wire::LineState& line, const TwinRun& run, Version version) const {
  return run.doubts().has_had_loss() && !has_quote_beyond(line, version) &&
         has_other({}, [&](const Member& member) { return is_short_of(member, version); });
}

bool TwinGroup::has_other(const Member& self,
                          const std::function<bool(const Member&)>& condition) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const std::shared_ptr<Member> member = entry.second.lock();
    return member && member.get() != &self && !member->has_left && condition(*member);
  });
}

/// A wait only spares the missing quotes from counting late, so it is for a twin that is close
/// behind, which may have stalled, or for one that may be about to connect. Once a wait has been in
/// vain, the next gaps cost none: a feed that loses many packets would never catch up.
Duration TwinGroup::patience(const wire::LineState& line, const Member& member,
                             std::uint64_t number, Instant now) const {
  const auto may_fill = [&](const Member& other) {
    const bool is_close = other.reached == UnixNanos{} || is_backfilling(line) ||
                          other.reached >= to_time(line.reached_ns()) - kMaxLag;
    return is_close && other.offered >= skip_.last && other.waits_at < number;
  };
  if (has_other(member, may_fill)) return kStallPatience;
  return now < skip_.at + kShortMemory ? 0s : kHiccup;
}

bool TwinGroup::skips_to(const wire::LineState& line, const Member& member, std::uint64_t number,
                         Instant now) {
  const bool has_waited =
      standstill_.through == line.through() && number <= standstill_.may_skip_to;
  if (!has_waited && patience(line, member, number, now) > 0s) return false;
  if (line.through() == 0) return true;
  if (has_waited) {
    spdlog::warn("line {} goes on without the numbers {} to {}, until a twin sends them",
                 line.name(), line.through() + 1, number - 1);
  }
  skip_ = {number - 1, now};
  return true;
}

bool TwinGroup::ends_wait(const wire::LineState& line, const Member& member, std::uint64_t number,
                          Instant since, Instant now) {
  if (number <= line.through() + 1) return true;
  if (standstill_.through != line.through()) standstill_ = {line.through(), now};
  if (now < std::max(since, standstill_.since) + patience(line, member, number, now)) return false;
  standstill_.may_skip_to = std::max(standstill_.may_skip_to, number);
  return true;
}

}  // namespace comove
