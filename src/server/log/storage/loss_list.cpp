#include "log/storage/loss_list.hpp"

#include <algorithm>

namespace comove::log {
namespace {

/// Above its index, a segment's event has its turn: 1 for lost, 2 for back, 3 for lost again.
constexpr std::uint64_t kTurn = std::uint64_t{1} << 44;

bool is_loss_of_segment(std::uint64_t event) { return event / kTurn % 2 == 1; }

}  // namespace

LossList::LossList(const wire::LogCheckpoint& checkpoint, const std::vector<std::uint64_t>& own)
    : events_(checkpoint.losses().begin(), checkpoint.losses().end()) {
  for (const std::uint64_t event : own) {
    if (std::ranges::count(events_, event) == 0) events_.push_back(event);
  }
}

std::optional<std::uint64_t> LossList::of_segment(Index last, bool is_lost) const {
  std::uint64_t latest = last;
  for (const std::uint64_t event : events_) {
    if (event % kTurn == last) latest = std::max(latest, event);
  }
  return is_loss_of_segment(latest) == is_lost ? std::nullopt : std::optional(latest + kTurn);
}

std::set<Index> LossList::segments() const {
  std::set<Index> ends;
  for (const std::uint64_t event : events_) {
    if (is_loss_of_segment(event) && stands(event)) ends.insert(event % kTurn);
  }
  return ends;
}

std::size_t LossList::newest() const {
  std::size_t place = events_.size();
  while (place > 0 && !stands(events_[place - 1])) --place;
  return place;
}

bool LossList::stands(std::uint64_t event) const {
  return event < kTurn ||
         (is_loss_of_segment(event) && std::ranges::count(events_, event + kTurn) == 0);
}

}  // namespace comove::log
