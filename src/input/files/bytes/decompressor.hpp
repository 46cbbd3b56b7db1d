#pragma once

#include <string_view>

namespace comove {

/// A kind of compression that Input does not leave to libarchive.
class Decompressor {
 public:
  virtual ~Decompressor() = default;

  /// The next bytes, valid until the next call. Empty at the end. Throws Error.
  virtual std::string_view read() = 0;
};

}  // namespace comove
