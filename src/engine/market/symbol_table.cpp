#include "market/symbol_table.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/quoted.hpp"
#include "base/text.hpp"

namespace comove {

void validate_symbol(std::string_view name) {
  if (name.empty() || name.size() > kMaxSymbolBytes) {
    throw Error("a symbol has {} bytes, but must have 1 to {}", name.size(), kMaxSymbolBytes);
  }
  if (!is_printable(name)) {
    throw Error("the symbol {} must be UTF-8 text with no control characters", in_quotes(name));
  }
}

SymbolTable::SymbolTable(std::vector<std::string> names) : names_(std::move(names)) {
  for (std::uint32_t i = 0; i < names_.size(); ++i) {
    if (names_[i].empty()) {
      free_.push(SymbolId{i});
    } else {
      ids_.emplace(names_[i], SymbolId{i});
      bytes_ += names_[i].size();
    }
  }
}

SymbolId SymbolTable::intern(std::string_view name) {
  if (const auto known = find(name)) return *known;
  validate_symbol(name);
  if (in_use() == kMaxSymbols) {
    throw Error("the symbol {} does not fit: the limit is {} symbols at one time", in_quotes(name),
                kMaxSymbols);
  }
  if (in_use() == size()) {
    free_ = {};
    free_.push(static_cast<SymbolId>(size()));
    names_.emplace_back();
  }
  const SymbolId symbol = free_.top();
  free_.pop();
  ids_.emplace(name, symbol);
  names_[index(symbol)] = name;
  bytes_ += name.size();
  return symbol;
}

void SymbolTable::release(std::span<const SymbolId> symbols) {
  if (symbols.empty()) return;
  ++generation_;
  for (const SymbolId symbol : symbols) {
    bytes_ -= name(symbol).size();
    invariant(ids_.erase(std::exchange(names_[index(symbol)], {})) == 1, "the number was in use");
    free_.push(symbol);
  }
  while (!names_.empty() && names_.back().empty()) names_.pop_back();
  if (4 * ids_.size() < ids_.capacity()) ids_.rehash(0);
}

std::optional<SymbolId> SymbolTable::find(std::string_view name) const {
  const auto found = ids_.find(absl::string_view(name.data(), name.size()));
  if (found == ids_.end()) return std::nullopt;
  return found->second;
}

void SymbolMap::refresh(std::span<const std::string> names, const SymbolTable& table) {
  numbers_.resize(names.size());
  if (std::exchange(generation_, table.generation()) == table.generation()) return;
  std::erase_if(mapped_, [&](SymbolId own) {
    std::optional<SymbolId>& number = numbers_[index(own)];
    if (index(*number) >= table.size() || table.name(*number) != names[index(own)]) number.reset();
    return !number;
  });
}

void SymbolMap::set(SymbolId own, SymbolId number) {
  numbers_[index(own)] = number;
  mapped_.push_back(own);
}

void SymbolMap::renumber(std::span<Quote> quotes, std::span<const std::string> names,
                         SymbolTable& table) {
  refresh(names, table);
  for (Quote& quote : quotes) {
    const std::optional<SymbolId>& number = (*this)[quote.symbol];
    if (!number) [[unlikely]] {
      set(quote.symbol, table.intern(names[index(quote.symbol)]));
    }
    quote.symbol = *number;
  }
}

}  // namespace comove
