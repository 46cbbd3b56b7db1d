#include "view/columns.hpp"

#include "base/error.hpp"
#include "view/digest.hpp"
#include "view/vectorised.hpp"

namespace comove {

Column Columns::hold(const std::string& symbol) {
  const auto [entry, is_new] = by_symbol_.try_emplace(symbol);
  if (is_new) {
    ++changes_;
    if (free_.empty()) {
      free_.push(static_cast<Column>(keys_.size()));
      symbols_.emplace_back();
      keys_.emplace_back();
      holds_.emplace_back();
      taken_at_.emplace_back();
    }
    entry->second = free_.top();
    free_.pop();
    symbols_[index(entry->second)] = symbol;
    keys_[index(entry->second)] = symbol_key(symbol);
    taken_at_[index(entry->second)] = ticks_;
  }
  hold(entry->second);
  return entry->second;
}

void Columns::release(Column column) {
  invariant(holds_[index(column)] > 0, "only a column that is held is released");
  if (--holds_[index(column)] == 0) vacate(column);
}

void Columns::hold(const Slice& slice) {
  vectorised([dense = slice.dense(), holds = holds_.data()] {
    for (std::size_t i = 0; i < dense.size(); ++i) holds[i] += dense[i] != 0 ? 1 : 0;
  });
  for (const auto& [column, value] : slice.sparse()) hold(column);
}

void Columns::release(const Slice& slice) {
  const std::span<const std::int32_t> dense = slice.dense();
  std::uint32_t freed = vectorised([dense, holds = holds_.data()] {
    std::uint32_t count = 0;
    for (std::size_t i = 0; i < dense.size(); ++i) {
      const std::uint32_t moved = dense[i] != 0 ? 1 : 0;
      holds[i] -= moved;
      count += holds[i] == 0 ? moved : 0;
    }
    return count;
  });
  for (std::uint32_t i = 0; freed > 0; ++i) {
    if (holds_[i] > 0 || dense[i] == 0) continue;
    vacate(Column{i});
    --freed;
  }
  for (const auto& [column, value] : slice.sparse()) release(column);
}

Column Columns::find(const std::string& symbol) const {
  const auto found = by_symbol_.find(symbol);
  return found == by_symbol_.end() ? kNoColumn : found->second;
}

void Columns::vacate(Column column) {
  ++changes_;
  by_symbol_.erase(symbols_[index(column)]);
  if (resting_.empty() || taken_at_[index(column)] == ticks_) return free_.push(column);
  resting_.back().push_back(column);
}

void Columns::tick() {
  if (resting_.empty()) return;
  ++ticks_;
  for (const Column column : resting_.front()) free_.push(column);
  resting_.pop_front();
  resting_.emplace_back();
}

}  // namespace comove
