#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "files/header.hpp"
#include "files/headings.hpp"

/// Questions about a file's columns, which every part of its layout asks.
namespace comove {

/// A column's number, from 0, or nothing if the file has no such column.
using FoundColumn = std::optional<std::size_t>;

bool has_key(const Header& header, std::string_view key);

/// Whether a heading_key() is one of those that name a time, a symbol, a price or another field.
bool is_known(std::string_view key);

/// TS, BP, MID and LOW are all listed.
bool could_be_ticker(std::string_view heading);

/// The close of a bar whose fields are o, h, l and c. In capitals, all four are symbols.
FoundColumn lettered_close(const Header& header);

/// The headings, as a message shows them.
std::string listed(const Header& header);

/// The column that `flag` names with `given`, or else the best of `usual`. Throws Error.
FoundColumn find_column(const Header& header, std::string_view flag, const std::string& given,
                        Keys usual);

/// The same, but it is an Error if two columns have that usual heading.
FoundColumn find_only_column(const Header& header, std::string_view flag, const std::string& given,
                             Keys usual);

/// A cell's price with either decimal mark, or 0. It serves to judge a sample, never for a quote.
double rough_price(std::string_view cell, char usual_mark = '.');

/// The new shares for one old that a cell states, as in 1.5, 0.1 or 3:2. It is 0 if there is no
/// split, or one too small to tell from a day's move. Throws Error if the cell cannot be read.
double split_ratio(std::string_view cell, char usual_mark);

/// False for a column that is headed as splits, and divides the rows into sets for a model.
bool holds_splits(const Header& header, std::size_t column);

}  // namespace comove
