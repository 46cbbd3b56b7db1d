#include "events/detector.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>

#include "events/sample.hpp"
#include "events/trend.hpp"

namespace comove::events {
namespace {

/// What a group can be at one result. One that is rising is firm too.
enum class State { kAbsent, kFirm, kRising };

/// One group, followed back in time from a result. Age 0 is that result, 1 the one before it.
class Trail {
 public:
  Trail(std::span<const OutlinePtr> past, const GroupOutline& group) : past_(past), group_(group) {}

  /// Null where it is not listed.
  const GroupOutline* listing(std::size_t age) const {
    const auto& groups = at(age).groups;
    auto found = std::ranges::find(groups, group_.id, &GroupOutline::id);
    if (found == groups.end()) {
      found = std::ranges::find_if(
          groups, [this](const GroupOutline& other) { return is_same_group(group_, other); });
    }
    return found == groups.end() ? nullptr : &*found;
  }

  /// 0 where it is not listed, or in doubt.
  std::uint32_t size(std::size_t age) const {
    const GroupOutline* group = listing(age);
    return group != nullptr && !group->doubtful ? group->size : 0;
  }

  /// The age at which it was largest, in the spell that ended at `from_age` and the one before.
  std::size_t peak(std::size_t from_age) const {
    const auto ages =
        std::views::iota(from_age, std::min(from_age + 2 * kHoldResults, past_.size()));
    return std::ranges::max(ages, {}, [this](std::size_t age) { return size(age); });
  }

  const Outline& at(std::size_t age) const { return *past_[past_.size() - 1 - age]; }

  /// If the group has just completed a spell in state `now`, and its last of the two was in state
  /// `before`, the age at which that one ended.
  std::optional<std::size_t> turned(State before, State now) const {
    if (!is(0, now) || is(kHoldResults, now) || !holds(0, now)) {
      return {};
    }
    for (std::size_t age = kHoldResults; age + kHoldResults <= past_.size(); ++age) {
      if (holds(age, now)) {
        return {};
      }
      if (holds(age, before)) {
        return age;
      }
    }
    return {};
  }

  /// Its size before, if it has just grown and had not lately done so.
  std::optional<std::uint32_t> grew() const {
    const std::optional<std::uint32_t> before = grown_from(0);
    for (std::size_t age = 1; before && age <= kGrowthSpan; ++age) {
      if (grown_from(age)) {
        return {};
      }
    }
    return before;
  }

 private:
  /// Growth compares the last spell with the older half of this many results.
  static constexpr std::size_t kGrowthSpan = 4 * kHoldResults;

  bool is(std::size_t age, State state) const {
    const GroupOutline* group = listing(age);
    if (state == State::kAbsent) return group == nullptr;
    if (group == nullptr || !group->firm) return false;
    return state == State::kFirm || !at(age).trend_window ||
           !group->members->trend.earlier().empty();
  }

  bool holds(std::size_t from_age, State wanted) const {
    for (std::size_t age = from_age; age < from_age + kHoldResults; ++age) {
      if (!is(age, wanted)) {
        return false;
      }
    }
    return true;
  }

  /// Its largest earlier size, if the spell ending at `from_age` is throughout a quarter larger.
  std::optional<std::uint32_t> grown_from(std::size_t from_age) const {
    if (from_age + kGrowthSpan > past_.size()) {
      return {};
    }
    const auto has_outgrown = [](std::uint32_t now, std::uint32_t before) {
      return before != 0 && now >= before + std::max(3U, before / 4);
    };
    // Nearly every group fails on the first comparison, so the spell is looked at last.
    const std::uint32_t newest = size(from_age);
    std::uint32_t largest = 0;
    for (std::size_t age = kGrowthSpan / 2; age < kGrowthSpan; ++age) {
      const std::uint32_t members = size(from_age + age);
      if (!has_outgrown(newest, members)) {
        return {};
      }
      largest = std::max(largest, members);
    }
    for (std::size_t age = 1; age < kHoldResults; ++age) {
      if (!has_outgrown(size(from_age + age), largest)) {
        return {};
      }
    }
    return largest;
  }

