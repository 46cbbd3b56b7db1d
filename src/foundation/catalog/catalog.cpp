#include "catalog/catalog.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "catalog/active_format.hpp"
#include "catalog/book_entry.hpp"
#include "wire/format.hpp"

namespace comove {
namespace {

std::size_t bytes_of(const wire::CatalogEntry& entry) {
  constexpr std::size_t kNumbersBytes = 64;
  return entry.removed() ? 0 : entry.key().size() + entry.value().size() + kNumbersBytes;
}

std::size_t room_of(const wire::CatalogEntry& entry) {
  const KeyRules* rules = rules_of(entry.key());
  return static_cast<std::size_t>(rules != nullptr ? rules->room : Room::kCluster);
}

bool restores(const wire::CatalogChange& change) {
  return std::ranges::any_of(change.writes(),
                             [](const auto& it) { return it.key() == Catalog::kRestoredKey; });
}

}  // namespace

bool starts_with_any(std::string_view key, std::span<const std::string> prefixes) {
  return std::ranges::any_of(prefixes, [&](const auto& prefix) { return key.starts_with(prefix); });
}

bool Catalog::is_too_large(const wire::CatalogChange& change, std::uint32_t format) {
  const std::size_t bytes = change.ByteSizeLong();
  std::size_t attached = 0;
  for (const wire::CatalogEntry& entry : change.writes()) attached += entry.attachment().size();
  if (format < wire::kFormat8) return bytes > kMaxChangeBytes;
  return bytes > kMaxAttachedChangeBytes || bytes - attached > kMaxChangeBytes;
}

void Catalog::validate(const wire::CatalogChange& change) {
  std::set<std::string_view> keys;
  for (const wire::CatalogEntry& entry : change.writes()) {
    const std::string& key = entry.key();
    if (key == kFormatKey) throw Error("only `comove upgrade finish` changes the format");
    if (key.empty() || key.size() > kMaxKeyBytes || !keys.insert(key).second) {
      throw Error("a key of the catalog has 1 to {} bytes, and is written once", kMaxKeyBytes);
    }
    if (rules_of(key) == nullptr) throw Error("the catalog has no such kind of key as {}", key);
  }
}

wire::CatalogUpdate Catalog::apply(const wire::CatalogChange& change, Version sealed) {
  wire::CatalogUpdate update;
  update.set_revision(revision_ + 1);
  for (const auto& [time_ns, key] : expiries_) {
    if (time_ns > change.time_ns()) break;
    wire::CatalogEntry& removal = *update.add_entries();
    removal.set_key(key);
    removal.set_removed(true);
  }
  wire::CatalogOutcome& outcome = *update.add_outcomes();
  outcome.set_id(change.id());
  outcome.set_revision(update.revision());
  outcome.set_sealed(count(sealed));
  outcome.set_time_ns(change.time_ns());
  outcome.set_verdict(decide(change));
  if (outcome.verdict() == wire::CatalogOutcome::MADE && !change.renews()) {
    add_writes(change, update);
  }
  for (wire::CatalogEntry& entry : *update.mutable_entries()) {
    entry.set_revision(update.revision());
    entry.set_written_ns(change.time_ns());
    entry.set_sealed(count(sealed));
  }
  if (change.renews()) add_renewals(change, update);
  take_entries(update);
  return update;
}

void Catalog::add_writes(const wire::CatalogChange& change, wire::CatalogUpdate& update) const {
  for (wire::CatalogEntry entry : change.writes()) {
    const wire::CatalogEntry* former = find(entry.key());
    if (former == nullptr) former = &wire::CatalogEntry::default_instance();
    const bool attaches = !entry.attachment().empty();
    entry.set_attached_in(attaches ? update.revision() : former->attached_in());
    entry.set_attached_bytes(attaches ? entry.attachment().size() : former->attached_bytes());
    entry.clear_attachment();
    *update.add_entries() = std::move(entry);
  }
}

void Catalog::add_renewals(const wire::CatalogChange& change, wire::CatalogUpdate& update) const {
  for (const wire::CatalogEntry& renewed : change.writes()) {
    const wire::CatalogEntry* entry = find(renewed.key());
    if (entry == nullptr || entry->attached_in() != renewed.attached_in()) continue;
    (*update.add_entries() = *entry).set_attached_in(update.revision());
  }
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
    used.at(room_of(entry)) += size_of(entry) - (former != nullptr ? size_of(*former) : 0);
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
  take_entries(update);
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

void Catalog::take_entries(const wire::CatalogUpdate& update) {
  for (const wire::CatalogEntry& entry : update.entries()) write(entry);
  for (const wire::CatalogOutcome& outcome : update.outcomes()) {
    outcome_places_[outcome.id()] = dropped_outcomes_ + outcomes_.size();
    outcomes_.push_back(outcome);
  }
  for (; outcomes_.size() > kOutcomes; outcomes_.pop_front(), ++dropped_outcomes_) {
    const auto place = outcome_places_.find(outcomes_.front().id());
    if (place->second == dropped_outcomes_) outcome_places_.erase(place);
  }
  revision_ = update.revision();
}

void Catalog::write(const wire::CatalogEntry& entry) {
  const std::string& key = entry.key();
  const std::size_t room = room_of(entry);
  const bool is_trades = static_cast<Room>(room) == Room::kTrades;
  if (const auto replaced = entry.removed() ? entries_.erase(key) : entries_.put({key, entry})) {
    const wire::CatalogEntry& former = replaced->second;
    bytes_.at(room) -= bytes_of(former);
    charged_.at(room) -= charge_of(former);
    if (is_trades) trades_.erase(std::pair{former.revision(), key});
    if (former.expires_ns() != 0) expiries_.erase(std::pair{former.expires_ns(), key});
    if (former.attached_in() != 0) attached_.erase(std::pair{former.attached_in(), key});
    attached_bytes_ -= former.attached_bytes();
  }
  if (entry.removed()) return;
  if (entry.expires_ns() != 0) expiries_.put({entry.expires_ns(), key});
  if (entry.attached_in() != 0) attached_.put({entry.attached_in(), key});
  attached_bytes_ += entry.attached_bytes();
  if (is_trades) trades_.put({entry.revision(), key});
  bytes_.at(room) += bytes_of(entry);
  charged_.at(room) += charge_of(entry);
}

wire::CatalogUpdate Catalog::whole(std::span<const std::string> prefixes) const {
  wire::CatalogUpdate update;
  update.set_revision(revision_);
  update.set_is_whole(true);
  add_entries(prefixes, {}, SIZE_MAX, update);
  update.mutable_outcomes()->Add(outcomes_.begin(), outcomes_.end());
  return update;
}

bool Catalog::add_entries(std::span<const std::string> prefixes, std::string_view after,
                          std::size_t most_bytes, wire::CatalogUpdate& update) const {
  const std::set<std::string_view> sorted(prefixes.begin(), prefixes.end());
  std::size_t bytes = 0;
  for (const std::string_view prefix : sorted) {
    auto it = prefix > after ? entries_.lower_bound(prefix) : entries_.upper_bound(after);
    for (; it != entries_.end() && it->first.starts_with(prefix); ++it) {
      if (bytes >= most_bytes) return false;
      bytes += bytes_of(*update.add_entries() = it->second);
      after = it->first;
    }
  }
  return true;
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
