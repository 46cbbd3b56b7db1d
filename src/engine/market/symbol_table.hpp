#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"

namespace comove {

/// Throws Error unless `name` is 1 to kMaxSymbolBytes bytes of UTF-8 with no control character.
void validate_symbol(std::string_view name);

/// Numbers symbols in order of first use. It holds at most kMaxInstruments.
class SymbolTable {
 public:
  /// The symbol's number, new if need be. Throws Error for an invalid symbol or a full table.
  SymbolId intern(std::string_view name);

  std::optional<SymbolId> find(std::string_view name) const;
  std::span<const std::string> names() const { return names_; }
  const std::string& name(SymbolId symbol) const { return names_[index(symbol)]; }
  std::size_t size() const { return names_.size(); }

 private:
  std::vector<std::string> names_;
  std::map<std::string, SymbolId, std::less<>> ids_;
};

}  // namespace comove
