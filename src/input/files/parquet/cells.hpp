#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace comove::parquet_files {

/// Appends the cell of a row, which is not null, as CSV would have it.
using CellWriter = std::function<void(std::string& text, std::int64_t row)>;

/// What a file says of a column, beyond Arrow's type.
struct CellStyle {
  /// Its times are instants, also if the type has no zone.
  bool is_in_utc = false;
  /// Its times and empty sides are written as the plain format has them.
  bool is_plain = false;
};

/// Whether its values fit in cells. Lists and records do not.
bool is_flat(const arrow::DataType& type);

/// For a flat column, which outlives the result. No digit is lost: a float gets the shortest text
/// that gives it back, and a time its nanoseconds and its zone's offset. Throws Error.
CellWriter cells_of(const arrow::Array& column, CellStyle style);

/// Appends `cell`, quoted if it needs to be.
void append_text(std::string& text, std::string_view cell);

}  // namespace comove::parquet_files
