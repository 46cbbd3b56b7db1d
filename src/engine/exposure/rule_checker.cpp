#include "exposure/rule_checker.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

#include "events/detector.hpp"
#include "figures/recent_move.hpp"
#include "wire/members.hpp"

namespace comove::risk {
namespace {

constexpr int kMostWatchedGroups = 32;

bool watches(const wire::Rule& rule) {
  const bool is_about_book = rule.when() == wire::Rule::SHARE || rule.when() == wire::Rule::SENSITIVITY;
  return !is_about_book && (!rule.symbols().empty() || !rule.book().empty());
}

/// A large group that rests on one step is a crash, which is just what rules are for.
bool may_be_misprint(const wire::Group& group) {
  return group.rests_on() != 0 && std::cmp_less(wire::size_of(group), events::kCrowdSize);
}

wire::Alert::Kind kind_of(const events::Event& event) {
  if (event.kind == events::Event::Kind::kFormed) return wire::Alert::FORMED;
  return event.kind == events::Event::Kind::kGrew ? wire::Alert::GREW : wire::Alert::BROKE_UP;
}

/// Notes which groups are over the limit at this result. Returns those for which that is news.
std::set<std::uint64_t> note_causes(std::set<std::uint64_t> over, const wire::Result& result,
                                    wire::RuleState& state) {
  auto& causes = *state.mutable_causes();
  const auto has_rearmed = [&](const wire::RuleState::Cause& cause) {
    return cause.ended() != 0 && result.version() - cause.ended() >= kRearmSteps * result.step_s();
  };
  causes.erase(std::remove_if(causes.begin(), causes.end(), has_rearmed), causes.end());
  for (wire::RuleState::Cause& cause : causes) {
    if (over.erase(cause.group()) > 0) {
      cause.clear_ended();
    } else if (cause.ended() == 0) {
      cause.set_ended(result.version());
    }
  }
  for (const std::uint64_t group : over) {
    wire::RuleState::Cause& cause = *state.add_causes();
    cause.set_group(group);
    cause.set_since(result.version());
  }
  return over;
}

}  // namespace

wire::Alert alert_of(const wire::Rule& rule, wire::Alert::Kind kind, Version version) {
  wire::Alert alert;
  alert.set_kind(kind);
  alert.set_owner(rule.owner());
  alert.set_view(rule.view());
  alert.set_book(rule.book());
  alert.set_version(count(version));
  *alert.mutable_to() = rule.to();
  return alert;
}

bool is_window_too_short(const wire::Rule& rule, const wire::Result& result) {
  return rule.when() == wire::Rule::MOVE && result.window() < kPeriodsForAMove * result.horizon();
}

void RuleChecker::move_to(const wire::Result& result, std::span<const events::Event> events,
                          HistoryPtr history) {
  result_ = &result;
  events_ = events;
  history_ = std::move(history);
  groups_.move_to(result, history_);
  former_books_ = std::exchange(books_, {});
}

std::vector<wire::Alert> RuleChecker::check(const wire::Rule& rule,
                                            std::span<const std::uint64_t> watched,
                                            const PositionsPtr& book, wire::RuleState& state) {
  if (result_->closed()) return {};
  const std::vector<bool> groups = concerned(rule, watched, book);
  return rule.when() == wire::Rule::EVENT ? check_events(rule, groups, state)
                                          : check_limit(rule, groups, book, state);
}

std::vector<bool> RuleChecker::concerned(const wire::Rule& rule,
                                         std::span<const std::uint64_t> watched,
                                         const PositionsPtr& book) {
  std::vector<bool> groups(result_->groups_size(), !watches(rule));
  if (!watches(rule)) return groups;
  const auto note = [&](std::uint64_t key) {
    if (const auto rank = groups_.rank_of(key)) groups[*rank] = true;
  };
  std::ranges::for_each(watched, note);
  if (book) std::ranges::for_each(*book, note, &Position::key);
  return groups;
}

std::vector<double> RuleChecker::values(const wire::Rule& rule, const PositionsPtr& book) {
  std::vector<double> values(result_->groups_size());
  const auto fill = [&](const auto& value_of) {
    for (std::size_t rank = 0; rank < values.size(); ++rank) values[rank] = value_of(rank);
  };
  if (rule.when() == wire::Rule::SHARE) {
    const std::vector<Stake> stakes = groups_.stakes(*book);
    fill([&](std::size_t rank) { return stakes[rank].share_of(stakes.back()); });
  } else if (rule.when() == wire::Rule::SENSITIVITY) {
    books_.insert(former_books_.extract(rule.book()));
    const std::span<const double> gains = books_[rule.book()].follow(history_, book);
    fill([&](std::size_t rank) { return groups_.gain_per_sd(rank, gains); });
  } else {
    std::ranges::transform(result_->groups(), values.begin(), &wire::Group::move_sd);
  }
  return values;
}

std::vector<wire::Alert> RuleChecker::check_limit(const wire::Rule& rule,
                                                  const std::vector<bool>& concerned,
                                                  const PositionsPtr& book,
                                                  wire::RuleState& state) {
  const std::vector<double> value = values(rule, book);
  std::vector<int> ranks;
  std::set<std::uint64_t> over;
  for (int rank = 0; rank < result_->groups_size(); ++rank) {
    const wire::Group& group = result_->groups(rank);
    if (concerned[rank] && !may_be_misprint(group) && std::abs(value[rank]) > rule.above()) {
      ranks.push_back(rank);
      over.insert(group.id());
    }
  }
  const std::set<std::uint64_t> news = note_causes(std::move(over), *result_, state);
  std::erase_if(ranks, [&](int rank) { return !news.contains(result_->groups(rank).id()); });
  if (ranks.empty()) return {};

  std::ranges::stable_sort(ranks, std::greater{}, [&](int rank) { return std::abs(value[rank]); });
  const wire::Group& worst = result_->groups(ranks.front());
  const wire::Alert::Kind kind = rule.when() == wire::Rule::SHARE  ? wire::Alert::SHARE
                                 : rule.when() == wire::Rule::SENSITIVITY ? wire::Alert::SENSITIVITY
                                                                   : wire::Alert::MOVE;
  wire::Alert alert = alert_of(rule, kind, to_version(result_->version()));
  alert.set_group(worst.id());
  alert.set_size(wire::size_of(worst));
  for (const auto& name :
       worst.members() | std::views::take(events::GroupOutline::kSampleMembers)) {
    alert.add_sample(name);
  }
  alert.set_value(value[ranks.front()]);
  alert.set_above(rule.above());
  alert.set_market_neutral(result_->market_neutral());
  for (const int rank : std::span(ranks).subspan(1)) {
    alert.add_other_groups(result_->groups(rank).id());
  }
  return {alert};
}

std::vector<wire::Alert> RuleChecker::check_events(const wire::Rule& rule,
                                                   const std::vector<bool>& concerned,
                                                   wire::RuleState& state) const {
  auto& remembered = *state.mutable_watched();
  std::set<std::uint64_t> listed;
  for (int rank = 0; rank < result_->groups_size() && watches(rule); ++rank) {
    const wire::Group& group = result_->groups(rank);
    if (!concerned[rank]) continue;
    listed.insert(group.id());
    if (!group.has_trend() || std::ranges::count(remembered, group.id()) > 0) continue;
    if (remembered.size() == kMostWatchedGroups) remembered.erase(remembered.begin());
    remembered.Add(group.id());
  }
  std::vector<wire::Alert> alerts;
  for (const events::Event& event : events_) {
    const wire::Alert::Kind kind = kind_of(event);
    const bool is_watched = kind == wire::Alert::BROKE_UP
                                ? std::ranges::count(remembered, event.group.id) > 0
                                : listed.contains(event.group.id);
    if (std::ranges::count(rule.events(), kind) == 0 || (watches(rule) && !is_watched)) continue;
    wire::Alert& alert = alerts.emplace_back(alert_of(rule, kind, event.version));
    alert.set_group(event.group.id);
    alert.set_size(event.group.size);
    if (const auto& members = event.group.members) {
      alert.mutable_sample()->Add(members->sample.begin(), members->sample.end());
    }
  }
  return alerts;
}

}  // namespace comove::risk
