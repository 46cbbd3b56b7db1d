#pragma once

#include <cstdint>
#include <filesystem>

#include "base/quote_source.hpp"

namespace comove {

/// Writes all of `source` as a plain quote file, of the kind that create_table() makes. Returns the
/// number of quotes. Throws Error.
std::uint64_t write_quote_file(const std::filesystem::path& path, QuoteSource& source);

}  // namespace comove
