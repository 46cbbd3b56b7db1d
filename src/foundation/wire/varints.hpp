// Packed varints of Protocol Buffers, read and written with no branch on their lengths. The library
// has one for each byte, and mispredicts it at about every other number of a market.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace comove::wire {

/// How many varints end in these bytes.
std::size_t count_varints(std::string_view packed);

/// Adds the numbers of a packed field, which is in zigzag form if they have signs. Returns false if
/// it is malformed. For `Number` of 32 or 64 bits.
template <typename Number>
[[nodiscard]] bool read_varints(std::string_view packed,
                                google::protobuf::RepeatedField<Number>& numbers);

/// Appends a field that holds a message or text.
void append_field(int field, std::string_view bytes, std::string& message);

/// Appends a whole packed field, unless there are no numbers.
template <typename Number>
void append_varints(int field, const google::protobuf::RepeatedField<Number>& numbers,
                    std::string& message);

}  // namespace comove::wire
