#pragma once

#include <arrow/type_fwd.h>
#include <parquet/type_fwd.h>

#include <string>
#include <string_view>
#include <vector>

#include "files/bytes/table_types.hpp"
#include "files/parquet/cells.hpp"

namespace comove::parquet_files {

/// A key in the footer of each file that comove writes.
inline constexpr std::string_view kOwnMark = "comove";

/// How a file's columns stand in its text.
struct TableShape {
  struct Column {
    int place = 0;  ///< In the schema.
    CellStyle style;
  };

  /// The flat ones. The index of a pandas table comes first.
  std::vector<Column> columns;
  /// One row, or as many as pandas would write for columns with several levels.
  std::string headings;
  TableTypes types;
};

TableShape shape_of(const arrow::Schema& schema, const parquet::FileMetaData& footer,
                    const std::string& path);

}  // namespace comove::parquet_files
