#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <queue>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "view/slice.hpp"

namespace comove {

/// Gives a Tape's instruments their columns. An instrument keeps its column for as long as anything
/// holds it: its slot, or a remembered return that is not 0. Then the column is used again.
class Columns {
 public:
  /// A column that nothing holds rests for so many calls of tick() before it is used again,
  /// unless it was taken since the last.
  explicit Columns(std::size_t rest = 0) : resting_(rest) {}
  void tick();

  /// The symbol's column, new if need be, with one more hold on it.
  Column hold(const std::string& symbol);
  void hold(Column column) { ++holds_[index(column)]; }
  void release(Column column);

  /// The same for the column of each return that is not 0.
  void hold(const Slice& slice);
  void release(const Slice& slice);

  /// kNoColumn if nothing holds the symbol.
  Column find(const std::string& symbol) const;
  /// How often a symbol has gained or lost its column.
  std::uint64_t changes() const { return changes_; }

  /// Each column's symbol. A column that nothing holds may still name its last.
  std::span<const std::string> symbols() const { return symbols_; }
  bool is_held(Column column) const { return holds_[index(column)] > 0; }

  /// The symbol_key() of each column's symbol. Its size bounds the columns.
  std::span<const std::uint64_t> keys() const { return keys_; }

 private:
  void vacate(Column column);

  std::unordered_map<std::string, Column> by_symbol_;
  // By column. The first is kNoColumn.
  std::vector<std::string> symbols_{1};
  std::vector<std::uint64_t> keys_{0};
  std::vector<std::uint32_t> holds_{0};
  /// The lowest is used first, which keeps slices dense.
  std::priority_queue<Column, std::vector<Column>, std::greater<>> free_;
  /// By the tick at which they were vacated, oldest first.
  std::deque<std::vector<Column>> resting_;
  std::vector<std::uint64_t> taken_at_{0};
  std::uint64_t ticks_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace comove
