#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "files/read/header.hpp"
#include "files/read/headings.hpp"

/// Questions about a file's columns, which every part of its layout asks.
namespace comove {

/// A column's number, from 0, or nothing if the file has no such column.
using FoundColumn = std::optional<std::size_t>;

bool has_key(const Header& header, std::string_view key);

/// Whether a heading_key() is one of those that name a time, a symbol, a price or another field.
bool is_known(std::string_view key);

/// Whether it is made of the words for one instrument's fields, as "adjclose" and "pxlast" are.
bool is_field(std::string_view key);

/// Whether a cell in the time's column says that its row holds the symbols.
bool labels_symbols(std::string_view cell);

/// TS, BP, MID and LOW are all listed.
bool could_be_ticker(std::string_view heading);

/// The best heading for the time in a row that may hold symbols. There T, TS and DT are symbols,
/// unless they come first.
FoundColumn find_time(Row row);

/// The close of a bar whose fields are o, h, l and c. In capitals, all four are symbols.
FoundColumn lettered_close(const Header& header);

/// The headings, as a message shows them.
std::string listed(const Header& header);

/// The column that `flag` names with `given`, or else the best of `usual`. Throws Error.
FoundColumn find_column(const Header& header, std::string_view flag, const std::string& given,
                        Keys usual);

/// What a flag must be given to name the column. Empty if there is none.
std::string name_for(const Header& header, FoundColumn column);

/// As find_column(), but it is an Error if two columns have that usual heading.
FoundColumn find_only_column(const Header& header, std::string_view flag, const std::string& given,
                             Keys usual);

/// The columns of folders, and those that --ignore-column names. Throws Error for one that a lone
/// file lacks.
std::set<FoundColumn> find_ignored(const Header& header, bool is_member, const Schema& schema);

/// A cell's price with either decimal mark, or 0. It serves to judge a sample, never for a quote.
double rough_price(std::string_view cell, char usual_mark = '.');

/// False for a column that is headed as splits, and divides the rows into sets for a model.
bool holds_splits(const Header& header, std::size_t column);

}  // namespace comove
