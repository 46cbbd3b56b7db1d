#include "history/answer.hpp"

#include <isa-l/igzip_lib.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/error.hpp"

namespace comove::history {
namespace {

/// A shorter answer is not worth compressing.
constexpr std::size_t kLongAnswerBytes = 4 << 10;

std::string gzip(std::string& text) {
  // What does not compress is stored, with a few bytes for each block and for the whole.
  std::string packed(text.size() + text.size() / 1000 + ISAL_DEF_MAX_HDR_SIZE, '\0');
  std::vector<std::uint8_t> memory(ISAL_DEF_LVL1_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->level = 1;
  stream->level_buf = memory.data();
  stream->level_buf_size = memory.size();
  stream->next_in = reinterpret_cast<std::uint8_t*>(text.data());
  stream->avail_in = text.size();
  stream->next_out = reinterpret_cast<std::uint8_t*>(packed.data());
  stream->avail_out = packed.size();
  invariant(isal_deflate_stateless(stream.get()) == COMP_OK, "there is room for any outcome");
  return packed.substr(0, stream->total_out);
}

}  // namespace

Answer compressed(Answer answer) {
  if (answer.text.size() >= kLongAnswerBytes) answer.gzipped = gzip(answer.text);
  return answer;
}

}  // namespace comove::history
