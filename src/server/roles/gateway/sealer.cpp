#include "roles/gateway/sealer.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {
namespace {

/// Beyond this many, a passage takes the time of the one before.
constexpr std::size_t kMaxPassages = 4096;

Duration max_wait(const Ledger& ledger) {
  return std::chrono::milliseconds{ledger.settings().max_wait_ms()};
}

/// The newest version at or before `time`, or 0.
Version version_at(UnixNanos time, const wire::Settings& settings) {
  return first_version(time, {}, wire::step_of(settings)) - wire::step_of(settings);
}

/// The version to seal next, of those up to `frontier`. Nothing precedes the first quote.
std::optional<Version> next_version(const Ledger& ledger, Version frontier, UnixNanos clock) {
  const PriceBook& book = ledger.book();
  if (frontier <= book.sealed()) return std::nullopt;
  const Version first_open = book.first_open().value_or(Version::max());
  if (book.sealed() == Version{}) {
    return first_open <= frontier ? std::optional{first_open} : std::nullopt;
  }
  const Version first_live =
      first_version(clock - Sealer::kLiveEmptyAge, book.sealed(), wire::step_of(ledger.settings()));
  const Version version = std::min(first_open, first_live);
  return version <= frontier ? std::optional{version} : std::nullopt;
}

}  // namespace

Version passed_version(const wire::LineState& line, const wire::Settings& settings) {
  if (line.reached_ns() == 0) return {};
  const UnixNanos reached = to_time(line.reached_ns());
  if (line.ended()) return first_version(reached, {}, wire::step_of(settings));
  return version_at(reached - std::chrono::milliseconds{settings.grace_ms()}, settings);
}

Sealer::Decision Sealer::decide(const Ledger& ledger, Instant now, UnixNanos clock) {
  // A line that has just caught up from history has been behind through no fault of its own.
  if (ledger.lines().is_live() && !live_) start_afresh(now);
  live_ = ledger.lines().is_live();

  // Waits run from when the clock passes too, or a line with a fast clock would shut out the rest.
  const Version passed = observe_lines(ledger, now);
  const Version closed = version_at(clock, ledger.settings());
  const Version frontier = std::min(passed, closed);
  const std::optional<Version> version = next_version(ledger, frontier, clock);
  if (!version) {
    if (passed <= closed) return {};
    return {.wait = closed + wire::step_of(ledger.settings()) - clock};
  }

  const Instant passed_at = std::max(first_passed(*version, frontier, now), afresh_);
  const Instant closed_at = now - (clock - *version);
  Seal seal{*version};
  Instant due = now;
  for (const auto& [name, line] : ledger.lines()) {
    if (line.ended() || passed_version(line, ledger.settings()) >= *version) continue;
    seal.missing_lines.push_back(name);
    due = std::max(due, wait_until(line, ledger, passed_at, closed_at));
  }
  if (due > now) return {.wait = due - now};

  while (!passages_.empty() && passages_.front().version <= *version) passages_.pop_front();
  back_by_ = passed_at + max_wait(ledger);
  for (auto& [name, progress] : progress_) progress.back = false;
  return {.seal = std::move(seal)};
}

/// Notes which lines have moved, and returns the newest version that any has passed.
Version Sealer::observe_lines(const Ledger& ledger, Instant now) {
  std::erase_if(progress_, [&](const auto& entry) { return !ledger.find_line(entry.first); });
  // The runs that filled a full book passed its first window, though they may since have gone.
  const PriceBook& book = ledger.book();
  Version newest = book.open_prices() > kMaxOpenPrices ? *book.first_open() : Version{};
  for (const auto& [name, line] : ledger.lines()) {
    Progress& progress = progress_[name];
    if (progress.run != line.run() || progress.through != line.through() ||
        progress.reached_ns != line.reached_ns()) {
      progress = {line.run(), line.through(), line.reached_ns(), now, progress.back};
    }
    const Version passed = passed_version(line, ledger.settings());
    if (passed >= book.sealed() && now <= back_by_) progress.back = true;
    newest = std::max(newest, passed);
  }
  return newest;
}

Instant Sealer::first_passed(Version version, Version frontier, Instant now) {
  if (passages_.size() == kMaxPassages) {
    passages_.back().version = std::max(passages_.back().version, frontier);
  } else if (passages_.empty() || passages_.back().version < frontier) {
    passages_.push_back({frontier, now});
  }
  return std::ranges::lower_bound(passages_, version, {}, &Passage::version)->at;
}

/// Until when a version waits for a line that has not passed it.
Instant Sealer::wait_until(const wire::LineState& line, const Ledger& ledger, Instant passed_at,
                           Instant closed_at) const {
  const Progress& progress = progress_.at(line.name());
  const Instant moved_at = std::max(progress.at, afresh_);
  const bool given_up = line.misses() >= kMissesTolerated && !progress.back;
  Instant until = given_up ? Instant{} : passed_at + max_wait(ledger);

  if (!ledger.lines().is_live()) {
    if (line.history()) return std::max(until, moved_at + kHistoryPatience);
    // A declared line that has yet to connect may have history too.
    const bool is_history = passed_at - closed_at > kLiveEmptyAge;
    if (line.run() == 0 && line.misses() == 0 && is_history) {
      return std::max(until, passed_at + kHistoryPatience);
    }
  }
  // The window closed while there was no leader. A line that is resending gets as long again.
  if (!given_up && closed_at < leading_since_) {
    const Instant limit = leading_since_ + (leading_since_ - closed_at);
    until = std::max(until, std::min(moved_at, limit) + max_wait(ledger));
  }
  return until;
}

}  // namespace comove
