#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"

namespace comove {

/// Throws Error unless `name` is 1 to kMaxSymbolBytes bytes of UTF-8 with no control character.
void validate_symbol(std::string_view name);

/// Numbers up to kMaxSymbols symbols. A new one gets the lowest number that is not in use.
///
/// Copies share their memory until one changes. Each may be used on a thread of its own.
class SymbolTable {
 public:
  SymbolTable() = default;
  /// The table whose names() these are.
  explicit SymbolTable(std::vector<std::string> all);

  /// The symbol's number, new if need be. Throws Error for an invalid symbol or a full table.
  SymbolId intern(std::string_view name);

  /// Frees these numbers for other symbols.
  void release(std::span<const SymbolId> symbols);

  /// Changes whenever numbers are freed.
  std::uint64_t generation() const { return generation_; }

  std::optional<SymbolId> find(std::string_view name) const;
  /// Brings into the cache what find() will read for this name.
  void prefetch(std::string_view name) const;
  /// By number. The text is empty for a number that is not in use.
  std::span<const std::string> names() const { return contents_->names; }
  const std::string& name(SymbolId symbol) const { return contents_->names[index(symbol)]; }
  /// One more than the highest number in use.
  std::size_t size() const { return contents_->names.size(); }
  std::size_t in_use() const { return contents_->ids.size(); }
  /// The length of all names together.
  std::size_t bytes() const { return bytes_; }

 private:
  struct Contents {
    std::vector<std::string> names;
    absl::flat_hash_map<std::string, SymbolId> ids;
    /// The numbers below size() that are not in use, and some stale ones that lie beyond it.
    std::priority_queue<SymbolId, std::vector<SymbolId>, std::greater<>> free;
  };

  /// For a change that no copy may see.
  Contents& own_contents();

  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
  std::size_t bytes_ = 0;
  std::uint64_t generation_ = 0;
};

/// Remembers the numbers that a SymbolTable has for the symbols of a file or a feed line.
class SymbolMap {
 public:
  /// Drops what `table` has released since the last call. Call it before each run of look-ups.
  /// `names` are the file's or line's own, and may only have grown.
  void refresh(std::span<const std::string> names, const SymbolTable& table);

  std::optional<SymbolId> operator[](SymbolId own) const {
    const std::uint32_t number = (*numbers_)[index(own)];
    return number == kNone ? std::nullopt : std::optional(SymbolId{number});
  }
  void prefetch(SymbolId own) const { __builtin_prefetch(&(*numbers_)[index(own)]); }
  /// Whether each of `own`, which may be any, has a number.
  bool has_all(std::span<const std::uint32_t> own) const;
  /// The numbers as they are now, by own number, for any thread.
  std::shared_ptr<const std::vector<std::uint32_t>> snapshot() const { return numbers_; }
  void set(SymbolId own, SymbolId number);

  /// Sets the number of each name that `table` has. For many new names, it is quicker than finding
  /// them one by one.
  void find_all(std::span<const std::string> names, const SymbolTable& table);

  /// Gives the quotes the numbers of `table`, which takes any symbol it lacks.
  void renumber(std::span<Quote> quotes, std::span<const std::string> names, SymbolTable& table);

 private:
  static constexpr std::uint32_t kNone = ~std::uint32_t{0};

  /// For a change that no snapshot may see.
  std::vector<std::uint32_t>& own_numbers();

  std::shared_ptr<std::vector<std::uint32_t>> numbers_ =
      std::make_shared<std::vector<std::uint32_t>>();
  std::vector<SymbolId> mapped_;  ///< Those that have a number.
  std::uint64_t generation_ = 0;
};

}  // namespace comove
