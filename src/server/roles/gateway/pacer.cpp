#include "roles/gateway/pacer.hpp"

#include <algorithm>
#include <utility>

#include "roles/gateway/line_timing.hpp"
#include "wire/settings.hpp"

namespace comove {

bool is_asked_for(const Ledger& ledger, Version version) {
  if (version <= ledger.lines().left_paced()) return true;
  return std::ranges::any_of(ledger.lines(), [&](const auto& entry) {
    const wire::LineState& line = entry.second;
    return line.history() && line.every_version() &&
           reached_version(line, ledger.settings()) >= version;
  });
}

namespace {

Version slowest_result(const Ledger& ledger) {
  Version slowest = Version::max();
  for (const wire::View& view : ledger.settings().views()) {
    slowest = std::min(slowest, ledger.results().last(view.name()));
  }
  return slowest;
}

}  // namespace

Pacer::Turn Pacer::take_turn(const Ledger& ledger, Version version, Instant now) {
  if (!is_asked_for(ledger, version)) return Turn::kUnpaced;
  // An earlier leader may have sealed as far ahead as is allowed.
  if (!std::exchange(has_started_, true)) {
    awaited_.assign(wire::kMaxInTurnAhead, ledger.book().sealed());
  }
  const Version slowest = slowest_result(ledger);
  while (!awaited_.empty() && awaited_.front() <= slowest) awaited_.pop_front();

  if (std::ssize(awaited_) < wire::kMaxInTurnAhead) {
    awaited_.push_back(version);
    waiting_since_.reset();
    return Turn::kInTurn;
  }
  if (!waiting_since_) waiting_since_ = now;
  return now < *waiting_since_ + kPatience ? Turn::kWait : Turn::kUnpaced;
}

}  // namespace comove
