#pragma once

#include <arrow/result.h>

#include <string_view>

#include "base/error.hpp"

namespace comove::parquet_files {

/// These throw Error for a failure of Arrow's, as "`what`: its cause".
inline void check(const arrow::Status& status, std::string_view what) {
  if (!status.ok()) throw Error("{}: {}", what, status.message());
}

template <typename Value>
Value take(arrow::Result<Value> result, std::string_view what) {
  check(result.status(), what);
  return std::move(result).ValueUnsafe();
}

}  // namespace comove::parquet_files
