#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/catalog.hpp"

namespace comove {

/// The entry that holds the log's active format, in decimal. The change that writes it is the first
/// record in that format. A node follows it to learn in which format it may write.
inline constexpr std::string_view kFormatKey = "format/active";

std::uint32_t active_format(const Catalog& catalog);

}  // namespace comove
