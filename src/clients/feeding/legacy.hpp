#pragma once

#include <istream>
#include <optional>
#include <string_view>

#include "feeding/bookmark.hpp"

// The bookmarks that releases up to 0.6.0 stored. `format` is a cursor's first word.
namespace comove::feeding::legacy {

/// Reads what follows the format, up to the quotes that are not stored, which are in hexadecimal.
/// Nothing if the cursor is not of such a release.
std::optional<Bookmark> read_head(std::string_view format, std::istream& words);

/// Counts its quotes as left out, if the bookmark may have come from another log.
void allow_for_a_move(std::string_view format, Bookmark& bookmark);

}  // namespace comove::feeding::legacy
