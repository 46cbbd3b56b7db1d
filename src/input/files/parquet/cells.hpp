#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace comove::parquet_files {

/// Appends the cell of a row, which is not null, as CSV would have it.
using CellWriter = std::function<void(std::string& text, std::int64_t row)>;

/// Whether its values fit in cells. Lists and records do not.
bool is_flat(const arrow::DataType& type);

/// For a flat column, which outlives the result. No digit is lost: a float gets the shortest text
/// that gives it back, and a time its nanoseconds and its zone's offset. Throws Error.
CellWriter cells_of(const arrow::Array& column, std::string_view heading);

/// Appends `cell`, quoted if it needs to be.
void append_text(std::string& text, std::string_view cell);

}  // namespace comove::parquet_files
