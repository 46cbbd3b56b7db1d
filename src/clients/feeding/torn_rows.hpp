#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "feeding/bookmark.hpp"

namespace comove::feeding {

/// A source's quotes, by their places from 0.
using PlacedQuotes = std::map<std::uint64_t, Quote>;

/// Finds what has become of a bookmark's open rows. A row counts as torn only if its quote is gone
/// from the source, and the digest shows that just one like it has come in its place.
class TornRows {
 public:
  explicit TornRows(const Bookmark& stored);

  /// Whether a quote of that time, as the bookmark hashes it, need be shown.
  bool concerns(UnixNanos time) const;
  /// Shows one of the source's quotes: of those that the bookmark would cover, and then of the
  /// rest.
  void see(const OpenQuote& description, const Quote& quote);

  /// The whole rows' quotes, if those are all that tells `passed` from the stored bookmark.
  std::optional<PlacedQuotes> completions(const Bookmark& passed);

 private:
  struct Candidate {
    OpenQuote description;
    Quote quote;
  };

  bool choose(std::size_t row, std::uint64_t excess, PlacedQuotes& chosen);

  const Bookmark& stored_;
  std::vector<OpenQuote> gone_;
  std::vector<Candidate> candidates_;
  bool was_displaced_ = false;
  std::size_t tries_ = 0;
};

}  // namespace comove::feeding
