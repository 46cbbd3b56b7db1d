#include "log/storage/compression.hpp"

#include <zstd.h>

#include "base/error.hpp"

namespace comove::log {

std::string compress(const google::protobuf::MessageLite& message) {
  constexpr int kLevel = 3;
  const std::string plain = message.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kLevel);
  invariant(ZSTD_isError(size) == 0, "zstd compresses within its own bound");
  packed.resize(size);
  return packed;
}

bool expand(std::string_view packed, google::protobuf::MessageLite& message) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size >= ZSTD_CONTENTSIZE_ERROR) return false;
  std::string plain(size, '\0');
  return ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) == size &&
         message.ParseFromString(plain);
}

}  // namespace comove::log
