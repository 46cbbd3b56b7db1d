#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "files/bytes/decompressor.hpp"

namespace comove {

bool is_parquet(std::string_view start);

// These give a Parquet table as CSV, so that it is described and checked like any other. Other
// threads decode a few batches ahead. Messages say `name`.

std::unique_ptr<Decompressor> open_parquet(const std::string& name,
                                           const std::filesystem::path& file);

/// Parquet is read from its end, so what `source` gives is first copied to a temporary file.
std::unique_ptr<Decompressor> open_parquet(const std::string& name,
                                           const std::function<std::string_view()>& source);

}  // namespace comove
