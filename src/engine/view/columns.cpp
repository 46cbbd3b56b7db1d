#include "view/columns.hpp"

#include "base/error.hpp"
#include "view/digest.hpp"

namespace comove {

Column Columns::hold(const std::string& symbol) {
  const auto [entry, is_new] = by_symbol_.try_emplace(symbol);
  if (is_new) {
    if (free_.empty()) {
      free_.push(static_cast<Column>(keys_.size()));
      symbols_.emplace_back();
      keys_.emplace_back();
      holds_.emplace_back();
    }
    entry->second = free_.top();
    free_.pop();
    symbols_[index(entry->second)] = symbol;
    keys_[index(entry->second)] = symbol_key(symbol);
  }
  hold(entry->second);
  return entry->second;
}

void Columns::release(Column column) {
  invariant(holds_[index(column)] > 0, "only a column that is held is released");
  if (--holds_[index(column)] > 0) return;
  by_symbol_.erase(symbols_[index(column)]);
  free_.push(column);
}

}  // namespace comove
