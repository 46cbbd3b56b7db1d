#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/quote.hpp"
#include "market/symbol_table.hpp"

namespace comove {

/// The numbers by which a producer names its symbols: 0, 1, 2... in order of first use. They never
/// leave the producer, so no limit of the protocol applies to them.
class SymbolNumbers {
 public:
  SymbolNumbers() = default;
  SymbolNumbers(const SymbolNumbers&) = delete;
  SymbolNumbers& operator=(const SymbolNumbers&) = delete;

  /// Throws Error for an invalid symbol.
  SymbolId number(std::string_view name) {
    if (const auto known = numbers_.find(name); known != numbers_.end()) return known->second;
    validate_symbol(name);
    const auto next = static_cast<SymbolId>(names_.size());
    numbers_.emplace(names_.emplace_back(name), next);
    return next;
  }

  const std::string& name(SymbolId symbol) const { return names_[index(symbol)]; }
  std::size_t size() const { return names_.size(); }

  void clear() {
    numbers_.clear();
    names_.clear();
  }

 private:
  std::deque<std::string> names_;  ///< A deque never moves its items, so the keys stay valid.
  std::unordered_map<std::string_view, SymbolId> numbers_;
};

}  // namespace comove