  std::span<const OutlinePtr> past_;
  const GroupOutline& group_;
};

/// The event for the largest listing of `whole` whose members' correlation is known to have fallen.
std::optional<Event> proven_break_up(std::span<const OutlinePtr> past, const GroupOutline& whole) {
  const Outline& now = *past.back();
  std::optional<Event> event;
  for (const wire::WatchedGroup& fallen : now.fallen) {
    const auto then = std::ranges::find(past, to_version(fallen.listed_at()), &Outline::version);
    if (then == past.end()) continue;
    const auto named = std::ranges::find_if((*then)->groups, [&](const GroupOutline& group) {
      return is_same_sample(group.members->trend, fallen.trend()) && is_same_group(group, whole);
    });
    if (named == (*then)->groups.end() || (event && event->size_before >= named->size)) continue;
    event = Event{Event::Kind::kBrokeUp, now.version, (*then)->version, *named, named->size, 0};
  }
  return event;
}

/// A dissolving group leaves the list in pieces. If `piece` is the last of them, and has just been
/// gone for a spell, this is the whole group's event.
std::optional<Event> departure(std::span<const OutlinePtr> past, const GroupOutline& piece) {
  const Trail trail{past, piece};
  const std::optional<std::size_t> last_firm = trail.turned(State::kFirm, State::kAbsent);
  if (!last_firm) {
    return {};
  }
  const std::size_t peak = trail.peak(*last_firm);
  const GroupOutline& whole = *trail.listing(peak);
  if (!Trail{past, whole}.turned(State::kFirm, State::kAbsent)) {
    return {};
  }
  return Event{
      Event::Kind::kBrokeUp, past.back()->version, trail.at(peak).version, whole, whole.size, 0};
}

bool has_fallen_at(const Outline& outline, const wire::Trend& sample) {
  return std::ranges::any_of(outline.fallen, [&](const wire::WatchedGroup& fallen) {
    return is_same_sample(fallen.trend(), sample);
  });
}

/// The break-up of a group whose departure was `delay` results ago. One that larger groups have
/// pushed off the list holds together for now, and breaks up when it is first seen to have fallen.
std::optional<Event> break_up(std::span<const OutlinePtr> past, const GroupOutline& piece,
                              std::size_t delay) {
  std::optional<Event> left = departure(past.first(past.size() - delay), piece);
  if (!left || !past.back()->trend_window) return left;
  std::optional<Event> event = proven_break_up(past, left->group);
  const Trail trail{past, left->group};
  for (std::size_t age = 0; event && age < delay; ++age) {
    if (trail.listing(age) != nullptr ||
        has_fallen_at(trail.at(age + 1), event->group.members->trend))
      return {};
  }
  return event;
}

void add_departures(std::span<const OutlinePtr> past, std::vector<Event>& events) {
  // Release 0.4.0, whose samples have no keys, raised none later than the departure.
  const bool has_news =
      std::ranges::any_of(past.back()->fallen, [&](const wire::WatchedGroup& group) {
        return !group.trend().keys().empty() &&
               !has_fallen_at(*past[past.size() - 2], group.trend());
      });
  const std::size_t delays = has_news ? past.size() - kHoldResults : 1;
  for (std::size_t delay = 0; delay < delays; ++delay) {
    for (const GroupOutline& group : past[past.size() - 1 - kHoldResults - delay]->groups) {
      const std::optional<Event> event = break_up(past, group, delay);
      const auto is_repeat = [&](const Event& other) {
        return other.kind == event->kind && other.version == event->version &&
               is_same_group(other.group, event->group);
      };
      if (event && std::ranges::none_of(events, is_repeat)) events.push_back(*event);
    }
  }
}

/// The break-ups of groups that may have left the list before the results that are looked back on.
void add_late_break_ups(const Outline& now, std::vector<Event>& events) {
  for (const wire::WatchedGroup& fallen : now.fallen) {
    const wire::GroupLabel& label = fallen.label();
    const auto is_repeat = [&](const Event& other) {
      return other.kind == Event::Kind::kBrokeUp && other.version == now.version &&
             is_same_sample(other.group.members->trend, fallen.trend());
    };
    if (!is_long_unlisted(fallen) || label.id() == 0 || std::ranges::any_of(events, is_repeat)) {
      continue;
    }
    const GroupOutline::Members members{
        .sample = {label.first_members().begin(), label.first_members().end()},
        .trend = fallen.trend()};
    const GroupOutline group{.id = label.id(),
                             .size = label.size(),
                             .members = std::make_shared<const GroupOutline::Members>(members)};
    events.push_back(
        {Event::Kind::kBrokeUp, now.version, to_version(label.listed_at()), group, group.size, 0});
  }
}

/// The event's group as it was listed, or else as the event labels it.
const GroupOutline& listing_of(std::span<const OutlinePtr> past, const Event& event) {
  const auto then = std::ranges::find(past, event.listed_at, &Outline::version);
  if (then == past.end()) return event.group;
  const auto group = std::ranges::find((*then)->groups, event.group.id, &GroupOutline::id);
  return group == (*then)->groups.end() ? event.group : *group;
}

/// A result states the break-ups of the groups that it has watched since they were firm. The lists
/// show the others, and all those of earlier releases, unless chance lists a few of their members.
void add_break_ups(std::span<const OutlinePtr> past, std::vector<Event>& events) {
  std::vector<Event> found = past.back()->stated;
  for (Event& event : found) event.group = listing_of(past, event);
  std::ranges::stable_sort(found, std::greater{}, &Event::size_before);
  add_departures(past, found);
  add_late_break_ups(*past.back(), found);
  for (auto event = found.begin(); event != found.end(); ++event) {
    const auto is_same = [&](const Event& other) {
      return other.version > event->listed_at &&
             is_same_group(listing_of(past, other), event->group);
    };
    const auto has_stated_it = [&](const OutlinePtr& earlier) {
      return std::ranges::any_of(earlier->stated, is_same);
    };
    const auto stated_end = std::min(event, found.begin() + std::ssize(past.back()->stated));
    if (std::none_of(found.begin(), stated_end, is_same) &&
        std::ranges::none_of(past.first(past.size() - 1), has_stated_it)) {
      events.push_back(*event);
    }
  }
}

bool are_kin(const GroupOutline& a, const GroupOutline& b) {
  const std::vector<std::uint32_t>& sketch = a.members->sketch;
  return a.id == b.id || std::ranges::find_first_of(sketch, b.members->sketch) != sketch.end();
}

/// Whether a group with one of its members has lately formed. The search cuts a cluster that is
/// drawing together in one way and then in another, and only the first is news.
bool has_kin_formed(std::span<const OutlinePtr> past, const GroupOutline& group) {
  constexpr std::size_t kMemory = 4 * kHoldResults;
  for (std::size_t age = 1; age <= kMemory && age + kHoldResults < past.size(); ++age) {
    const auto earlier = past.first(past.size() - age);
    for (const GroupOutline& other : earlier.back()->groups) {
      if (other.members->trend.rising() && are_kin(group, other) &&
          Trail{earlier, other}.turned(State::kAbsent, State::kRising)) {
        return true;
      }
    }
  }
  return false;
}

/// The size of the largest crowd in the last kCrowdMemory results that shares a member with
/// `group`. A crowd first shows as several cliques that trade members, and they are not each news.
std::uint32_t largest_kin(std::span<const OutlinePtr> earlier, const GroupOutline& group) {
  constexpr std::size_t kCrowdMemory = 30;
  std::uint32_t largest = 0;
  for (const OutlinePtr& outline : earlier.last(std::min(earlier.size(), kCrowdMemory))) {
    for (const GroupOutline& other : outline->groups) {
      if (other.size < std::max(kCrowdSize, largest)) break;
      if (other.doubtful) continue;
      if (are_kin(group, other)) largest = other.size;
    }
  }
  return largest;
}

/// In an emerging view a group is news at once, and it leaves the list when its links are no longer
/// new, which is no break-up. So it has formed when it reaches kCrowdSize, and has grown each time
/// it doubles that.
void add_crowd_events(std::span<const OutlinePtr> past, std::vector<Event>& events) {
  const auto rung = [](std::uint32_t size) { return std::bit_width(size / kCrowdSize); };
  const Outline& now = *past.back();
  for (const GroupOutline& group : now.groups) {
    if (group.size < kCrowdSize || group.doubtful) continue;
    const std::uint32_t before = largest_kin(past.first(past.size() - 1), group);
    if (rung(group.size) <= rung(before)) continue;
    const auto kind = before == 0 ? Event::Kind::kFormed : Event::Kind::kGrew;
    events.push_back({kind, now.version, now.version, group, before, group.size});
  }
}

/// Appends the events of the last result in `past`.
void add_events(std::span<const OutlinePtr> past, std::vector<Event>& events) {
  const Outline& now = *past.back();
  if (now.emerging) return add_crowd_events(past, events);
  for (const GroupOutline& group : now.groups) {
    if (group.doubtful) continue;
    const Trail trail{past, group};
    const auto is_tighter_than_at = [&](std::size_t age) {
      return !now.trend_window || has_risen(group.members->trend, age, *now.trend_window);
    };
    if (const auto absent = trail.turned(State::kAbsent, State::kRising)) {
      if (!is_tighter_than_at(*absent) || has_kin_formed(past, group)) continue;
      events.push_back({Event::Kind::kFormed, now.version, now.version, group, 0, group.size});
    } else if (const auto before = trail.grew(); before && is_tighter_than_at(2 * kHoldResults)) {
      events.push_back({Event::Kind::kGrew, now.version, now.version, group, *before, group.size});
    }
  }
  add_break_ups(past, events);
}

}  // namespace

std::vector<Event> find_events(std::span<const OutlinePtr> outlines, Version from,
                               std::chrono::seconds step) {
  std::vector<Event> events;
  std::size_t first = 0;
  for (std::size_t last = 0; last < outlines.size(); ++last) {
    const Outline& now = *outlines[last];
    if (!now.absences.empty()) {
      first = last;  // A view that is added again may have nothing but its name in common.
    }
    if (now.night) continue;
    if (now.warming_up || now.no_quotes) {
      first = last + 1;
    } else if (now.events) {
      if (now.version >= from) events.insert(events.end(), now.events->begin(), now.events->end());
      first = last + 1;  // It has no members to compare with.
    } else if (now.version >= from) {
      const auto known = outlines.subspan(first, last + 1 - first);
      std::vector past(
          std::ranges::lower_bound(known, recalled_from(known, step), {}, &Outline::version),
          known.end());
      std::erase_if(past, [](const OutlinePtr& outline) { return outline->night; });
      if (past.size() > (now.emerging ? 1 : kHoldResults)) add_events(past, events);
    }
  }
  return events;
}

}  // namespace comove::events
