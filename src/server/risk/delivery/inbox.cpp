#include "risk/delivery/inbox.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
#include <string_view>
#include <tuple>
#include <utility>

#include "risk/checking/outages.hpp"

namespace comove::risk {
namespace {

/// Finds the alerts that a record ends.
class Ends {
 public:
  void note(const wire::Alert& alert, std::size_t place) {
    const bool is_notice = alert.kind() == wire::Alert::INTERRUPTED;
    unended_[{alert.rule(), alert.book(), is_notice ? kNotices : alert.version()}].push_back(place);
  }

  void end(const wire::Alert& record, std::vector<Inbox::Item>& items) {
    const bool is_of_notices = record.kind() == wire::Alert::RESUMED || record.rule().empty();
    const auto found =
        unended_.find(Key{record.rule(), record.book(), is_of_notices ? kNotices : record.since()});
    if (found == unended_.end()) return;
    // One version may have raised an alert for each of several groups.
    const auto is_of_group = [&](std::size_t at) {
      return items[at].alert->group() == record.group();
    };
    const bool names_one = std::ranges::any_of(found->second, is_of_group);
    for (const std::size_t place : found->second) {
      Inbox::Item& item = items[place];
      if (item.ended == 0 && (!names_one || is_of_group(place))) item.ended = record.version();
    }
    if (is_of_notices) unended_.erase(found);
  }

 private:
  /// A rule, a book, and the version at which the breach began.
  using Key = std::tuple<std::string_view, std::string_view, std::int64_t>;
  /// In place of that version: an interruption may be told several times, and ends once.
  static constexpr std::int64_t kNotices = -1;

  absl::flat_hash_map<Key, absl::InlinedVector<std::size_t, 1>> unended_;
};

class Bursts {
 public:
  std::uint64_t place(const wire::Alert& alert) {
    const Version version = to_version(alert.version());
    Open& open = open_[{alert.kind(), alert.view()}];
    if (open.id == 0 || std::chrono::abs(version - open.last) > Inbox::kBurstPause ||
        version - open.first > Inbox::kLongestBurst) {
      open = {alert.id(), version};
    }
    open.last = version;
    return open.id;
  }

 private:
  struct Open {
    std::uint64_t id = 0;
    Version first;
    Version last;
  };

  absl::flat_hash_map<std::pair<int, std::string_view>, Open> open_;
};

std::vector<Inbox::Item> gather(const AlertLog::Alerts& own) {
  Ends ends;
  Bursts bursts;
  std::vector<Inbox::Item> items;
  items.reserve(own.size());
  for (std::size_t place = 0; place < own.size(); ++place) {
    const wire::Alert& alert = *own[place];
    if (is_an_end(alert)) {
      ends.end(alert, items);
      continue;
    }
    if (has_an_end(alert)) ends.note(alert, items.size());
    items.push_back({&alert, place, alert.id(), alert.version(), bursts.place(alert)});
  }
  return items;
}

}  // namespace

std::vector<Inbox::Item> Inbox::Memo::items_of(const AlertLog::Alerts& own) {
  constexpr std::size_t kFewestAlerts = 4096;
  constexpr std::size_t kMostInboxes = 16;
  if (own.size() < kFewestAlerts) return gather(own);
  if (known_.size() >= kMostInboxes && !known_.contains(own.front()->id())) known_.clear();
  Known& known = known_[own.front()->id()];
  if (const std::pair now{own.back()->id(), own.size()}; known.last_and_count != now) {
    known = {now, gather(own)};
  }
  // The alerts may have moved since.
  for (Item& item : known.items) item.alert = own[item.place];
  return known.items;
}

Inbox::Inbox(const AlertLog::Alerts& own, Memo& memo, const wire::InboxMarks& marks,
             const Catalog& catalog, UnixNanos now)
    : catalog_(catalog), now_s_(now.time_since_epoch() / 1s), items_(memo.items_of(own)) {
  apply(marks);
}

void Inbox::apply(const wire::InboxMarks& marks) {
  auto run = marks.runs().begin();
  for (Item& item : items_) {
    while (run != marks.runs().end() && run->last() < item.id) ++run;
    if (run == marks.runs().end()) return;
    if (item.id < run->first()) continue;
    if (run->snoozed_until() == 0) {
      item.state = State::kAcknowledged;
    } else if (run->snoozed_until() > now_s_) {
      item.state = State::kSnoozed;
      item.snoozed_until = run->snoozed_until();
    }
  }
}

bool Inbox::lasts(const Item& item) const {
  return has_an_end(*item.alert) && item.ended == 0 && still_holds(*item.alert, catalog_);
}

bool Inbox::passes(const Item& item, const Filter& filter) const {
  const wire::Alert& alert = *item.alert;
  return (filter.states.empty() || filter.states.contains(item.state)) &&
         filter.from <= item.version && item.version <= filter.to && item.id <= filter.through &&
         (filter.kinds.empty() || filter.kinds.contains(alert.kind())) &&
         (filter.rule.empty() || filter.rule == alert.rule()) &&
         (filter.book.empty() || filter.book == alert.book()) &&
         (filter.view.empty() || filter.view == alert.view()) &&
         filter.burst.value_or(item.burst) == item.burst &&
         (!filter.ids || filter.ids->contains(item.id)) &&
         (!filter.lasts || *filter.lasts == lasts(item));
}

std::vector<const Inbox::Item*> Inbox::select(const Filter& filter) const {
  std::vector<const Item*> found;
  for (const Item& item : std::views::reverse(items_)) {
    if (passes(item, filter)) found.push_back(&item);
  }
  return found;
}

std::vector<Inbox::Burst> Inbox::bursts_of(std::span<const Item* const> items) {
  std::vector<Burst> bursts;
  absl::flat_hash_map<std::uint64_t, std::size_t> places;
  for (const Item* item : items) {
    const auto [place, is_new] = places.try_emplace(item->burst, bursts.size());
    if (is_new) bursts.emplace_back();
    bursts[place->second].push_back(item);
  }
  return bursts;
}

std::size_t Inbox::open() const {
  return static_cast<std::size_t>(std::ranges::count(items_, State::kOpen, &Item::state));
}

std::size_t Inbox::mark(const Filter& filter, State state, std::int64_t snoozed_until) {
  if (state == State::kSnoozed && snoozed_until <= now_s_) state = State::kOpen;
  std::size_t marked = 0;
  for (Item& item : items_) {
    if (!passes(item, filter)) continue;
    item.state = state;
    item.snoozed_until = state == State::kSnoozed ? snoozed_until : 0;
    ++marked;
  }
  return marked;
}

wire::InboxMarks Inbox::marks() const {
  wire::InboxMarks marks;
  wire::InboxMarks::Run* run = nullptr;
  for (const Item& item : items_) {
    if (item.state == State::kOpen) {
      run = nullptr;
      continue;
    }
    if (run == nullptr || run->snoozed_until() != item.snoozed_until) {
      run = marks.add_runs();
      run->set_first(item.id);
      run->set_snoozed_until(item.snoozed_until);
    }
    run->set_last(item.id);
  }
  return marks;
}

}  // namespace comove::risk
