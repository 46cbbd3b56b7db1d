#include "catalog/catalog.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "catalog/active_format.hpp"
#include "catalog/book_entry.hpp"
#include "wire/format.hpp"
#include "wire/varints.hpp"

namespace comove {
namespace {

std::size_t bytes_of(const wire::CatalogEntry& entry) {
  constexpr std::size_t kNumbersBytes = 64;
  return entry.removed() ? 0 : entry.key().size() + entry.value().size() + kNumbersBytes;
}

std::size_t room_of(const KeyRules* rules) {
  return static_cast<std::size_t>(rules != nullptr ? rules->room : Room::kCluster);
}

bool restores(const wire::CatalogChange& change) {
  return std::ranges::any_of(change.writes(),
                             [](const auto& it) { return it.key() == Catalog::kRestoredKey; });
}

}  // namespace

bool starts_with_any(std::string_view key, std::span<const std::string> prefixes) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) {
    // The first letters save most calls.
    return prefix.empty() || (key.starts_with(prefix.front()) && key.starts_with(prefix));
  });
}

bool Catalog::is_too_large(const wire::CatalogChange& change, std::uint32_t format) {
  const std::size_t bytes = change.ByteSizeLong();
  std::size_t attached = 0;
  for (const wire::CatalogEntry& entry : change.writes()) attached += entry.attachment().size();
  if (format < wire::kFormat8) return bytes > kMaxChangeBytes;
  return bytes > kMaxAttachedChangeBytes || bytes - attached > kMaxChangeBytes;
}

void Catalog::validate(const wire::CatalogChange& change) {
  absl::flat_hash_set<absl::string_view> keys(change.writes_size());
  for (const wire::CatalogEntry& entry : change.writes()) {
    const std::string& key = entry.key();
    if (key == kFormatKey) throw Error("only `comove upgrade finish` changes the format");
    if (key.empty() || key.size() > kMaxKeyBytes || !keys.insert(key).second) {
      throw Error("a key of the catalog has 1 to {} bytes, and is written once", kMaxKeyBytes);
    }
    if (rules_of(key) == nullptr) throw Error("the catalog has no such kind of key as {}", key);
  }
}

void Catalog::Effect::add(wire::CatalogEntry&& entry) {
  std::string key = entry.key();
  items_.push_back(std::make_shared<const Keyed>(std::move(key), std::move(entry)));
}

void Catalog::Effect::add_own(wire::CatalogEntry&& entry) {
  entry.set_revision(outcome_.revision());
  entry.set_written_ns(outcome_.time_ns());
  entry.set_sealed(outcome_.sealed());
  add(std::move(entry));
}

std::string Catalog::Effect::encode(std::span<const std::string> prefixes) const {
  wire::CatalogUpdate heading;
  heading.set_revision(revision());
  std::string update;
  std::string own;
  for (const wire::CatalogEntry& entry : entries()) {
    if (!starts_with_any(entry.key(), prefixes)) continue;
    if (update.empty()) heading.SerializeToString(&update);
    entry.SerializeToString(&own);
    wire::append_field(wire::CatalogUpdate::kEntriesFieldNumber, own, update);
  }
  return update;
}

Catalog::Effect Catalog::effect_of(wire::CatalogChange change, Version sealed,
                                   std::optional<wire::CatalogOutcome::Verdict> verdict) const {
  Effect effect;
  effect.items_.reserve(change.writes_size());
  wire::CatalogOutcome& outcome = effect.outcome_;
  outcome.set_id(change.id());
  outcome.set_revision(revision_ + 1);
  outcome.set_sealed(count(sealed));
  outcome.set_time_ns(change.time_ns());
  outcome.set_verdict(verdict ? *verdict : decide(change));
  for (const auto& [key, entry] : expiries_) {
    if (entry.expires_ns() > change.time_ns()) break;
    wire::CatalogEntry removal;
    removal.set_key(key);
    removal.set_removed(true);
    effect.add_own(std::move(removal));
  }
  if (change.renews()) {
    add_renewals(change, effect);
  } else if (outcome.verdict() == wire::CatalogOutcome::MADE) {
    add_writes(change, effect);
  }
  return effect;
}

void Catalog::add_writes(wire::CatalogChange& change, Effect& effect) const {
  for (wire::CatalogEntry& entry : *change.mutable_writes()) {
    if (const std::size_t bytes = entry.attachment().size(); bytes > 0) {
      entry.set_attached_in(effect.revision());
      entry.set_attached_bytes(bytes);
      // Clearing it would keep its memory.
      const std::unique_ptr<std::string> attachment{entry.release_attachment()};
    } else {
      const wire::CatalogEntry* former = find(entry.key());
      entry.set_attached_in(former != nullptr ? former->attached_in() : 0);
      entry.set_attached_bytes(former != nullptr ? former->attached_bytes() : 0);
    }
    effect.add_own(std::move(entry));
  }
}

