#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "risk/delivery/alert_log.hpp"

namespace comove::risk {

/// One owner's alerts, each with its end, its burst and what the owner has done about it.
class Inbox {
 public:
  /// Alerts of one kind and view are a burst while no pause between them is longer than the first
  /// of these, and for no longer than the second.
  static constexpr std::chrono::seconds kBurstPause = 10min;
  static constexpr std::chrono::seconds kLongestBurst = 1h;

  enum class State : std::uint8_t { kOpen, kAcknowledged, kSnoozed };

  struct Item {
    const wire::Alert* alert = nullptr;
    /// Its place among all the owner's. It has these two again, as most filters need no more.
    std::size_t place = 0;
    std::uint64_t id = 0;
    std::int64_t version = 0;
    /// The id of its burst's first alert.
    std::uint64_t burst = 0;
    /// The first version at which it no longer held, or 0.
    std::int64_t ended = 0;
    State state = State::kOpen;
    /// A Unix second, while it is snoozed.
    std::int64_t snoozed_until = 0;
  };

  /// An item must pass each part that is not empty.
  struct Filter {
    std::set<wire::Alert::Kind> kinds;
    std::set<State> states;
    /// These three are ids.
    std::string rule;
    std::string book;
    std::string view;
    /// Versions. Both count.
    std::int64_t from = 0;
    std::int64_t to = INT64_MAX;
    std::optional<bool> lasts;
    std::optional<std::uint64_t> burst;
    std::optional<std::set<std::uint64_t>> ids;
    std::uint64_t through = UINT64_MAX;
  };

  /// Those items of one burst that have passed a filter, newest first.
  using Burst = std::vector<const Item*>;

  /// The ends and bursts of large inboxes, which screens ask for far more often than they change.
  class Memo {
   public:
    /// Oldest first, and all open.
    std::vector<Item> items_of(const AlertLog::Alerts& own);

   private:
    struct Known {
      std::pair<std::uint64_t, std::size_t> last_and_count;
      std::vector<Item> items;
    };
    /// By the id of the first alert, which is no other owner's.
    std::map<std::uint64_t, Known> known_;
  };

  /// `own` are all the owner's. They and the catalog outlive this.
  Inbox(const AlertLog::Alerts& own, Memo& memo, const wire::InboxMarks& marks,
        const Catalog& catalog, UnixNanos now);

  /// Newest first.
  std::vector<const Item*> select(const Filter& filter) const;
  /// In the order of their newest items.
  static std::vector<Burst> bursts_of(std::span<const Item* const> items);

  /// Whether what it tells of still holds.
  bool lasts(const Item& item) const;
  std::size_t open() const;

  /// Gives that state to the items that pass the filter. Returns how many those are.
  std::size_t mark(const Filter& filter, State state, std::int64_t snoozed_until);
  wire::InboxMarks marks() const;

 private:
  bool passes(const Item& item, const Filter& filter) const;
  void apply(const wire::InboxMarks& marks);

  const Catalog& catalog_;
  std::int64_t now_s_;
  /// Oldest first.
  std::vector<Item> items_;
};

/// Whether a later record tells of its end.
inline bool has_an_end(const wire::Alert& alert) {
  return alert.lasting() || alert.kind() == wire::Alert::INTERRUPTED;
}

}  // namespace comove::risk
