#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/header.hpp"
#include "files/price_text.hpp"
#include "files/read_options.hpp"
#include "files/time_text.hpp"

namespace comove {

/// How one file's rows become quotes. Columns count from 0.
struct Layout {
  /// One quote of each row. A long file has one, and a wide table one for each symbol.
  struct Series {
    std::size_t bid = 0;
    std::size_t ask = 0;
    /// Unless the layout has a symbol column.
    std::string symbol;
  };

  std::string file;
  char separator = ',';
  Row headings;
  std::size_t time = 0;
  std::optional<std::size_t> date;
  std::optional<std::size_t> symbol;
  std::optional<std::size_t> suffix;
  std::vector<Series> series;
  TimeStyle time_style;
  PriceStyle price_style;
  /// For ReadReport::notes.
  std::vector<std::string> notes;
};

/// Decides what the columns mean. `is_member` says that the file is one of a folder or an archive.
/// Throws Error, naming the flag that would settle it, where there is more than one reading.
Layout choose_layout(std::string_view file, bool is_member, const Header& header,
                     const ReadOptions& options);

}  // namespace comove