void Catalog::add_renewals(const wire::CatalogChange& change, Effect& effect) const {
  for (const wire::CatalogEntry& renewed : change.writes()) {
    const wire::CatalogEntry* present = find(renewed.key());
    if (present == nullptr || present->attached_in() != renewed.attached_in()) continue;
    wire::CatalogEntry entry = *present;
    entry.set_attached_in(effect.revision());
    effect.add(std::move(entry));
  }
}

void Catalog::take(const Effect& effect) {
  invariant(effect.revision() == revision_ + 1, "a catalog takes each change once, and in order");
  ++revision_;
  for (const Entries::ItemPtr& item : effect.items_) write(item);
  remember(effect.outcome());
}

Catalog::Effect Catalog::apply(wire::CatalogChange change, Version sealed) {
  Effect effect = effect_of(std::move(change), sealed);
  take(effect);
  return effect;
}

wire::CatalogOutcome::Verdict Catalog::decide(const wire::CatalogChange& change) const {
  constexpr std::size_t kFewestOutcomes = 4096;
  const auto remembered = std::clamp<std::size_t>(change.remembered(), kFewestOutcomes, kOutcomes);
  if (change.seen() + remembered < revision_) return wire::CatalogOutcome::UNKNOWN;
  if (!std::ranges::all_of(change.conditions(), [this](const auto& it) { return holds(it); })) {
    return wire::CatalogOutcome::CONFLICT;
  }
  const bool has_room = active_format(*this) < wire::kFormat8 ? had_room_in_format_7(change)
                                                              : !change.found_no_room();
  return has_room ? wire::CatalogOutcome::MADE : wire::CatalogOutcome::FULL;
}

Catalog::ByRoom Catalog::after(const wire::CatalogChange& change, ByRoom used,
                               std::size_t (*size_of)(const wire::CatalogEntry&)) const {
  for (const wire::CatalogEntry& entry : change.writes()) {
    const wire::CatalogEntry* former = find(entry.key());
    used.at(room_of(rules_of(entry.key()))) +=
        size_of(entry) - (former != nullptr ? size_of(*former) : 0);
  }
  return used;
}

bool Catalog::had_room_in_format_7(const wire::CatalogChange& change) const {
  constexpr std::array<std::size_t, 4> kBudgets{32 << 20, 48 << 20, 48 << 20, 32 << 20};
  const ByRoom bytes = after(change, bytes_, bytes_of);
  for (std::size_t room = 0; room < kBudgets.size(); ++room) {
    if (bytes.at(room) > std::max(kBudgets.at(room), bytes_.at(room))) return restores(change);
  }
  return true;
}

bool Catalog::has_room_for(const wire::CatalogChange& change, std::size_t weight) const {
  if (change.renews()) return true;
  const ByRoom charged = after(change, charged_, charge_of);
  for (std::size_t room = 0; room < kRooms; ++room) {
    const std::size_t budget = budget_of(static_cast<Room>(room)) / weight;
    if (charged.at(room) > std::max(budget, charged_.at(room))) return restores(change);
  }
  return true;
}

std::size_t Catalog::charge_of(const wire::CatalogEntry& entry) {
  if (entry.removed() || !entry.key().starts_with(risk::kBookPrefix)) return bytes_of(entry);
  return bytes_of(entry) + risk::room_to_grow(entry.value());
}

void Catalog::require_unchanged(wire::CatalogChange& change, const std::string& key) const {
  wire::CatalogChange::Condition& condition = *change.add_conditions();
  condition.set_key(key);
  if (const wire::CatalogEntry* entry = find(key)) condition.set_revision(entry->revision());
}

bool Catalog::holds(const wire::CatalogChange::Condition& condition) const {
  if (condition.is_prefix()) {
    return std::ranges::all_of(starting_with(condition.key()), [&](const auto& each) {
      const auto is_mentioned = [&](const std::string& text) {
        return each.second.value().find(text) != std::string::npos;
      };
      return each.second.revision() <= condition.revision() ||
             (!condition.mentions().empty() &&
              std::ranges::none_of(condition.mentions(), is_mentioned));
    });
  }
  const wire::CatalogEntry* entry = find(condition.key());
  return (entry != nullptr ? entry->revision() : 0) == condition.revision();
}

std::vector<std::string> Catalog::take(const wire::CatalogUpdate& update) {
  Entries former = update.is_whole() ? std::exchange(*this, {}).entries_ : Entries{};
  revision_ = update.revision();
  if (update.is_whole()) changed_in_.fill(revision_);
  for (const wire::CatalogEntry& entry : update.entries()) {
    write(std::make_shared<const Keyed>(entry.key(), entry));
  }
  for (const wire::CatalogOutcome& outcome : update.outcomes()) remember(outcome);
  std::vector<std::string> changed;
  for (const wire::CatalogEntry& entry : update.entries()) {
    const auto before = former.erase(entry.key());
    // A restored log may have given the same revision to another value.
    if (!before || before->second.SerializeAsString() != entry.SerializeAsString()) {
      changed.push_back(entry.key());
    }
  }
  for (const auto& [key, entry] : former) changed.push_back(key);
  return changed;
}

