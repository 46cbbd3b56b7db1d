#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "files/read_options.hpp"

/// A line has traded prices or adjusted ones. Once an input has shown which, a note in the line's
/// cursor says so: in a bookmark, after a topic's offsets, or by itself.
namespace comove::feeding {

/// Empty for no kind.
std::string prices_note(std::optional<PriceKind> kind);
std::optional<PriceKind> prices_in(std::string_view cursor);
/// What comes before the note.
std::string_view before_prices(std::string_view cursor);

/// The line's kind, once it has had the input. Throws Error if the two differ.
std::optional<PriceKind> join_prices(std::optional<PriceKind> line, std::optional<PriceKind> input);

}  // namespace comove::feeding
