#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace comove {

/// Gives the next bytes, valid until the next call, and nothing at their end. Throws Error.
using ByteSource = std::function<std::string_view()>;

/// What `packed` holds, if its first bytes, `start`, are gzip or zstd, which Input does not leave
/// to libarchive. Otherwise null. Messages say `name`.
ByteSource decompress(std::string_view start, const std::string& name, const ByteSource& packed);

}  // namespace comove
