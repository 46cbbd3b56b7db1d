#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"

namespace comove::feeding {

/// How far a source has been sent, in a form that a later run can check its own source against. It
/// describes quotes and not bytes, so a file may be renamed, compressed or added to in between.
struct Bookmark {
  /// Identifies the source by its first quote, and by how it is played.
  std::uint64_t opening = 0;
  std::uint64_t quotes = 0;
  /// Identifies all those quotes, in their order.
  std::uint64_t digest = 0;
  /// What was added to their times.
  std::chrono::seconds shift{};

  bool operator==(const Bookmark&) const = default;
};

std::string to_cursor(const Bookmark& bookmark);

/// Nothing if the cursor is another program's.
std::optional<Bookmark> parse_bookmark(std::string_view cursor);

/// Moves a bookmark through a source. `symbols` is always the source's whole table.
class BookmarkKeeper {
 public:
  /// `playing` is anything besides the quotes that must be the same for a run to continue another.
  explicit BookmarkKeeper(std::uint64_t playing) : playing_(playing) {}

  /// Call it once, with the source's first quote.
  void open(const Quote& first, std::span<const std::string> symbols);
  void advance(std::span<const Quote> quotes, std::span<const std::string> symbols);
  void set_shift(std::chrono::seconds shift) { bookmark_.shift = shift; }

  const Bookmark& bookmark() const { return bookmark_; }

 private:
  std::uint64_t hash(const Quote& quote, std::span<const std::string> symbols);

  std::uint64_t playing_;
  Bookmark bookmark_;
  std::vector<std::uint64_t> symbol_hashes_;
};

}  // namespace comove::feeding
