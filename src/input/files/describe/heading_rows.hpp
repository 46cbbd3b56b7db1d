#pragma once

#include <span>
#include <vector>

#include "files/read/header.hpp"

/// A table may have several rows above its data: titles, symbols, names, sectors, fields and units.
namespace comove {

struct HeadingRow {
  HeadingRow(std::uint64_t number, Row row) : line(number), cells(std::move(row)) {}

  std::uint64_t line;
  Row cells;
};

/// How well cells would serve as symbols.
enum class Likeness { kNone, kName, kIsin, kTicker };
/// That of most of the cells that are not empty.
Likeness likeness_of(std::span<const std::string> cells);

/// Whether most cells after the first are the likes of Close or Volume.
bool names_fields(const Row& row);

/// Whether a row with a heading for the time is a long table's, which no other row adds to.
bool is_long_header(const Row& row, const Schema& schema);

/// The headings, their line and any fields. The row at `found` heads the time, and `first` is the
/// first row of data, or empty. Throws Error if two rows may hold the symbols.
Header choose_headings(std::string_view file, std::vector<HeadingRow> rows, std::size_t found,
                       const Row& first, const Schema& schema);

}  // namespace comove
