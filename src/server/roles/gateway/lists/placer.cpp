#include "roles/gateway/lists/placer.hpp"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "lists/cost.hpp"
#include "roles/gateway/lists/placement.hpp"

namespace comove {
namespace {

constexpr std::size_t kMaxJudges = 1024;
/// The weight of a new measurement.
constexpr double kSmoothing = 0.25;

void write(wire::CatalogChange& change, const Catalog& catalog, std::string key,
           std::string value) {
  const wire::CatalogEntry* former = catalog.find(key);
  if (former != nullptr && former->value() == value) return;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(std::move(key));
  entry.set_value(std::move(value));
}

/// Removes the entries under `prefix` whose names are not in `kept`.
void remove_others(wire::CatalogChange& change, const Catalog& catalog, const std::string& prefix,
                   const auto& kept) {
  for (const auto& [key, former] : catalog.starting_with(prefix)) {
    if (kept.contains(key.substr(prefix.size()))) continue;
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(key);
    entry.set_removed(true);
  }
}

}  // namespace

Placer::Placer(const Catalog& catalog, Instant now) : polled_at_(now), next_round_(now + kRound) {
  for (const auto& [key, entry] : catalog.starting_with(lists::kJudgePrefix)) {
    Judge judge{.heard_at = now, .kept_up_at = now};
    if (!judge.machine.ParseFromString(entry.value())) continue;
    judges_[key.substr(lists::kJudgePrefix.size())] = judge;
  }
}

void Placer::take(const wire::ListPulse& pulse, const ListTable& book, Instant now) {
  if (pulse.is_leaving()) {
    has_news_ |= judges_.erase(pulse.judge()) > 0;
    return;
  }
  if (!judges_.contains(pulse.judge())) {
    if (judges_.size() == kMaxJudges) return;
    judges_[pulse.judge()].kept_up_at = now;
    has_news_ = true;
  }
  Judge& judge = judges_[pulse.judge()];
  judge.machine = pulse.machine();
  judge.heard_at = now;
  judge.is_far = pulse.is_far();
  if (!pulse.is_behind()) judge.kept_up_at = now;
  for (int i = 0; i < std::min(pulse.views_size(), pulse.cost_us_size()); ++i) {
    const lists::Definition list = book.definition(pulse.views(i));
    if (!list) continue;
    double& cost = measured_us_.try_emplace(pulse.views(i), list->cost_us()).first->second;
    cost += kSmoothing * (pulse.cost_us(i) - cost);
  }
}

void Placer::note_losses(Instant now) {
  // If this process has stood still, the pulses are unread and not missing.
  const Duration stood = now - std::exchange(polled_at_, now);
  for (auto& [name, judge] : judges_) {
    if (stood > kSilence / 2) judge.heard_at = judge.kept_up_at = now;
  }
  const auto is_lost = [&](const auto& entry) { return now - entry.second.heard_at > kSilence; };
  has_news_ |= std::erase_if(judges_, is_lost) > 0;
}

std::optional<wire::CatalogChange> Placer::poll(const Ledger& ledger, Instant now) {
  note_losses(now);
  const Catalog& catalog = ledger.catalog();
  const bool is_round = now >= next_round_;
  has_news_ |= ledger.lists().revision() > revision_;
  if (!std::exchange(has_news_, false) && !is_round) return {};
  if (is_round) next_round_ = now + kRound;
  const ListTable::Definitions& views = ledger.lists().definitions();
  std::erase_if(measured_us_, [&](const auto& entry) { return !views.contains(entry.first); });

  wire::CatalogChange change;
  change.set_seen(catalog.revision());
  remove_others(change, catalog, lists::kPlacePrefix, views);
  ledger.lists().remove_spent_formers(change);
  // With no judge in reach the places stand, for the judges to go on with when they are back.
  if (!judges_.empty()) {
    write_judges(catalog, change);
    write_places(ledger, now, is_round ? kMovesInRound : 0, change);
  }
  revision_ = catalog.revision() + (change.writes().empty() ? 0 : 1);
  return change.writes().empty() ? std::nullopt : std::optional(std::move(change));
}

void Placer::write_judges(const Catalog& catalog, wire::CatalogChange& change) const {
  remove_others(change, catalog, lists::kJudgePrefix, judges_);
  for (const auto& [name, judge] : judges_) {
    write(change, catalog, lists::kJudgePrefix + name, judge.machine.SerializeAsString());
  }
}

void Placer::write_places(const Ledger& ledger, Instant now, int max_moves,
                          wire::CatalogChange& change) const {
  const auto is_slow = [&](const Judge& judge) { return now - judge.kept_up_at > kSlowness; };
  // Far judges are passed over only while each view can have two zones without them.
  std::set<std::string_view> near_zones;
  for (const auto& [name, judge] : judges_) {
    if (!judge.is_far && !is_slow(judge)) near_zones.insert(judge.machine.zone());
  }
  std::vector<std::string> names;
  std::vector<placement::Judge> judges;
  for (const auto& [name, judge] : judges_) {
    names.push_back(name);
    judges.push_back({.zone = judge.machine.zone(),
                      .time_us = lists::time_for_a_version_us(judge.machine),
                      .memory_bytes = std::max(1.0, 1.0 * judge.machine.memory_bytes()),
                      .is_behind = is_slow(judge) || (judge.is_far && near_zones.size() >= 2)});
  }
  std::vector<placement::View> views;
  wire::ListPlace place;
  for (const auto& [name, list] : ledger.lists().definitions()) {
    const auto measured = measured_us_.find(name);
    placement::View& view = views.emplace_back();
    view.time_us = measured != measured_us_.end() ? measured->second : list->cost_us();
    view.memory_bytes = static_cast<double>(lists::estimate_cost(*list, ledger.settings()).bytes);
    const wire::CatalogEntry* entry = ledger.catalog().find(lists::kPlacePrefix + name);
    if (entry == nullptr || !place.ParseFromString(entry->value())) continue;
    for (const std::string& judge : place.judges()) {
      const auto found = std::ranges::lower_bound(names, judge);
      if (found != names.end() && *found == judge) view.judges.push_back(found - names.begin());
    }
  }
  placement::place(judges, views, max_moves);
  for (auto view = views.begin(); const auto& [name, list] : ledger.lists().definitions()) {
    place.Clear();
    for (const std::size_t judge : view++->judges) place.add_judges(names[judge]);
    write(change, ledger.catalog(), lists::kPlacePrefix + name, place.SerializeAsString());
  }
}

}  // namespace comove
