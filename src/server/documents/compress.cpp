#include "documents/compress.hpp"

#include <isa-l/igzip_lib.h>

#include <cstdint>
#include <memory>

#include "base/error.hpp"

namespace comove::documents {

std::string compress(std::string_view text, Framing framing) {
  // What does not compress is stored, with a few bytes for each block and for the whole.
  std::string packed(text.size() + text.size() / 1000 + ISAL_DEF_MAX_HDR_SIZE, '\0');
  const auto memory = std::make_unique_for_overwrite<std::uint8_t[]>(ISAL_DEF_LVL1_DEFAULT);
  const auto stream = std::make_unique_for_overwrite<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = framing == Framing::kGzip ? IGZIP_GZIP : IGZIP_DEFLATE;
  stream->flush = framing == Framing::kGzip ? NO_FLUSH : FULL_FLUSH;
  stream->level = 1;
  stream->level_buf = memory.get();
  stream->level_buf_size = ISAL_DEF_LVL1_DEFAULT;
  stream->next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  stream->avail_in = text.size();
  stream->next_out = reinterpret_cast<std::uint8_t*>(packed.data());
  stream->avail_out = packed.size();
  invariant(isal_deflate_stateless(stream.get()) == COMP_OK, "there is room for any outcome");
  return packed.substr(0, stream->total_out);
}

}  // namespace comove::documents
