#include "roles/gateway/lists/list_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <ranges>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "catalog/list_edit.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

constexpr std::int64_t kKeysPerSecond = 1 << 16;

const std::string kFloorKey = prefix_of(KeyKind::kGroupIds);

std::uint64_t floor_in(const wire::CatalogEntry* entry) {
  std::uint64_t id = 0;
  if (entry != nullptr) {
    std::from_chars(entry->value().data(), entry->value().data() + entry->value().size(), id);
  }
  return id;
}

bool is_dropped(const ListTable::Chain& chain) {
  return !chain.absences().empty() && chain.absences().rbegin()->until() == 0;
}

void remove_former(wire::CatalogChange& change, std::string_view view, std::int64_t until) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(lists::former_key(view, until));
  entry.set_removed(true);
}

/// Whether it is whole, or else an edit of the very bytes that the view's last result has.
bool is_readable(const wire::ListResult& proposal, const ListTable::Chain& chain) {
  if (proposal.packed().empty() == proposal.edit().empty() ||
      proposal.packed().size() + proposal.edit().size() > lists::kMaxPackedBytes) {
    return false;
  }
  return proposal.edit().empty() || (chain.check() != 0 && proposal.base_check() == chain.check() &&
                                     lists::may_be_edit(proposal));
}

}  // namespace

const std::string& ListTable::stream_at(std::size_t number) {
  static const auto kNames = [] {
    std::array<std::string, kStreams> names;
    for (std::size_t i = 0; i < kStreams; ++i) names.at(i) = fmt::format("lists/{}", i);
    return names;
  }();
  return kNames.at(number);
}

const std::string& ListTable::stream_of(std::string_view view) {
  return stream_at(stream_number(view));
}

std::string ListTable::stream_of(std::uint64_t definition) {
  return fmt::format("definition/{}", definition);
}

std::int64_t ListTable::first_key(std::int64_t version) {
  return std::min(version, std::numeric_limits<std::int64_t>::max() / kKeysPerSecond) *
         kKeysPerSecond;
}

ListTable::ListTable(std::string_view saved, const Catalog& catalog)
    : revision_(catalog.revision()), first_id_(floor_in(catalog.find(kFloorKey))) {
  wire::ListBookState state;
  invariant(state.ParseFromArray(saved.data(), static_cast<int>(saved.size())) &&
                state.open_size() == state.sealed_at_ns_size(),
            "a checkpoint's list views parse");
  for (const Chain& chain : state.chains()) known_[std::string_view(chain.view())].chain = chain;
  for (int i = 0; i < state.open_size(); ++i) {
    open_.push_back({state.open(i), state.sealed_at_ns(i)});
  }
  key_ = state.key();
  before_open_ = state.before_open();
  jumped_ = state.jumped();
  forgotten_until_ = state.forgotten_until();
  // Format 5 does not say when a view was dropped, so its last result stands for that.
  for (auto& [view, known] : known_) {
    Chain& chain = known.chain;
    if (chain.was_dropped()) chain.add_absences()->set_after(chain.last());
    chain.clear_was_dropped();
  }
  for (const auto& [key, entry] : catalog.starting_with(lists::kViewPrefix)) {
    const auto list = lists::definition_in(&entry);
    if (!list) continue;
    definitions_[list->view().name()] = list;
    begin_life(list->view().name(), entry.sealed());
    read_formers(list->view().name(), catalog);
  }
}

std::string ListTable::save() const {
  wire::ListBookState state;
  for (const auto& [view, known] : known_) *state.add_chains() = known.chain;
  std::sort(state.mutable_chains()->pointer_begin(), state.mutable_chains()->pointer_end(),
            [](const Chain* a, const Chain* b) { return a->view() < b->view(); });
  for (const Open& open : open_) {
    state.add_open(open.version);
    state.add_sealed_at_ns(open.sealed_at_ns);
  }
  state.set_key(key_);
  state.set_before_open(before_open_);
  state.set_jumped(jumped_);
  state.set_forgotten_until(forgotten_until_);
  return state.SerializeAsString();
}

void ListTable::read_formers(const std::string& view, const Catalog& catalog) {
  formers_[view] = lists::find_formers(catalog, view);
  if (formers_[view].empty()) formers_.erase(view);
}

