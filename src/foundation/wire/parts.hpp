// Finds the messages and texts in an encoded message, without decoding the rest.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace comove::wire {

/// The next of that field in `rest`, which then starts after it. Nothing if there is none before
/// the end, or before anything that is malformed.
std::optional<std::string_view> take_part(std::string_view& rest, int field);

/// The first, or else empty text.
inline std::string_view part_of(std::string_view message, int field) {
  return take_part(message, field).value_or(std::string_view{});
}

/// The message with only those of that field that pass the test. What is malformed stays so.
std::string filter_parts(std::string_view message, int field,
                         const std::function<bool(std::string_view)>& keeps);

}  // namespace comove::wire
