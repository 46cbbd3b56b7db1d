#include "files/bytes/unzstd.hpp"

#include "base/error.hpp"

namespace comove {

bool Unzstd::recognises(std::string_view start) {
  // The second is any of the sixteen frames to skip, such as the one with which pzstd starts.
  return start.starts_with("\x28\xb5\x2f\xfd") ||
         (start.size() > 3 && (start[0] & 0xf0) == 0x50 && start.substr(1, 3) == "\x2a\x4d\x18");
}

Unzstd::Unzstd(std::string name, std::function<std::string_view()> source)
    : name_(std::move(name)), source_(std::move(source)), buffer_(256 << 10) {
  ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax,
                         ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
}

std::string_view Unzstd::read() {
  ZSTD_outBuffer output{buffer_.data(), buffer_.size(), 0};
  while (output.pos == 0) {
    if (input_.pos == input_.size) {
      const std::string_view bytes = source_();
      input_ = {bytes.data(), bytes.size(), 0};
    }
    if (input_.size == 0 && !inside_frame_) {
      break;
    }
    const std::size_t status = ZSTD_decompressStream(context_.get(), &output, &input_);
    if (ZSTD_isError(status) != 0) {
      throw Error("{}: cannot be decompressed: {}", name_, ZSTD_getErrorName(status));
    }
    inside_frame_ = status != 0;
    if (input_.size == 0 && output.pos == 0 && inside_frame_) {
      throw Error("{}: is cut short", name_);
    }
  }
  return {buffer_.data(), output.pos};
}

}  // namespace comove
