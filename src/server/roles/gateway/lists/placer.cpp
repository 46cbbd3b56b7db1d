#include "roles/gateway/lists/placer.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "lists/cost.hpp"

namespace comove {
namespace {

/// A view's cost is the mean of about so many measurements.
constexpr int kMeasurements = 16;
/// A new leader has heard the views' costs by then.
constexpr Duration kLearning = 3s;
/// A view's new judge has filled its window by then.
constexpr Duration kFilling = 1200ms;

/// Measurements count against this much time at the rate that has held so far, so that a few views
/// do not speak for thousands. The rate is told anew when it is off by the second figure.
constexpr double kPriorUs = 200'000;
constexpr double kWorthTelling = 0.15;
constexpr double kLeastPercent = 25;
constexpr double kMostPercent = 1000;

/// A result is late this long after its seal, beyond its own cost, and a round is if a tenth are.
/// The cluster is overloaded from five late rounds in eight, and until it is down to one.
constexpr Duration kLate = 600ms;
constexpr int kResultsForOneLate = 10;
constexpr std::size_t kOverloadedFrom = 5;
constexpr std::size_t kOverloadedUntil = 1;
/// A version that is this old at its seal is history, which comes as fast as it is answered.
constexpr Duration kHistoryAge = 1min;

/// Returns whether the catalog differs. No value removes the entry.
bool write(wire::CatalogChange& change, const Catalog& catalog, std::string key,
           std::optional<std::string> value) {
  const wire::CatalogEntry* former = catalog.find(key);
  if (former == nullptr ? !value : former->value() == value) return false;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(std::move(key));
  value ? entry.set_value(std::move(*value)) : entry.set_removed(true);
  return true;
}

/// The places of those of `judges` that are among the sorted `names`.
std::vector<std::size_t> find_judges(const auto& judges, const std::vector<std::string>& names) {
  std::vector<std::size_t> places;
  for (const std::string& judge : judges) {
    const auto found = std::ranges::lower_bound(names, judge);
    if (found != names.end() && *found == judge) places.push_back(found - names.begin());
  }
  return places;
}

}  // namespace

Placer::Placer(const Catalog& catalog, Instant now)
    : watch_(catalog, now), sealed_at_(now), began_at_(now), next_round_(now + kRound) {
  for (const auto& [name, judge] : watch_.judges(now)) {
    if (judge.entry.cost_percent() != 0) cost_percent_ = judge.entry.cost_percent();
  }
  for (const auto& [key, entry] : catalog.starting_with(lists::kPlacePrefix)) {
    unwritten_.insert(key.substr(lists::kPlacePrefix.size()));
  }
}

void Placer::take(const wire::ListMessage& message, Instant now) {
  const wire::ListPulse& pulse = message.pulse();
  watch_.take(pulse, !message.judge().empty(), now);
  for (int i = 0; i < std::min(pulse.views_size(), pulse.cost_us_size()); ++i) {
    const auto found = views_.find(pulse.views(i));
    if (found == views_.end()) continue;
    View& view = found->second;
    count(view, -1);
    view.measurements = std::min(view.measurements + 1, kMeasurements);
    view.time_us += (pulse.cost_us(i) - view.time_us) / view.measurements;
    count(view, 1);
  }
}

void Placer::take(std::string_view judge, const wire::ListResult& proposal, Instant now) {
  const Version version = to_version(proposal.version());
  note_seal(version, now);
  const bool is_history = to_time(proposal.sealed_at_ns()) - version > kHistoryAge;
  const Duration waited = now - sealed_at_ + (version < sealed_ ? kRound : 0s);
  wins_.push_back({InlineName(proposal.view()), InlineName(judge), sealed_at_,
                   is_history ? std::nullopt : std::optional(waited)});
}

void Placer::tally_wins() {
  for (const Win& win : wins_) {
    const auto found = hashed_views_.find(std::string_view(win.view));
    if (found == hashed_views_.end()) continue;
    const View& view = *found->second;
    if (view.judges.empty() || view.defined_at >= win.sealed_at) continue;
    // A move does not excuse a late result, since late results cause moves.
    if (view.changed_at < win.sealed_at) {
      watch_.note_win(names_[view.judges[0]], std::string(win.judge), view.time_us);
    }
    if (!win.waited) continue;
    ++tally_.results;
    tally_.late += *win.waited > kLate + 1us * view.time_us ? 1 : 0;
  }
  wins_.clear();
}

void Placer::note_seal(Version version, Instant now) {
  if (version <= sealed_) return;
  sealed_ = version;
  sealed_at_ = now;
  if (++tally_.seals == 1) next_round_ = now + kRoundAfterSeal;
}

void Placer::count(const View& view, int sign) {
  sign > 0 ? loads_.add(view) : loads_.remove(view);
  if (view.measurements == 0) return;
  measured_us_ += sign * view.time_us;
  estimated_us_ += sign * view.estimate_us;
}

/// A view whose estimate stays the same keeps its measurements.
void Placer::estimate(View& view, const wire::Settings& settings) {
  const lists::Cost cost = lists::estimate_cost(*view.list, settings);
  count(view, -1);
  view.memory_bytes = static_cast<double>(cost.bytes);
  if (const double estimate_us = cost.time() / 1.0us; estimate_us != view.estimate_us) {
    view.estimate_us = estimate_us;
    view.time_us = estimate_us * cost_percent_ / 100;
    view.measurements = 0;
  }
  count(view, 1);
}

std::optional<wire::CatalogChange> Placer::poll(const Ledger& ledger, Instant now) {
  note_seal(ledger.sealed(), now);
  const bool is_round = now >= next_round_;
  const bool watch_has_news = watch_.poll(now);
  const bool has_news = watch_has_news || ledger.lists().revision() != revision_;
  if (!has_news && !is_round) return {};

  const Catalog& catalog = ledger.catalog();
  wire::CatalogChange change;
  change.set_seen(catalog.revision());
  if (is_round || watch_has_news) tally_wins();
  if (is_round) end_round();
  follow_judges(catalog, now, change);
  follow_views(ledger, now);
  if (is_round) {
    next_round_ = now + kRound;
    if (now - began_at_ >= kLearning) even_out(now);
  }
  write_places(catalog, change);
  ledger.lists().remove_spent_formers(change);
  return change.writes().empty() ? std::nullopt : std::optional(std::move(change));
}

void Placer::end_round() {
  // Where seals follow each other at once, both judges answer at once, and the feed sets the pace.
  const Tally tally = std::exchange(tally_, {});
  const bool is_fair = tally.seals <= 1;
  watch_.end_round(is_fair);
  (late_rounds_ <<= 1)[0] = is_fair && tally.late * kResultsForOneLate > tally.results;
  is_overloaded_ =
      late_rounds_.count() >= (is_overloaded_ ? kOverloadedUntil + 1 : kOverloadedFrom);

  const double told = cost_percent_ / 100.0;
  const double factor = (measured_us_ + told * kPriorUs) / (estimated_us_ + kPriorUs);
  if (std::abs(factor / told - 1) < kWorthTelling) return;
  cost_percent_ = std::lround(std::clamp(100 * factor, kLeastPercent, kMostPercent));
}

/// With no judge in reach the places stand, for the judges to go on with when they are back.
void Placer::follow_judges(const Catalog& catalog, Instant now, wire::CatalogChange& change) {
  std::map<std::string, JudgeWatch::Known> known = watch_.judges(now);
  if (known.empty()) return;
  for (const auto& [key, entry] : catalog.starting_with(lists::kJudgePrefix)) {
    if (!known.contains(key.substr(lists::kJudgePrefix.size()))) write(change, catalog, key, {});
  }
  std::vector<std::string> names;
  std::vector<placement::Judge> judges;
  for (auto& [name, judge] : known) {
    judge.entry.set_cost_percent(cost_percent_);
    judge.entry.set_is_overloaded(is_overloaded_);
    write(change, catalog, lists::kJudgePrefix + name, judge.entry.SerializeAsString());
    names.push_back(name);
    judges.push_back(judge.able);
  }
  if (names == names_ && judges == loads_.judges()) return;

  const std::vector<std::string> former_names = std::exchange(names_, std::move(names));
  loads_ = placement::Loads(std::move(judges));
  const auto former_name = [&](std::size_t judge) -> auto& { return former_names[judge]; };
  std::vector<Views::iterator> all;
  for (auto it = views_.begin(); it != views_.end(); ++it) {
    View& view = it->second;
    const std::size_t had = view.judges.size();
    view.judges = find_judges(std::views::transform(view.judges, former_name), names_);
    if (view.judges.size() != had) unwritten_.insert(it->first);
    loads_.add(view);
    all.push_back(it);
  }
  mend(all, now);
}

void Placer::follow_views(const Ledger& ledger, Instant now) {
  if (std::string settings = ledger.settings().SerializeAsString(); settings != settings_) {
    settings_ = std::move(settings);
    for (auto& [name, view] : views_) estimate(view, ledger.settings());
  }
  if (std::exchange(revision_, ledger.lists().revision()) == ledger.lists().revision()) return;
  auto next = views_.begin();
  const auto drop_next = [&] {
    count(next->second, -1);
    unwritten_.insert(next->first);
    hashed_views_.erase(next->first);
    next = views_.erase(next);
  };
  std::vector<Views::iterator> changed;
  for (const auto& [name, list] : ledger.lists().definitions()) {
    while (next != views_.end() && next->second.list != list && next->first < name) drop_next();
    if (next == views_.end() || (next->second.list != list && next->first != name)) {
      next = views_.try_emplace(next, name);
      hashed_views_[name] = &next->second;
      const wire::CatalogEntry* entry = ledger.catalog().find(lists::kPlacePrefix + name);
      if (wire::ListPlace place; entry != nullptr && place.ParseFromString(entry->value())) {
        next->second.judges = find_judges(place.judges(), names_);
      }
      unwritten_.insert(name);
    }
    if (View& view = next->second; std::exchange(view.list, list) != list) {
      estimate(view, ledger.settings());
      view.changed_at = view.defined_at = now;
      changed.push_back(next);
    }
    ++next;
  }
  while (next != views_.end()) drop_next();
  mend(changed, now);
}

void Placer::mend(const std::vector<Views::iterator>& views, Instant now) {
  std::vector<placement::View*> places;
  places.reserve(views.size());
  for (const auto view : views) places.push_back(&view->second);
  for (const std::size_t changed : loads_.mend(places)) {
    views[changed]->second.changed_at = now;
    unwritten_.insert(views[changed]->first);
  }
}

void Placer::even_out(Instant now) {
  auto next = views_.upper_bound(looked_at_);
  int moves = 0;
  for (std::size_t left = std::min(views_.size(), kViewsInRound); left > 0; --left) {
    if (next == views_.end()) next = views_.begin();
    auto& [name, view] = *next++;
    if (left == 1) looked_at_ = name;
    if (now - view.changed_at < kFilling) continue;
    if (loads_.swap(view)) unwritten_.insert(name);
    if (moves == kMovesInRound || !loads_.move(view)) continue;
    ++moves;
    view.changed_at = now;
    unwritten_.insert(name);
  }
}

/// A place stays unwritten until the catalog shows it, since a change may be turned away.
void Placer::write_places(const Catalog& catalog, wire::CatalogChange& change) {
  std::erase_if(unwritten_, [&](const std::string& name) {
    std::optional<std::string> value;
    if (const auto view = views_.find(name); view != views_.end()) {
      if (view->second.judges.empty()) return false;
      wire::ListPlace place;
      for (const std::size_t judge : view->second.judges) place.add_judges(names_[judge]);
      value = place.SerializeAsString();
    }
    return !write(change, catalog, lists::kPlacePrefix + name, std::move(value));
  });
}

}  // namespace comove
