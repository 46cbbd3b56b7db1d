#pragma once

#include <string>
#include <string_view>

namespace comove {

/// Any bytes in double quotes, as valid UTF-8 that is fit for a message. Control characters and
/// bytes that are not UTF-8 become \xNN. Use it in place of fmt's {:?}, with which fmt 9 ends the
/// process on some malformed text.
std::string in_quotes(std::string_view text);

}  // namespace comove