void Catalog::remember(const wire::CatalogOutcome& outcome) {
  outcome_places_[outcome.id()] = dropped_outcomes_ + outcomes_.size();
  outcomes_.push_back(outcome);
  if (outcomes_.size() <= kOutcomes) return;
  const auto place = outcome_places_.find(outcomes_.front().id());
  if (place->second == dropped_outcomes_) outcome_places_.erase(place);
  outcomes_.pop_front();
  ++dropped_outcomes_;
}

void Catalog::write(const Entries::ItemPtr& item) {
  const auto& [key, entry] = *item;
  const Entries::ItemPtr replaced = entry.removed() ? entries_.erase(key) : entries_.share(item);
  if (entry.removed() && !replaced) return;
  const KeyRules* rules = rules_of(key);
  if (rules != nullptr) changed_in_.at(static_cast<std::size_t>(rules->kind)) = revision_;
  const std::size_t room = room_of(rules);
  const bool is_trades = static_cast<Room>(room) == Room::kTrades;
  const std::uint64_t was_attached_in = replaced ? replaced->second.attached_in() : 0;
  if (const std::uint64_t now = entry.removed() ? 0 : entry.attached_in(); now != was_attached_in) {
    if (was_attached_in != 0) attached_.erase(std::pair{was_attached_in, key});
    if (now != 0) attached_.put({now, key});
  }
  if (replaced) {
    const wire::CatalogEntry& former = replaced->second;
    bytes_.at(room) -= bytes_of(former);
    charged_.at(room) -= charge_of(former);
    attached_bytes_ -= former.attached_bytes();
    if (is_trades) trades_.erase(ByRevision{}(*replaced));
    if (former.expires_ns() != 0) expiries_.erase(ByExpiry{}(*replaced));
  }
  if (entry.removed()) return;
  bytes_.at(room) += bytes_of(entry);
  charged_.at(room) += charge_of(entry);
  attached_bytes_ += entry.attached_bytes();
  if (is_trades) trades_.share(item);
  if (entry.expires_ns() != 0) expiries_.share(item);
}

wire::CatalogUpdate Catalog::whole(std::span<const std::string> prefixes) const {
  wire::CatalogUpdate update;
  update.set_revision(revision_);
  update.set_is_whole(true);
  add_entries(entries_, prefixes, {}, SIZE_MAX, update);
  update.mutable_outcomes()->Add(outcomes_.begin(), outcomes_.end());
  return update;
}

bool Catalog::add_entries(const Entries& entries, std::span<const std::string> prefixes,
                          std::string_view after, std::size_t most_bytes,
                          wire::CatalogUpdate& update) {
  const std::set<std::string_view> sorted(prefixes.begin(), prefixes.end());
  std::size_t bytes = 0;
  for (const std::string_view prefix : sorted) {
    auto it = prefix > after ? entries.lower_bound(prefix) : entries.upper_bound(after);
    for (; it != entries.end() && it->first.starts_with(prefix); ++it) {
      if (bytes >= most_bytes) return false;
      bytes += bytes_of(*update.add_entries() = it->second);
      after = it->first;
    }
  }
  return true;
}

bool Catalog::has_more_than(std::size_t bytes, std::span<const std::string> prefixes) const {
  std::size_t found = 0;
  for (const std::string& prefix : prefixes) {
    for (const auto& [key, entry] : starting_with(prefix)) {
      found += bytes_of(entry);
      if (found > bytes) return true;
    }
  }
  return false;
}

const wire::CatalogEntry* Catalog::find(std::string_view key) const {
  const Keyed* found = entries_.find(key);
  return found == nullptr ? nullptr : &found->second;
}

const wire::CatalogEntry* Catalog::held_of(std::string_view key) const {
  const wire::CatalogEntry* entry = find(key);
  const wire::CatalogEntry* held = find(kHeldPrefix + std::string(key));
  const bool stands = entry != nullptr && held != nullptr && held->revision() == entry->revision();
  return stands ? held : nullptr;
}

std::size_t Catalog::bytes() const { return std::reduce(bytes_.begin(), bytes_.end()); }

std::ranges::subrange<Catalog::Entries::Iterator> Catalog::starting_with(
    std::string_view prefix) const {
  // Keys are UTF-8, which never has this byte.
  return {entries_.lower_bound(prefix), entries_.lower_bound(std::string(prefix) + '\xff')};
}

const wire::CatalogOutcome* Catalog::outcome_of(std::uint64_t id) const {
  const auto place = outcome_places_.find(id);
  return place == outcome_places_.end() ? nullptr : &outcomes_[place->second - dropped_outcomes_];
}

}  // namespace comove
