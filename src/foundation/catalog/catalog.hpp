#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "catalog/key_kinds.hpp"
#include "catalog/shared_set.hpp"
#include "comove/catalog.pb.h"

namespace comove {

/// What users and operators have told the cluster, as entries with revisions. The gateways apply
/// each logged change to one, and other nodes keep a copy of the entries that they follow.
///
/// Copies share their entries, as SharedSet says, so a checkpoint or a new leader copies none.
class Catalog {
  using Keyed = std::pair<const std::string, wire::CatalogEntry>;
  struct KeyOf {
    std::string_view operator()(const Keyed& each) const { return each.first; }
  };
  struct ByExpiry {
    std::pair<std::int64_t, std::string_view> operator()(const Keyed& each) const {
      return {each.second.expires_ns(), each.first};
    }
  };
  struct ByRevision {
    std::pair<std::uint64_t, std::string_view> operator()(const Keyed& each) const {
      return {each.second.revision(), each.first};
    }
  };

 public:
  using Entries = SharedSet<Keyed, KeyOf>;
  using Attached = SharedSet<std::pair<std::uint64_t, std::string>>;

  /// What a logged change does. The catalogs that take it share its entries.
  class Effect {
   public:
    const wire::CatalogOutcome& outcome() const { return outcome_; }
    std::uint64_t revision() const { return outcome_.revision(); }
    /// Those that it writes or removes, in order.
    auto entries() const { return std::views::transform(items_, &Effect::entry_in); }
    /// A CatalogUpdate with the entries that start with one of these. Empty if there are none.
    std::string encode(std::span<const std::string> prefixes) const;

   private:
    friend Catalog;
    static const wire::CatalogEntry& entry_in(const Entries::ItemPtr& item) { return item->second; }
    void add(wire::CatalogEntry&& entry);
    /// The same, as one that this change has written.
    void add_own(wire::CatalogEntry&& entry);

    wire::CatalogOutcome outcome_;
    std::vector<Entries::ItemPtr> items_;
  };

  static constexpr std::size_t kMaxKeyBytes = 256;
  static constexpr std::size_t kMaxChangeBytes = 2 << 20;
  /// From format 8 a change may have so many with its attachments, which stay in the log.
  static constexpr std::size_t kMaxAttachedChangeBytes = 16 << 20;
  /// Of the views' entries.
  static constexpr std::size_t kMaxBytes = budget_of(Room::kViews);
  /// Each change by which a restored log withholds access writes this, and is made however full the
  /// catalog is. It adds a few hundred bytes for each token, view or book.
  static constexpr std::string_view kRestoredKey = "restored";
  /// How many changes' outcomes are kept, to tell a repeated change from a new one.
  static constexpr std::size_t kOutcomes = 16'384;

  /// Whether a log in that format takes no change of its size.
  static bool is_too_large(const wire::CatalogChange& change, std::uint32_t format);
  /// Throws Error if it writes a key that no change may.
  static void validate(const wire::CatalogChange& change);

  /// The verdict that the change would get if it came next in the log.
  wire::CatalogOutcome::Verdict decide(const wire::CatalogChange& change) const;
  /// Whether it adds to no room that would then be over its budget. Each byte counts `weight`
  /// times. From format 8, the leader logs the answer with the change.
  bool has_room_for(const wire::CatalogChange& change, std::size_t weight = 1) const;

  /// Makes the change conditional on that key being as it is here.
  void require_unchanged(wire::CatalogChange& change, const std::string& key) const;

  /// Of a change that comes next in the log, whose newest version is `sealed`. `verdict` is what
  /// decide() gives, if that is known.
  Effect effect_of(wire::CatalogChange change, Version sealed,
                   std::optional<wire::CatalogOutcome::Verdict> verdict = {}) const;
  /// Takes one that a catalog in this very state has worked out.
  void take(const Effect& effect);
  /// Does both.
  Effect apply(wire::CatalogChange change, Version sealed);