void ListTable::add(const Catalog::Effect& update, const Catalog& catalog) {
  static const std::array<std::string, 3> kPrefixes{lists::kViewPrefix, lists::kPlacePrefix,
                                                    lists::kJudgePrefix};
  for (const wire::CatalogEntry& entry : update.entries()) {
    if (starts_with_any(entry.key(), kPrefixes)) revision_ = update.revision();
    if (entry.key() == kFloorKey) first_id_ = floor_in(&entry);
    if (entry.key().starts_with(lists::kFormerPrefix)) {
      read_formers(lists::view_of_former(entry.key()), catalog);
    }
    if (!entry.key().starts_with(lists::kViewPrefix)) continue;
    const std::string view = entry.key().substr(lists::kViewPrefix.size());
    if (const auto list = entry.removed() ? nullptr : lists::definition_in(&entry)) {
      definitions_[view] = list;
      begin_life(view, entry.sealed());
    } else if (definitions_.erase(view) > 0) {
      end_life(view, entry.sealed());
    }
  }
}

/// A new chain is of a view that has never been in force.
ListTable::Known& ListTable::know(std::string_view view) {
  if (const auto found = known_.find(view); found != known_.end()) return found->second;
  if (known_.size() >= kMaxChains) forget_a_chain();
  Known& known = known_[view];
  known.chain.set_view(std::string(view));
  known.chain.add_absences();
  return known;
}

/// The view has its present definition after that version. It may have been in force already.
void ListTable::begin_life(const std::string& view, std::int64_t sealed) {
  const wire::ListView& list = *definitions_.at(view);
  Known& known = know(view);
  known = {std::move(known.chain), list.definition(), list.fingerprint()};
  Chain& chain = known.chain;
  if (const std::uint64_t id = list.definition(); id != chain.definition()) {
    chain.set_replaced(chain.definition());
    chain.set_definition(id);
  }
  if (!is_dropped(chain)) return;
  wire::Gap& absence = *chain.mutable_absences()->rbegin();
  absence.set_until(sealed);
  // An empty absence still says that the drop has settled the versions which awaited results.
  if (absence.after() >= sealed && chain.last() >= sealed) chain.mutable_absences()->RemoveLast();
}

void ListTable::end_life(const std::string& view, std::int64_t sealed) {
  Known& known = know(view);
  known = {std::move(known.chain)};
  auto& absences = *known.chain.mutable_absences();
  if (!absences.empty() && absences.rbegin()->until() == sealed) {
    return absences.rbegin()->clear_until();
  }
  if (absences.size() == kMaxAbsences) absences.DeleteSubrange(0, 1);
  absences.Add()->set_after(sealed);
}

void ListTable::add(const wire::Step& step) {
  open_.push_back({step.version(), step.sealed_at_ns()});
  if (open_.size() <= lists::kOpenVersions) return;
  before_open_ = open_.front().version;
  open_.pop_front();
}

void ListTable::add_batch(const std::string& serialized) {
  const StoredBatch batch(serialized);
  for (const StoredBatch::Result& result : batch.results) prefetch(result.view);
  ++key_;
  for (const StoredBatch::Result& result : batch.results) {
    key_ = std::max(key_, first_key(result.version));
    Known& known = know(result.view);
    known.is_under_way = known.definition != 0 && known.definition == result.definition;
    Chain& chain = known.chain;
    note_jump(result, chain);
    if (chain.first() == 0) chain.set_first(result.version);
    chain.set_last(result.version);
    chain.set_next_group_id(result.next_group_id);
    chain.set_check(result.check);
    chain.clear_absences();
  }
}

void ListTable::note_jump(const StoredBatch::Result& result, const Chain& chain) {
  const auto own = std::ranges::lower_bound(open_, result.version, {}, &Open::version);
  const std::int64_t previous = own == open_.begin() ? before_open_ : std::prev(own)->version;
  const auto& absences = chain.absences();
  if (previous > std::max(result.follows, absences.empty() ? 0 : absences.rbegin()->until())) {
    jumped_ = std::max(jumped_, previous);
  }
}

void ListTable::explain(wire::Result& result, std::int64_t step_s) const {
  auto& gaps = *result.mutable_gaps();
  for (wire::Gap absence : chain(result.view()).absences()) {
    absence.set_after(std::max(absence.after(), result.follows()));
    absence.set_until(std::min(absence.until(), result.version() - step_s));
    if (absence.after() >= absence.until()) continue;
    const auto is_within = [&](const wire::Gap& gap) {
      return absence.after() <= std::max(gap.after(), result.follows()) &&
             gap.until() <= absence.until();
    };
    gaps.erase(std::remove_if(gaps.begin(), gaps.end(), is_within), gaps.end());
    if (absence.after() == result.follows() && result.forgotten_until() <= absence.until()) {
      result.clear_forgotten_until();
    }
    absence.set_absent_view(result.view());
    *gaps.Add() = std::move(absence);
  }
}

