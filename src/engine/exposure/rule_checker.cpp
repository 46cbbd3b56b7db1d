#include "exposure/rule_checker.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "events/detector.hpp"
#include "figures/recent_move.hpp"
#include "view/digest.hpp"
#include "wire/members.hpp"

namespace comove::risk {
namespace {

/// A book's series outlasts so many steps at which it is not checked. A checker that is behind
/// skips some, and would never catch up if it then had to work through each book's window again.
constexpr int kUnusedSteps = 64;

/// A state remembers this many, or twice as many as are listed.
constexpr int kLeastWatchedGroups = 32;
/// An alert on a loss names so many instruments.
constexpr std::size_t kMostBlamed = 10;
/// Less than this is rounding.
constexpr double kLeastMoney = 0.005;

bool watches(const wire::Rule& rule) {
  return !is_about_book(rule) && (!rule.symbols().empty() || !rule.book().empty());
}

/// A large group that rests on one step is a crash, which is just what rules are for.
bool may_be_misprint(const wire::Group& group) {
  return group.rests_on() != 0 && std::cmp_less(wire::size_of(group), events::kCrowdSize);
}

wire::Alert::Kind kind_of(const events::Event& event) {
  if (event.kind == events::Event::Kind::kFormed) return wire::Alert::FORMED;
  return event.kind == events::Event::Kind::kGrew ? wire::Alert::GREW : wire::Alert::BROKE_UP;
}

std::string joined(const wire::Group& group, std::size_t most) {
  std::string names;
  for (const std::string_view name : wire::members_of(group)) {
    if (most-- == 0) break;
    names.append(name).push_back('\n');
  }
  return names;
}

RecentGains::Need need_of(const wire::Rule& rule, Version version, std::chrono::seconds step,
                          Version counts_after) {
  return {std::clamp(counts_after, version - rule.steps() * step, version), rule.in_deviations()};
}

Verdict verdict_on(const News& news, Verdict::Alerts alerts) {
  return news.is_cut ? Verdict::not_checked(reasons::kTooManyBreaches, std::move(alerts))
                     : Verdict::checked(std::move(alerts));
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

bool is_about_book(const wire::Rule& rule) {
  return rule.when() == wire::Rule::SHARE || needs_history(rule);
}

bool needs_history(const wire::Rule& rule) {
  return rule.when() == wire::Rule::SENSITIVITY || rule.when() == wire::Rule::PNL;
}

std::optional<Reason> misfit_of(const wire::Rule& rule, const wire::Result& result,
                                const ReturnHistory* history) {
  const bool is_too_short = rule.when() == wire::Rule::PNL
                                ? history != nullptr && rule.steps() > history->moves_reach()
                                : rule.when() == wire::Rule::MOVE &&
                                      result.window() < kPeriodsForAMove * result.horizon();
  return is_too_short ? std::optional{reasons::kWindowTooShort} : std::nullopt;
}

void RuleChecker::move_to(const wire::Result& result, std::span<const events::Event> events,
                          HistoryPtr history, GroupRisks::Factors factors) {
  const Version last = std::exchange(version_, to_version(result.version()));
  absl::erase_if(gains_, [&](const auto& each) { return each.second.at() < last; });
  result_ = &result;
  events_ = events;
  history_ = std::move(history);
  groups_.move_to(result, history_, std::move(factors));
  names_.assign(result.groups_size(), {});
  members_.assign(result.groups_size(), {});
  held_groups_.clear();
  listings_.clear();
  const Version oldest = version_ - kUnusedSteps * std::chrono::seconds{result.step_s()};
  absl::erase_if(books_, [&](const auto& each) { return each.second.version() < oldest; });
}

bool RuleChecker::needs_start(const wire::Rule& rule) const {
  return rule.when() == wire::Rule::SENSITIVITY && !rule.book().empty() &&
         !books_.contains(rule.book());
}

void RuleChecker::start(const std::map<std::string, PositionsPtr>& books) {
  std::vector<std::pair<GainSeries*, PositionsPtr>> all;
  all.reserve(books.size());
  for (const auto& [id, positions] : books) all.emplace_back(&books_[id], positions);
  GainSeries::start_together(history_, all);
}

std::optional<Version> RuleChecker::past_needed(const wire::Rule& rule,
                                                const ReturnHistory& history,
                                                std::chrono::seconds step,
                                                Version counts_after) const {
  if (rule.when() != wire::Rule::PNL) return std::nullopt;
  const RecentGains::Need need = need_of(rule, history.version(), step, counts_after);
  const auto known = gains_.find(rule.book());
  return known != gains_.end() ? known->second.past_needed(history, need) : need.after;
}

bool RuleChecker::has_too_few_steps(const wire::Rule& rule) const {
  const Version after = version_ - rule.steps() * std::chrono::seconds{result_->step_s()};
  const auto before = history_->scales().first(history_->places_until(after));
  return std::cmp_less(std::ranges::count_if(before, std::identity{}), kLeastSteps);
}

std::optional<Reason> RuleChecker::obstacle_to(const wire::Rule& rule) const {
  // Money is lost in a closed market too, as by the first prices of a morning.
  if (rule.when() != wire::Rule::PNL) {
    if (result_->residual() && result_->factors_from() == 0) return reasons::kNoFactors;
    // A trade can change a figure of a book, although the groups stand still.
    if (result_->closed() && !is_about_book(rule)) return reasons::kMarketClosed;
  } else if (rule.in_deviations()) {
    if (history_->is_closed()) return reasons::kMarketClosed;
    const std::chrono::seconds step{result_->step_s()};
    if (history_->past() && history_->moves_after(version_ - step).back()->days > 0) return {};
    if (has_too_few_steps(rule)) return reasons::kTooFewSteps;
  }
  return std::nullopt;
}

Verdict RuleChecker::check(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                           const CheckedBook& book, wire::RuleState& state) {
  if (rule.when() == wire::Rule::PNL && book.positions) return check_gain(rule, book, state);
  if (const std::optional<Reason> reason = obstacle_to(rule)) return Verdict::not_checked(*reason);
  if (is_about_book(rule) && !book.positions) return Verdict::checked({});
  if (rule.when() == wire::Rule::EVENT) return check_events(rule, watched, book.positions, state);
  const std::vector<bool> groups = concerned(rule, watched, book.positions);
  if (rule.when() == wire::Rule::CROWD) return check_crowds(rule, groups, state);
  return check_limit(rule, groups, book.positions, state);
}

std::vector<bool> RuleChecker::concerned(const wire::Rule& rule,
                                         std::span<const std::uint64_t> watched,
                                         const PositionsPtr& book) {
  std::vector<bool> groups(result_->groups_size(), !watches(rule));
  if (!watches(rule)) return groups;
  const auto note = [&](std::uint64_t key) {
    if (const auto rank = groups_.rank_of(key)) groups[*rank] = true;
  };
  if (book) {
    const auto [held, is_new] = held_groups_.try_emplace(rule.book());
    if (is_new) {
      std::ranges::for_each(*book, note, &Position::key);
      held->second = groups;
    }
    groups = held->second;
  }
  std::ranges::for_each(watched, note);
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
    const std::span<const double> gains = books_[rule.book()].follow(history_, book);
    fill([&](std::size_t rank) { return groups_.gain_per_sd(rank, gains); });
  } else {
    std::ranges::transform(result_->groups(), values.begin(), &wire::Group::move_sd);
  }
  return values;
}

Breach RuleChecker::breach_by(int rank) {
  const wire::Group& group = result_->groups(rank);
  std::vector<std::uint32_t>& members = members_[rank];
  if (members.empty()) {
    for (const std::string_view name : wire::members_of(group)) {
      members.push_back(static_cast<std::uint32_t>(symbol_key(name)));
    }
    std::ranges::sort(members);
  }
  return {group.id(), members, members};
}

std::uint32_t RuleChecker::largest_position(int rank, const Positions& book) {
  const auto size = [&](const Position& position) {
    return groups_.rank_of(position.key) == rank ? std::abs(position.value) : 0;
  };
  return static_cast<std::uint32_t>(std::ranges::max(book, {}, size).key);
}

wire::Alert RuleChecker::alert_on(const wire::Rule& rule, wire::Alert::Kind kind, int rank) {
  const wire::Group& group = result_->groups(rank);
  wire::Alert alert = alert_of(rule, kind, version_);
  alert.set_group(group.id());
  alert.set_size(wire::size_of(group));
  for (const auto& name :
       group.members() | std::views::take(events::GroupOutline::kSampleMembers)) {
    alert.add_sample(name);
  }
  if (names_[rank].empty()) names_[rank] = joined(group, most_members_);
  alert.set_members(names_[rank]);
  alert.set_market_neutral(result_->market_neutral());
  return alert;
}

RuleChecker::Alerts RuleChecker::end_causes(const wire::Rule& rule, wire::RuleState& state) const {
  Alerts alerts;
  for (const Ending& ending : rearm(state, result_->version(), result_->step_s())) {
    wire::Alert& end =
        alerts.emplace_back(alert_of(rule, wire::Alert::ENDED, to_version(ending.ended)));
    end.set_since(ending.since);
    end.set_group(ending.group);
  }
  return alerts;
}

Verdict RuleChecker::check_limit(const wire::Rule& rule, const std::vector<bool>& concerned,
                                 const PositionsPtr& book, wire::RuleState& state) {
  const std::vector<double> value = values(rule, book);
  std::vector<int> ranks;
  for (int rank = 0; rank < result_->groups_size(); ++rank) {
    if (concerned[rank] && !may_be_misprint(result_->groups(rank)) &&
        std::abs(value[rank]) > rule.above()) {
      ranks.push_back(rank);
    }
  }
  std::ranges::stable_sort(ranks, std::greater{}, [&](int rank) { return std::abs(value[rank]); });
  std::vector<Breach> breaches;
  std::vector<std::uint32_t> largest(ranks.size());
  for (std::size_t at = 0; at < ranks.size(); ++at) {
    Breach& breach = breaches.emplace_back(breach_by(ranks[at]));
    // A share goes where its position does, and every position counts in a sensitivity.
    if (rule.when() == wire::Rule::SENSITIVITY) breach.names = {};
    if (rule.when() != wire::Rule::SHARE) continue;
    largest[at] = largest_position(ranks[at], *book);
    breach.names = {&largest[at], 1};
  }
  Alerts alerts = end_causes(rule, state);
  const News news = note_breaches(state, breaches, result_->version(), state_bytes_);
  if (news.places.empty()) return verdict_on(news, std::move(alerts));

  const int worst = ranks[news.places.front()];
  const wire::Alert::Kind kind = rule.when() == wire::Rule::SHARE  ? wire::Alert::SHARE
                                 : rule.when() == wire::Rule::MOVE ? wire::Alert::MOVE
                                                                   : wire::Alert::SENSITIVITY;
  wire::Alert& alert = alerts.emplace_back(alert_on(rule, kind, worst));
  alert.set_value(value[worst]);
  alert.set_above(rule.above());
  alert.set_lasting(true);
  if (kind == wire::Alert::MOVE) alert.set_usual_days(result_->move_days());
  if (kind == wire::Alert::SENSITIVITY) alert.set_usual_days(groups_.deviation(worst).usual_days);
  for (const std::size_t at : std::span(news.places).subspan(1))
    alert.add_other_groups(breaches[at].group);
  return verdict_on(news, std::move(alerts));
}

Verdict RuleChecker::check_crowds(const wire::Rule& rule, const std::vector<bool>& concerned,
                                  wire::RuleState& state) {
  std::vector<int> ranks;
  std::vector<Breach> breaches;
  for (int rank = 0; rank < result_->groups_size(); ++rank) {
    const wire::Group& group = result_->groups(rank);
    if (concerned[rank] && !events::is_doubtful(group) &&
        std::cmp_greater_equal(wire::size_of(group), rule.size())) {
      ranks.push_back(rank);
      breaches.push_back(breach_by(rank));
    }
  }
  rearm(state, result_->version(), result_->step_s());
  Alerts alerts;
  const News news = note_breaches(state, breaches, result_->version(), state_bytes_);
  for (const std::size_t at : news.places) {
    alerts.emplace_back(alert_on(rule, wire::Alert::CROWD, ranks[at])).set_above(rule.size());
  }
  return verdict_on(news, std::move(alerts));
}

Verdict RuleChecker::check_gain(const wire::Rule& rule, const CheckedBook& book,
                                wire::RuleState& state) {
  const std::chrono::seconds step{result_->step_s()};
  const RecentGains::Need need = need_of(rule, version_, step, book.counts_after);
  // None of its steps counts yet, so it has lost nothing.
  if (need.after == version_) return Verdict::checked({});
  RecentGains& gains = gains_[rule.book()];
  gains.follow(history_, need, book.positions, book.past);

  // No version of a night may have been checked, and yet the loss has left the rule's steps in it.
  const Version left = history_->moves_after(need.after).back()->last_change + rule.steps() * step;
  for (wire::RuleState::Cause& cause : *state.mutable_causes()) {
    if (cause.ended() == 0 && left + kRearmSteps * step <= version_) cause.set_ended(count(left));
  }
  std::optional<Reason> obstacle = obstacle_to(rule);
  std::optional<RecentGains::Measured> found = RecentGains::Measured{gains.gain(need.after), 1};
  if (rule.in_deviations()) {
    // In trading time a closed version has a measure while some of the rule's steps were open.
    const bool may_measure = !obstacle || obstacle == reasons::kMarketClosed;
    found = may_measure ? gains.measure(need.after) : std::nullopt;
    if (found) obstacle.reset();
  }
  // A book that has lost nothing passes, whatever its deviation. But one that has told of this
  // waits for the steps that a morning brings, and does not tell again with each loss.
  if (!found && !obstacle &&
      (-gains.gain_in_hours(need.after) > kLeastMoney ||
       (state.reason() == reasons::kNoDeviation.text && has_too_few_steps(rule)))) {
    obstacle = reasons::kNoDeviation;
  }
  Alerts alerts = end_causes(rule, state);
  // No loss of a closed market counts in deviations, so that ends a breach.
  if (obstacle && obstacle != reasons::kMarketClosed) {
    return Verdict::not_checked(*obstacle, std::move(alerts));
  }
  const bool is_over =
      found && -found->gain > std::max(rule.above() * found->deviation, kLeastMoney);
  const Breach breach;
  const News news = note_breaches(state, {&breach, is_over ? 1U : 0U}, count(version_), SIZE_MAX);
  if (obstacle) return Verdict::not_checked(*obstacle, std::move(alerts));
  if (news.places.empty()) return Verdict::checked(std::move(alerts));

  wire::Alert& alert = alerts.emplace_back(alert_of(rule, wire::Alert::PNL, version_));
  alert.set_value(found->gain);
  alert.set_above(rule.above());
  alert.set_steps(rule.steps());
  alert.set_lasting(true);
  if (rule.in_deviations()) {
    alert.set_deviations(found->gain / found->deviation);
    alert.set_usual_days(found->usual_days);
  }
  blame(gains.names(need.after, !rule.in_deviations()), alert);
  return Verdict::checked(std::move(alerts));
}

void RuleChecker::blame(std::vector<RecentGains::Name> names, wire::Alert& alert) {
  std::ranges::sort(names, {}, [](const auto& name) { return std::tie(name.gain, name.symbol); });
  std::vector<double> by_rank(result_->groups_size());
  for (const auto& [key, symbol, gain] : names) {
    if (const auto rank = groups_.rank_of(key)) by_rank[*rank] += gain;
    if (gain > -kLeastMoney || std::cmp_equal(alert.member_gains_size(), kMostBlamed)) continue;
    alert.mutable_members()->append(symbol).push_back('\n');
    alert.add_member_gains(gain);
    if (alert.sample_size() < events::GroupOutline::kSampleMembers)
      alert.add_sample(std::string{symbol});
  }
  const auto worst = std::ranges::min_element(by_rank);
  if (worst == by_rank.end() || *worst > -kLeastMoney) return;
  const wire::Group& group = result_->groups(static_cast<int>(worst - by_rank.begin()));
  alert.set_group(group.id());
  alert.set_size(wire::size_of(group));
  alert.set_group_gain(*worst);
}

const RuleChecker::Listing* RuleChecker::listing_of(std::size_t event) {
  const auto [place, is_new] = listings_.try_emplace(event);
  std::optional<Listing>& listing = place->second;
  if (!is_new) return listing ? &*listing : nullptr;
  const wire::Group* group = nullptr;
  if (events_[event].listed_at == version_) {
    const auto own =
        std::ranges::find(result_->groups(), events_[event].group.id, &wire::Group::id);
    if (own != result_->groups().end()) group = &*own;
  } else if (find_group_) {
    group = find_group_(events_[event]);
  }
  if (group == nullptr) return nullptr;
  listing = {joined(*group, most_members_)};
  for (const std::string_view name : wire::members_of(*group)) {
    listing->keys.push_back(symbol_key(name));
  }
  std::ranges::sort(listing->keys);
  return &*listing;
}

Verdict RuleChecker::check_events(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                                  const PositionsPtr& book, wire::RuleState& state) {
  const std::vector<bool> groups = concerned(rule, watched, book);
  // A group may have lost the watched name before the listing that its break-up tells of.
  auto& remembered = *state.mutable_watched();
  const int most = std::max(kLeastWatchedGroups, 2 * result_->groups_size());
  std::set<std::uint64_t> listed;
  for (int rank = 0; rank < result_->groups_size() && watches(rule); ++rank) {
    const wire::Group& group = result_->groups(rank);
    if (!groups[rank]) continue;
    listed.insert(group.id());
    if (!group.has_trend() || std::ranges::count(remembered, group.id()) > 0) continue;
    if (remembered.size() >= most) remembered.erase(remembered.begin());
    remembered.Add(group.id());
  }
  const auto has_watched = [&](const Listing& listing) {
    const auto has = [&](std::uint64_t key) {
      return std::ranges::binary_search(listing.keys, key);
    };
    return std::ranges::any_of(watched, has) ||
           (book && std::ranges::any_of(*book, has, &Position::key));
  };
  Alerts alerts;
  bool is_sure = true;
  for (std::size_t at = 0; at < events_.size(); ++at) {
    const events::Event& event = events_[at];
    const wire::Alert::Kind kind = kind_of(event);
    if (std::ranges::count(rule.events(), kind) == 0) continue;
    const Listing* listing = listing_of(at);
    if (watches(rule) && kind != wire::Alert::BROKE_UP && !listed.contains(event.group.id))
      continue;
    if (watches(rule) && kind == wire::Alert::BROKE_UP &&
        std::ranges::count(remembered, event.group.id) == 0) {
      is_sure &= listing != nullptr;
      if (listing == nullptr || !has_watched(*listing)) continue;
    }
    wire::Alert& alert = alerts.emplace_back(alert_of(rule, kind, event.version));
    alert.set_group(event.group.id);
    alert.set_size(event.group.size);
    if (const auto& members = event.group.members) {
      alert.mutable_sample()->Add(members->sample.begin(), members->sample.end());
    }
    if (listing != nullptr) alert.set_members(listing->names);
  }
  return is_sure ? Verdict::checked(std::move(alerts))
                 : Verdict::not_checked(reasons::kSkipped, std::move(alerts));
}

}  // namespace comove::risk
