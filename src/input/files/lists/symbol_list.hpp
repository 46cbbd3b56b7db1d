#pragma once

#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace comove {

struct SymbolList {
  std::set<std::string> symbols;
  /// Those of them that the market lacks.
  std::set<std::string> unknown;
};

/// A table has no column of symbols, or several. The message lists them.
class UnclearColumn : public Error {
 public:
  using Error::Error;
};

/// Reads bare symbols or a table, as people paste or save them. docs/list-views.md has the rules.
/// `market` may be empty. `column` is a table's heading or a number from 1, or is empty. Throws
/// Error if the text has no sure reading.
SymbolList parse_symbol_list(std::string_view text, std::span<const std::string> market = {},
                             std::string_view column = {});

}  // namespace comove