void ListTable::explain_former_life(wire::Result& result) const {
  const Chain& list = chain(result.view());
  if (!is_dropped(list) || list.absences().rbegin()->after() <= result.follows()) return;
  auto& gaps = *result.mutable_gaps();
  const auto own = std::ranges::find(gaps, result.view(), &wire::Gap::absent_view);
  if (own == gaps.end()) return;
  const std::int64_t removed = own->after();
  const std::int64_t added = own->until();
  gaps.erase(own);
  const auto add = [&](std::int64_t after, std::int64_t until, bool has_results) {
    after = std::max(after, removed);
    if (after >= until) return;
    wire::Gap& gap = *gaps.Add();
    gap.set_after(after);
    gap.set_until(until);
    has_results ? gap.set_lost(true) : gap.set_absent_view(result.view());
  };
  const std::int64_t before_first = list.first() - result.step_s();
  add(0, before_first, false);
  add(before_first, list.last(), true);
  for (const wire::Gap& gap : list.absences()) {
    add(gap.after(), gap.until() != 0 ? gap.until() : added, false);
  }
}

std::int64_t ListTable::settled_before(std::string_view view, std::int64_t step_s) const {
  const Chain& known = chain(view);
  if (is_dropped(known)) return known.absences().rbegin()->after() + step_s;
  const std::int64_t first = definition(view) ? oldest_definition(view).answers_from() : 0;
  if (first > known.last() + step_s) return first;
  return known.absences().empty() ? 0 : known.absences().rbegin()->until();
}

void ListTable::date_definitions(wire::CatalogChange& change, std::int64_t step_s) const {
  if (open_.empty()) return;
  const std::int64_t sealed = open_.back().version;
  for (wire::CatalogEntry& entry : *change.mutable_writes()) {
    if (entry.removed() || !entry.key().starts_with(lists::kViewPrefix)) continue;
    wire::ListView list;
    if (!list.ParseFromString(entry.value()) || list.definition() != 0) continue;
    const std::string view = entry.key().substr(lists::kViewPrefix.size());
    list.set_answers_from(definition(view) ? sealed + step_s
                                           : std::max(sealed, settled_before(view, step_s)));
    entry.set_value(list.SerializeAsString());
  }
}

void ListTable::keep_formers(wire::CatalogChange& change, const Catalog& catalog) const {
  const auto is_view = [](const auto& entry) {
    return entry.key().starts_with(lists::kViewPrefix);
  };
  if (open_.empty() || std::ranges::none_of(change.writes(), is_view)) return;
  const std::int64_t sealed = open_.back().version;
  std::size_t bytes = 0;
  for (const auto& [key, entry] : catalog.starting_with(lists::kFormerPrefix)) {
    bytes += entry.ByteSizeLong();
  }
  for (int i = 0, asked = change.writes_size(); i < asked; ++i) {
    if (!is_view(change.writes(i))) continue;
    const std::string view = change.writes(i).key().substr(lists::kViewPrefix.size());
    if (change.writes(i).removed()) {
      for (const auto& [until, list] : formers(view)) remove_former(change, view, until);
      continue;
    }
    const std::optional<wire::ListView> present = linked_definition(view);
    wire::ListView wanted;
    if (!present || chain(view).last() >= sealed || lists::is_too_new(*present, sealed) ||
        !wanted.ParseFromString(change.writes(i).value()) || wanted.definition() != 0) {
      continue;
    }
    wire::CatalogEntry& kept = *change.add_writes();
    kept.set_key(lists::former_key(view, sealed));
    kept.set_value(present->SerializeAsString());
    bytes += kept.ByteSizeLong();
    if (bytes > kMaxFormerBytes || catalog.decide(change) != wire::CatalogOutcome::MADE) {
      change.mutable_writes()->RemoveLast();
    }
  }
}

void ListTable::remove_spent_formers(wire::CatalogChange& change) const {
  for (const auto& [view, kept] : formers_) {
    for (const auto& [until, list] : kept) {
      if (until <= chain(view).last() || until < open_from()) remove_former(change, view, until);
    }
  }
}

void ListTable::forget_a_chain() {
  const auto oldest = std::ranges::min_element(
      known_, {}, [](const auto& entry) { return rank_to_forget(entry.second); });
  if (oldest->second.definition != 0) return;
  forgotten_until_ = std::max(forgotten_until_, oldest->second.chain.last());
  known_.erase(oldest);
}

bool ListTable::has_seal(std::int64_t version, std::int64_t sealed_at_ns) const {
  return std::any_of(open_.rbegin(), open_.rend(), [&](const Open& open) {
    return open.version == version && open.sealed_at_ns == sealed_at_ns;
  });
}

