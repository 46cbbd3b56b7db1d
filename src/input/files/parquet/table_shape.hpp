#pragma once

#include <arrow/type_fwd.h>

#include <span>
#include <string>
#include <vector>

namespace comove::parquet_files {

/// How a file's columns stand in its text.
struct TableShape {
  /// The flat ones, by their places in the schema. The index of a pandas table comes first.
  std::vector<int> columns;
  /// Ends each row: the cells from folders such as symbol=XOM, and a line end.
  std::string row_end;
  /// One row, or as many as pandas would write for columns with several levels.
  std::string headings;
};

TableShape shape_of(const arrow::Schema& schema, const std::string& path,
                    std::span<const std::string> named_columns);

}  // namespace comove::parquet_files
