#pragma once

#include "files/table_file.hpp"

namespace comove {

/// `ts` becomes a time in nanoseconds, `bid` and `ask` exact decimals, `version` and `correlation`
/// numbers, and any other column text. An empty cell is null. A file that is not closed gets no
/// end, so that no reader takes it for a whole one.
std::unique_ptr<TableFile> create_parquet(const std::filesystem::path& path);

}  // namespace comove
