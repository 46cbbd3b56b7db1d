#include "roles/gateway/lists/judge_watch.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace comove {
namespace {

constexpr std::size_t kMaxJudges = 1024;
/// A lost judge that returns after this long starts afresh.
constexpr Duration kMemory = 1min;
/// A change in the whole market's cost may move views, so it must pass both of these.
constexpr double kWorthNoting = 0.25;
constexpr double kLeastNotedUs = 5000;

}  // namespace

JudgeWatch::JudgeWatch(const Catalog& catalog, Instant now) : polled_at_(now) {
  for (const auto& [key, entry] : catalog.starting_with(lists::kJudgePrefix)) {
    wire::ListJudge machine;
    if (!machine.ParseFromString(entry.value())) continue;
    judges_[key.substr(lists::kJudgePrefix.size())] = {.machine = machine,
                                                       .heard_at = now,
                                                       .kept_up_at = now,
                                                       .is_lost = false,
                                                       .standing = Standing(machine.is_slow())};
  }
}

void JudgeWatch::take(const wire::ListPulse& pulse, bool signs, Instant now) {
  if (pulse.is_leaving()) {
    has_news_ |= judges_.erase(pulse.judge()) > 0;
    return;
  }
  if (judges_.size() == kMaxJudges && !judges_.contains(pulse.judge())) return;
  Judge& judge = judges_[pulse.judge()];
  has_news_ |= std::exchange(judge.is_lost, false) || (!judge.kept_up_at && !pulse.is_behind());
  judge.machine = pulse.machine();
  judge.heard_at = now;
  judge.is_far = pulse.is_far();
  judge.signs = signs;
  if (!pulse.is_behind()) judge.kept_up_at = now;
  if (pulse.views().empty() || !pulse.views(0).empty() || pulse.cost_us().empty()) return;
  const double market_us = pulse.cost_us(0);
  if (std::abs(market_us - judge.market_us) > std::max(kWorthNoting * market_us, kLeastNotedUs)) {
    judge.market_us = market_us;
  }
}

void JudgeWatch::note_win(const std::string& first, const std::string& winner, double time_us) {
  if (const auto found = judges_.find(winner); found != judges_.end()) {
    found->second.tally.won_us += time_us;
  }
  if (const auto found = judges_.find(first); found != judges_.end() && found->second.signs) {
    ++found->second.tally.own;
    found->second.tally.lost += winner == first ? 0 : 1;
  }
}

void JudgeWatch::end_round(bool is_fair) {
  double won_us = 0;
  double time_us = 0;
  for (const auto& [name, judge] : judges_) {
    won_us += judge.tally.won_us;
    if (judge.tally.won_us > 0 || judge.tally.own > 0) {
      time_us += lists::time_for_a_version_us(judge.machine);
    }
  }
  for (auto& [name, judge] : judges_) {
    const Tally tally = std::exchange(judge.tally, {});
    if (!is_fair || won_us == 0 || (judge.is_lost && tally.own == 0)) continue;
    // Neither distance is blamed on a judge, nor the help of a partner who had less to do.
    const bool is_excused =
        judge.is_far ||
        tally.won_us / won_us >= lists::time_for_a_version_us(judge.machine) / time_us;
    const bool was_slow = judge.standing.is_slow();
    judge.standing.note_version(is_excused ? 0 : 1.0 * tally.lost / std::max(tally.own, 1));
    if (judge.standing.is_slow() == was_slow) continue;
    was_slow ? spdlog::info("{} keeps up again", name)
             : spdlog::warn("{} is slow, so other judges take its list views", name);
  }
}

bool JudgeWatch::poll(Instant now) {
  // If this process has stood still, the pulses are unread and not missing.
  const bool has_stood = now - std::exchange(polled_at_, now) > kSilence / 2;
  for (auto& [name, judge] : judges_) {
    if (judge.is_lost) continue;
    if (has_stood) judge.heard_at = now;
    if (has_stood && judge.kept_up_at) judge.kept_up_at = now;
    if (now - judge.heard_at <= kSilence) continue;
    has_news_ = judge.is_lost = true;
    judge.kept_up_at.reset();
  }
  std::erase_if(judges_, [&](const auto& entry) { return now - entry.second.heard_at > kMemory; });
  return std::exchange(has_news_, false);
}

std::map<std::string, JudgeWatch::Known> JudgeWatch::judges(Instant now) const {
  const auto is_behind = [&](const Judge& judge) {
    return !judge.kept_up_at || now - *judge.kept_up_at > kSlowness || judge.standing.trust() == 0;
  };
  // Far judges are passed over only while each view can have two zones without them.
  std::set<std::string_view> near_zones;
  for (const auto& [name, judge] : judges_) {
    if (!judge.is_far && !is_behind(judge)) near_zones.insert(judge.machine.zone());
  }
  std::map<std::string, Known> known;
  for (const auto& [name, judge] : judges_) {
    if (judge.is_lost) continue;
    Known& it = known[name] = {judge.machine};
    it.entry.set_is_slow(judge.standing.is_slow());
    it.able = {.zone = judge.machine.zone(),
               .time_us = lists::time_for_a_version_us(judge.machine) *
                          std::max(judge.standing.trust(), Standing::kTrial),
               .memory_bytes = std::max(1.0, 1.0 * judge.machine.memory_bytes()),
               .is_behind = is_behind(judge) || (judge.is_far && near_zones.size() >= 2),
               .market_us = judge.market_us};
  }
  return known;
}

}  // namespace comove
