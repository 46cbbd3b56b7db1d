#include "market/symbol_table.hpp"

#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/quoted.hpp"

namespace comove {

void validate_symbol(std::string_view name) {
  if (name.empty() || name.size() > kMaxSymbolBytes) {
    throw Error("a symbol has {} bytes, but must have 1 to {}", name.size(), kMaxSymbolBytes);
  }
  const auto is_control = [](unsigned char c) { return c < 0x20 || c == 0x7f; };
  if (std::ranges::any_of(name, is_control) ||
      !google::protobuf::internal::IsStructurallyValidUTF8(name.data(), name.size())) {
    throw Error("the symbol {} must be UTF-8 text with no control characters", in_quotes(name));
  }
}

SymbolId SymbolTable::intern(std::string_view name) {
  if (const auto known = find(name)) return *known;
  validate_symbol(name);
  if (size() == kMaxInstruments) {
    throw Error("the symbol {} does not fit: the limit is {} symbols", in_quotes(name),
                kMaxInstruments);
  }
  const auto symbol = static_cast<SymbolId>(size());
  ids_.emplace(name, symbol);
  names_.emplace_back(name);
  return symbol;
}

std::optional<SymbolId> SymbolTable::find(std::string_view name) const {
  const auto found = ids_.find(name);
  if (found == ids_.end()) return std::nullopt;
  return found->second;
}

}  // namespace comove
