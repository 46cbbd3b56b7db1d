#include "market/symbol_table.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/quoted.hpp"
#include "base/text.hpp"

namespace comove {
namespace {

template <typename Value>
Value& unshared(std::shared_ptr<Value>& value) {
  // Counting alone would not order our writes after the reads of a copy that has just let go.
  // Taking a further share does.
  if (std::shared_ptr(value).use_count() > 2) value = std::make_shared<Value>(*value);
  return *value;
}

}  // namespace

void validate_symbol(std::string_view name) {
  if (name.empty() || name.size() > kMaxSymbolBytes) {
    throw Error("a symbol has {} bytes, but must have 1 to {}", name.size(), kMaxSymbolBytes);
  }
  if (!is_printable(name)) {
    throw Error("the symbol {} must be UTF-8 text with no control characters", in_quotes(name));
  }
}

SymbolTable::SymbolTable(std::vector<std::string> all) {
  auto& [names, ids, free] = *contents_;
  names = std::move(all);
  for (std::uint32_t i = 0; i < names.size(); ++i) {
    if (names[i].empty()) {
      free.push(SymbolId{i});
    } else {
      ids.emplace(names[i], SymbolId{i});
      bytes_ += names[i].size();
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
  auto& [names, ids, free] = own_contents();
  if (in_use() == size()) {
    free = {};
    free.push(static_cast<SymbolId>(size()));
    names.emplace_back();
  }
  const SymbolId symbol = free.top();
  free.pop();
  ids.emplace(name, symbol);
  names[index(symbol)] = name;
  bytes_ += name.size();
  return symbol;
}

void SymbolTable::release(std::span<const SymbolId> symbols) {
  if (symbols.empty()) return;
  ++generation_;
  auto& [names, ids, free] = own_contents();
  for (const SymbolId symbol : symbols) {
    bytes_ -= name(symbol).size();
    invariant(ids.erase(std::exchange(names[index(symbol)], {})) == 1, "the number was in use");
    free.push(symbol);
  }
  while (!names.empty() && names.back().empty()) names.pop_back();
  if (4 * ids.size() < ids.capacity()) ids.rehash(0);
}

SymbolTable::Contents& SymbolTable::own_contents() { return unshared(contents_); }

std::optional<SymbolId> SymbolTable::find(std::string_view name) const {
  const auto found = contents_->ids.find(absl::string_view(name.data(), name.size()));
  if (found == contents_->ids.end()) return std::nullopt;
  return found->second;
}

void SymbolTable::prefetch(std::string_view name) const {
  contents_->ids.prefetch(absl::string_view(name.data(), name.size()));
}

void SymbolMap::refresh(std::span<const std::string> names, const SymbolTable& table) {
  if (numbers_->size() != names.size()) own_numbers().resize(names.size(), kNone);
  if (std::exchange(generation_, table.generation()) == table.generation()) return;
  std::vector<std::uint32_t>& numbers = own_numbers();
  std::erase_if(mapped_, [&](SymbolId own) {
    std::uint32_t& number = numbers[index(own)];
    if (number >= table.size() || table.names()[number] != names[index(own)]) number = kNone;
    return number == kNone;
  });
}

bool SymbolMap::has_all(std::span<const std::uint32_t> own) const {
  const std::span<const std::uint32_t> numbers = *numbers_;
  const auto size = static_cast<std::uint32_t>(numbers.size());
  // The compiler uses vectors only for a loop whose length it knows.
  constexpr std::size_t kBlock = 64;
  std::uint32_t beyond = 0;
  std::size_t at = 0;
  for (; at + kBlock <= own.size(); at += kBlock) {
    for (std::size_t i = 0; i < kBlock; ++i) beyond += own[at + i] >= size ? 1 : 0;
  }
  for (; at < own.size(); ++at) beyond += own[at] >= size ? 1 : 0;
  if (beyond > 0) return false;
  return mapped_.size() == numbers.size() ||
         std::ranges::none_of(own, [&](std::uint32_t each) { return numbers[each] == kNone; });
}

std::vector<std::uint32_t>& SymbolMap::own_numbers() { return unshared(numbers_); }

void SymbolMap::set(SymbolId own, SymbolId number) {
  invariant(!(*this)[own], "a symbol is given a number only while it has none");
  own_numbers()[index(own)] = index(number);
  mapped_.push_back(own);
}

void SymbolMap::find_all(std::span<const std::string> names, const SymbolTable& table) {
  constexpr std::uint32_t kLookAhead = 16;
  refresh(names, table);
  for (std::uint32_t i = 0; i < names.size(); ++i) {
    if (i + kLookAhead < names.size()) table.prefetch(names[i + kLookAhead]);
    if ((*numbers_)[i] != kNone) continue;
    if (const auto number = table.find(names[i])) set(SymbolId{i}, *number);
  }
}

void SymbolMap::renumber(std::span<Quote> quotes, std::span<const std::string> names,
                         SymbolTable& table) {
  refresh(names, table);
  for (Quote& quote : quotes) {
    if (!(*this)[quote.symbol]) [[unlikely]] {
      set(quote.symbol, table.intern(names[index(quote.symbol)]));
    }
    quote.symbol = SymbolId{(*numbers_)[index(quote.symbol)]};
  }
}

}  // namespace comove
