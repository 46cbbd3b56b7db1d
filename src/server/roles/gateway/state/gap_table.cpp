#include "roles/gateway/state/gap_table.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {
namespace {

std::int64_t version_before(const wire::Step& step) {
  return step.version() - step.settings().step_s();
}

}  // namespace

void GapTable::add(const wire::Step& step, std::span<const wire::LineHole> losses) {
  note_views(step);
  const std::int64_t silent_until = step.no_quotes() ? step.version() : version_before(step);
  const auto may_hide_quotes = [&](const wire::LineHole& loss) {
    return to_time(loss.from_ns()) < to_version(silent_until) &&
           to_version(step.previous()) < to_time(loss.until_ns());
  };
  if (step.previous() < silent_until) {
    const bool is_lost = std::ranges::any_of(losses, may_hide_quotes);
    auto& gaps = *state_.mutable_gaps();
    const bool goes_on = !gaps.empty() && gaps.rbegin()->absent_view().empty() &&
                         gaps.rbegin()->until() == step.previous() &&
                         gaps.rbegin()->lost() == is_lost;
    wire::Gap& gap = goes_on ? *gaps.rbegin() : open(step.previous(), {});
    gap.set_until(silent_until);
    gap.set_lost(is_lost);
  }
  if (const int excess = state_.gaps_size() - kMaxGaps; excess > 0) {
    state_.mutable_gaps()->DeleteSubrange(0, excess);
  }
}

void GapTable::add(const wire::Settings& settings, std::int64_t sealed) {
  auto& removals = *state_.mutable_removals();
  for (const std::string& view : state_.views()) {
    if (wire::find_view(settings, view) != nullptr) continue;
    const auto known = std::ranges::find(removals, view, &wire::Removal::view);
    wire::Removal& removal = known != removals.end() ? *known : *removals.Add();
    removal.set_view(view);
    removal.set_version(sealed);
  }
}

std::int64_t GapTable::closed_until(const std::string& view) const {
  const auto known = std::ranges::find(state_.removals(), view, &wire::Removal::view);
  return known == state_.removals().end() ? 0 : known->version();
}

void GapTable::note_views(const wire::Step& step) {
  const auto& views = step.settings().views();
  if (std::ranges::equal(state_.views(), views, {}, {}, &wire::View::name)) return;
  for (const std::string& name : state_.views()) {
    if (wire::find_view(step.settings(), name) == nullptr) open(step.previous(), name);
  }
  for (const wire::View& view : views) {
    // The first step that we see tells us the views, and adds none.
    if (state_.views().empty() || std::ranges::count(state_.views(), view.name()) > 0) continue;
    auto& gaps = *state_.mutable_gaps();
    const auto absence = std::ranges::find_if(gaps, [&](const wire::Gap& gap) {
      return gap.absent_view() == view.name() && gap.until() == 0;
    });
    (absence != gaps.end() ? *absence : open(0, view.name())).set_until(version_before(step));
  }
  state_.clear_views();
  for (const wire::View& view : views) state_.add_views(view.name());
}

wire::Gap& GapTable::open(std::int64_t after, const std::string& absent_view) {
  wire::Gap& gap = *state_.add_gaps();
  gap.set_after(after);
  gap.set_absent_view(absent_view);
  return gap;
}

void GapTable::explain(wire::Result& result) const {
  result.clear_gaps();
  const auto oldest = std::ranges::find(state_.gaps(), std::string{}, &wire::Gap::absent_view);
  const bool may_have_forgotten = state_.gaps_size() == kMaxGaps && oldest != state_.gaps().end() &&
                                  result.follows() < oldest->after();
  result.set_forgotten_until(may_have_forgotten ? oldest->after() : 0);
  for (const wire::Gap& gap : state_.gaps()) {
    // A silence may go on beyond a result that says `no_quotes`.
    const bool concerns = gap.absent_view().empty() ||
                          (gap.absent_view() == result.view() && gap.until() < result.version());
    if (concerns && result.follows() < gap.until() && gap.after() < result.version()) {
      *result.add_gaps() = gap;
    }
  }
}

std::map<std::string, std::int64_t> GapTable::removed_views(const wire::Settings& settings,
                                                            std::int64_t sealed) const {
  std::map<std::string, std::int64_t> removed;
  for (const wire::Gap& gap : state_.gaps()) {
    if (gap.until() == 0) removed[gap.absent_view()] = gap.after();
  }
  for (const std::string& view : state_.views()) removed[view] = sealed;
  for (const wire::View& view : settings.views()) removed.erase(view.name());
  return removed;
}

}  // namespace comove
