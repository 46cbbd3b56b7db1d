#pragma once

#include <optional>
#include <span>

#include "files/describe/find_header.hpp"
#include "files/read/layout.hpp"

namespace comove {

/// The layout of a table by the schema in `options`, with the checks that its rows are to get.
/// Unless that schema is a saved one, it is first completed with what the headings and the sample
/// prove. Throws Error, naming the flag that chooses, where there is more than one reading.
/// `header` gains the columns that the file's folders stand for.
Layout describe_table(std::string_view file, bool is_member, Header& header,
                      const ReadOptions& options);

/// Nothing if no price in the rows has a mark. Throws Error if those that have one leave it open.
std::optional<char> prove_decimal_mark(const Layout& layout, std::span<const Row> rows);

}  // namespace comove
