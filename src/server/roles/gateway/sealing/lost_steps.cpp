#include "roles/gateway/sealing/lost_steps.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "wire/versions.hpp"

namespace comove {
namespace {

constexpr std::size_t kPageBytes = 256 << 10;

}  // namespace

LostSteps::LostSteps(log::ReplicatedLog& log, const Ledger& committed)
    : log_(log),
      damaged_through_(log.roster().lineage().damaged_through()),
      sealed_(committed.sealed()) {
  if (damaged_through_ == 0 || sealed_ == Version{}) return;
  const wire::Head head = committed.head();
  needed_from_ = wire::oldest_needed(head);
  if (head.history_from() != 0) {
    needed_from_ = std::min(needed_from_, to_version(head.history_from()));
  }
  next_ = 0;
  read();
}

void LostSteps::read() {
  reading_ = log_.read_marked(kStepStream, count(needed_from_), count(sealed_), kPageBytes,
                              std::bind_front(&LostSteps::take, this), *next_);
}

void LostSteps::take(const log::ReadResult& result) {
  const Handle finished = std::move(reading_);
  if (!result.error.empty() && result.damage_ends == 0) return;  // It is tried again.
  next_.reset();
  if (result.damage_ends != 0) {
    // Later damage is for the peers to repair.
    if (result.damage_ends <= damaged_through_ + 1) next_ = result.damage_ends;
    return;
  }
  for (const log::Record& record : result.records) {
    wire::Record parsed;
    invariant(parsed.ParseFromString(record.payload), "a committed record parses");
    const Version previous = to_version(parsed.seal().previous());
    if (previous >= needed_from_ && previous > last_read_) last_lost_ = previous;
    last_read_ = to_version(parsed.seal().version());
    if (record.index > damaged_through_) return;
  }
  if (result.more) {
    next_ = result.records.back().index + 1;
    read();
  } else if (last_read_ < sealed_) {
    last_lost_ = sealed_;
  }
}

std::optional<bool> LostSteps::spoil_window(const Ledger& ledger) {
  if (next_ && !reading_) read();
  if (next_) return std::nullopt;
  // A step that is not in turn ends every debt, so the first is never in turn.
  if (last_lost_ && ledger.sealed() > sealed_ && ledger.book().reaches_from() > *last_lost_) {
    last_lost_.reset();
  }
  return last_lost_.has_value();
}

}  // namespace comove
