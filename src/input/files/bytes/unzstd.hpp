#pragma once

#include <zstd.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "files/bytes/decompressor.hpp"

namespace comove {

/// Decompresses zstd with libzstd. libarchive's own reader refuses what `zstd --long` writes.
class Unzstd : public Decompressor {
 public:
  static bool recognises(std::string_view start);

  /// `source` gives the compressed bytes, and nothing at their end. Messages say `name`.
  Unzstd(std::string name, std::function<std::string_view()> source);

  std::string_view read() override;

 private:
  std::string name_;
  std::function<std::string_view()> source_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), &ZSTD_freeDCtx};
  ZSTD_inBuffer input_{};
  std::vector<char> buffer_;
  bool inside_frame_ = false;
};

}  // namespace comove
