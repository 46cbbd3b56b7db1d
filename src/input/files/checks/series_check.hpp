#pragma once

#include <span>
#include <string>
#include <string_view>

#include "files/read/batch.hpp"

/// Checks what was read against what one instrument's prices would do, whatever the headings say.
namespace comove {

/// The cause and its remedies, if a column splits a symbol's rows into much steadier series.
/// The quotes are in the file's order, and their rows start at `starts` in `text`.
std::optional<Misreading> find_mixed_series(const Layout& layout, const Batch& batch,
                                            std::string_view text,
                                            std::span<const std::size_t> starts);

/// The columns of a wide table that are one series, as a bid and an ask or a bar's prices are. The
/// lower of a pair comes first. Empty if the columns can be separate instruments.
std::vector<std::size_t> find_one_series(const Layout& layout, const Header& header);

/// The flags that read apart the rows that differ in `column`, of which `value` is the usual kind.
std::string advise_on_column(const Layout& layout, std::size_t column, std::string_view value);

}  // namespace comove