  /// Takes the next update that concerns it, or a whole one. Returns the keys that it changed.
  std::vector<std::string> take(const wire::CatalogUpdate& update);

  /// A whole update with the entries that start with one of these.
  wire::CatalogUpdate whole(std::span<const std::string> prefixes) const;
  /// Adds such entries that follow the key `after`, until they have so many bytes. Returns whether
  /// that was all.
  static bool add_entries(const Entries& entries, std::span<const std::string> prefixes,
                          std::string_view after, std::size_t most_bytes,
                          wire::CatalogUpdate& update);
  /// Whether such entries have more than so many bytes.
  bool has_more_than(std::size_t bytes, std::span<const std::string> prefixes) const;

  std::uint64_t revision() const { return revision_; }
  const Entries& entries() const { return entries_; }
  /// No entry of that kind has been written or removed after this revision.
  std::uint64_t changed_in(KeyKind kind) const {
    return changed_in_.at(static_cast<std::size_t>(kind));
  }
  /// Null if there is none. An entry may be there after its `expires_ns`.
  const wire::CatalogEntry* find(std::string_view key) const;
  /// What a restore holds of that entry, or null. It lapses once the entry is written without it.
  const wire::CatalogEntry* held_of(std::string_view key) const;
  /// The pairs of key and entry, in the order of their keys.
  std::ranges::subrange<Entries::Iterator> starting_with(std::string_view prefix) const;
  /// The `attached_in` and key of each entry that has an attachment, and the size of all those.
  const Attached& attached() const { return attached_; }
  std::size_t attached_bytes() const { return attached_bytes_; }
  /// Of all the entries, without their attachments.
  std::size_t bytes() const;
  /// What counts against the room's budget.
  std::size_t charged_to(Room room) const { return charged_.at(static_cast<std::size_t>(room)); }
  /// The same for one entry. A book has room set aside for all that its trades can add.
  static std::size_t charge_of(const wire::CatalogEntry& entry);
  /// The pairs of key and entry that hold the trades after that revision, oldest first.
  auto trades_after(std::uint64_t revision) const {
    const std::pair<std::uint64_t, std::string_view> first{revision + 1, {}};
    return std::ranges::subrange(trades_.lower_bound(first), trades_.end());
  }
  /// Null unless the change with that id is among the recent ones.
  const wire::CatalogOutcome* outcome_of(std::uint64_t id) const;

 private:
  using ByRoom = std::array<std::size_t, kRooms>;

  /// What `used` would be after the change, where `size_of` measures an entry.
  ByRoom after(const wire::CatalogChange& change, ByRoom used,
               std::size_t (*size_of)(const wire::CatalogEntry&)) const;
  bool had_room_in_format_7(const wire::CatalogChange& change) const;
  bool holds(const wire::CatalogChange::Condition& condition) const;
  void add_writes(wire::CatalogChange& change, Effect& effect) const;
  void add_renewals(const wire::CatalogChange& change, Effect& effect) const;
  void write(const Entries::ItemPtr& item);
  void remember(const wire::CatalogOutcome& outcome);

  std::uint64_t revision_ = 0;
  Entries entries_;
  /// The entries that expire.
  SharedSet<Keyed, ByExpiry> expiries_;
  Attached attached_;
  SharedSet<Keyed, ByRevision> trades_;
  std::array<std::uint64_t, kKeyKinds> changed_in_{};
  ByRoom bytes_{};
  ByRoom charged_{};
  std::size_t attached_bytes_ = 0;
  std::deque<wire::CatalogOutcome> outcomes_;
  /// By its id, how many outcomes came before each of those. So many have been dropped.
  absl::flat_hash_map<std::uint64_t, std::size_t> outcome_places_;
  std::size_t dropped_outcomes_ = 0;
};

bool starts_with_any(std::string_view key, std::span<const std::string> prefixes);

}  // namespace comove
