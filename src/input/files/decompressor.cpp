#include "files/decompressor.hpp"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <memory>
#include <span>
#include <vector>

#include "base/error.hpp"

namespace comove {
namespace {

/// libarchive's own gzip reader does not check the CRC, so with it a flipped bit becomes a wrong
/// price.
struct Gunzip {
  Gunzip() { isal_inflate_init(&state); }

  std::size_t unpack(std::string_view& input, std::span<char> output, const std::string& name) {
    if (!is_inside) {
      // Writers to tape and to pipes pad the end with zeros. Anything else is another gzip member.
      input.remove_prefix(std::min(input.find_first_not_of('\0'), input.size()));
      if (input.empty()) return 0;
      isal_inflate_reset(&state);
      state.crc_flag = ISAL_GZIP;
    }
    state.next_in = reinterpret_cast<std::uint8_t*>(const_cast<char*>(input.data()));
    state.avail_in = input.size();
    state.next_out = reinterpret_cast<std::uint8_t*>(output.data());
    state.avail_out = output.size();
    if (isal_inflate(&state) != ISAL_DECOMP_OK) {
      throw Error("{}: is damaged: it is not valid gzip data, or fails its checksum", name);
    }
    input.remove_prefix(input.size() - state.avail_in);
    is_inside = state.block_state != ISAL_BLOCK_FINISH;
    return output.size() - state.avail_out;
  }

  inflate_state state{};
  bool is_inside = false;
};

/// libarchive's own reader refuses what `zstd --long` writes.
struct Unzstd {
  Unzstd() {
    ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  std::size_t unpack(std::string_view& input, std::span<char> output, const std::string& name) {
    ZSTD_inBuffer from{input.data(), input.size(), 0};
    ZSTD_outBuffer to{output.data(), output.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context.get(), &to, &from);
    if (ZSTD_isError(status) != 0) {
      throw Error("{}: cannot be decompressed: {}", name, ZSTD_getErrorName(status));
    }
    input.remove_prefix(from.pos);
    is_inside = status != 0;
    return to.pos;
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(), &ZSTD_freeDCtx};
  bool is_inside = false;
};

/// A format's unpack() takes some of the input, and says how much output that gave.
template <typename Format>
ByteSource unpacked(const std::string& name, const ByteSource& packed) {
  return [name, packed, format = std::make_shared<Format>(), input = std::string_view{},
          output = std::vector<char>(256 << 10)]() mutable -> std::string_view {
    for (;;) {
      if (input.empty()) input = packed();
      const bool has_ended = input.empty();
      if (has_ended && !format->is_inside) return {};
      if (const std::size_t size = format->unpack(input, output, name))
        return {output.data(), size};
      if (has_ended && format->is_inside) throw Error("{}: is cut short", name);
    }
  };
}

}  // namespace

ByteSource decompress(std::string_view start, const std::string& name, const ByteSource& packed) {
  if (start.starts_with("\x1f\x8b\x08")) return unpacked<Gunzip>(name, packed);
  // The second is the frame of sizes with which pzstd starts.
  if (start.starts_with("\x28\xb5\x2f\xfd") || start.starts_with("\x50\x2a\x4d\x18")) {
    return unpacked<Unzstd>(name, packed);
  }
  return nullptr;
}

}  // namespace comove
