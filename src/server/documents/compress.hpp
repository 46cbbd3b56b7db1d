#pragma once

#include <string>
#include <string_view>

namespace comove::documents {

enum class Framing {
  kGzip,
  /// Blocks of deflate that refer to nothing before them, and end on a byte with more to follow.
  kOpenBlocks,
};

std::string compress(std::string_view text, Framing framing);

}  // namespace comove::documents