bool ListTable::takes(const wire::ListResult& proposal) const {
  const std::string_view view = proposal.view();
  const auto found = known_.find(view);
  if (found == known_.end()) return false;
  const Known& known = found->second;
  const auto is_by = [&](std::uint64_t id, std::uint64_t fingerprint) {
    return proposal.definition() == id && proposal.fingerprint() == fingerprint;
  };
  const lists::Definition list =
      known.is_under_way
          ? nullptr
          : lists::definition_for(proposal.version(), definition(view), formers(view));
  return (list ? is_by(list->definition(), list->fingerprint())
               : known.is_under_way && is_by(known.definition, known.fingerprint)) &&
         proposal.follows() == known.chain.last() && proposal.version() > proposal.follows() &&
         has_seal(proposal.version(), proposal.sealed_at_ns()) &&
         is_readable(proposal, known.chain);
}

std::size_t ListTable::lag() const {
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const auto& [view, list] : definitions_) {
    if (!open_.empty() && oldest_definition(view).answers_from() > open_.back().version) continue;
    const std::int64_t last = chain(view).last();
    if (last <= list->defined_after() && !open_.empty() && last < open_.back().version) {
      return lists::kOpenVersions;
    }
    least = std::min(least, last);
  }
  return open_.end() - std::ranges::upper_bound(open_, least, {}, &Open::version);
}

bool ListTable::is_owed(std::string_view view, const Known& known) const {
  return !open_.empty() && known.definition != 0 && known.chain.last() < open_.back().version &&
         (known.is_under_way || !lists::is_too_new(oldest_definition(view), open_.back().version));
}

std::int64_t ListTable::reached() const {
  if (definitions_.empty()) return 0;
  std::int64_t least = open_.empty() ? 1 : open_.back().version;
  for (const auto& [view, known] : known_) {
    if (is_owed(view, known))
      least = std::min(least, std::max<std::int64_t>(known.chain.last(), 1));
  }
  return least;
}

std::uint64_t ListTable::highest_id() const {
  std::uint64_t highest = 0;
  for (const auto& [view, known] : known_) highest = std::max(highest, known.chain.next_group_id());
  return highest;
}

std::uint64_t ListTable::highest_id_forgotten_by(const wire::CatalogChange& change) const {
  const std::size_t views = std::ranges::count_if(change.writes(), [](const auto& entry) {
    return !entry.removed() && entry.key().starts_with(lists::kViewPrefix);
  });
  if (views == 0 || known_.size() + views <= kMaxChains) return 0;
  std::vector<const Known*> oldest;
  for (const auto& [view, known] : known_) {
    if (known.definition == 0) oldest.push_back(&known);
  }
  const auto end = oldest.begin() + std::ssize(std::views::take(oldest, views));
  std::ranges::nth_element(oldest, end, {}, [](const Known* it) { return rank_to_forget(*it); });
  std::uint64_t highest = 0;
  for (const Known* known : std::ranges::subrange(oldest.begin(), end)) {
    highest = std::max(highest, known->chain.next_group_id());
  }
  return highest;
}

void ListTable::require_fit(const wire::Settings& settings) const {
  for (const auto& [id, list] : definitions_) {
    // Its owner asks for it by its name, and would be given the other view.
    const std::string_view name = lists::name_of(id);
    if (wire::find_view(settings, name) != nullptr) {
      throw Error("a list view is named \"{}\"; choose another name", name);
    }
    const std::uint32_t reach = wire::reach(lists::resolve(*list, settings), settings);
    if (reach > wire::reach(settings)) {
      throw Error("a list view would look back {} steps; set list_reach to at least that", reach);
    }
  }
}

lists::Definition ListTable::definition(std::string_view view) const {
  const auto found = definitions_.find(view);
  return found == definitions_.end() ? nullptr : found->second;
}

lists::Definition ListTable::definition(std::string_view view, std::uint64_t id) const {
  for (const auto& [until, list] : formers(view)) {
    if (list->definition() == id) return list;
  }
  const lists::Definition present = definition(view);
  return present && present->definition() == id ? present : nullptr;
}

const lists::Formers& ListTable::formers(std::string_view view) const {
  static const lists::Formers none;
  const auto found = formers_.find(view);
  return found == formers_.end() ? none : found->second;
}

const wire::ListView& ListTable::oldest_definition(std::string_view view) const {
  const lists::Formers& kept = formers(view);
  return *(kept.empty() ? definitions_.find(view)->second : kept.begin()->second);
}

std::optional<wire::ListView> ListTable::linked_definition(std::string_view view) const {
  const lists::Definition present = definition(view);
  if (!present) return std::nullopt;
  wire::ListView list = *present;
  list.set_replaces(chain(view).replaced());
  return list;
}

const ListTable::Chain& ListTable::chain(std::string_view view) const {
  const auto found = known_.find(view);
  return found == known_.end() ? Chain::default_instance() : found->second.chain;
}

}  // namespace comove
