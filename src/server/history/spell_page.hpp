#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "history/history.hpp"
#include "history/spells.hpp"

namespace comove::history {

/// What a search has found of the newest part of its range. All of it has the newest first.
struct SpellPage {
  std::vector<Spell> spells;
  /// The end of what is left of the range.
  std::optional<Version> earlier;
  /// The versions that have results.
  std::vector<Run> runs;
};

/// Replies with the page in JSON, and its gaps. A spell ends at any but one with no quotes. The
/// page is cut short if it then has over `limit` spells, or if its gaps take too long to explain.
void describe_page(History& history, const Range& range, SpellPage page, std::size_t limit,
                   const Reply& reply);

}  // namespace comove::history
