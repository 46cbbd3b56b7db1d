#pragma once

#include <optional>
#include <string_view>

#include "files/bytes/table_types.hpp"

namespace comove {

/// A kind of compression, or of table, that Input does not leave to libarchive.
class Decompressor {
 public:
  virtual ~Decompressor() = default;

  /// The next bytes, valid until the next call. Empty at the end. Throws Error.
  virtual std::string_view read() = 0;

  /// How far it is, from 0 to 1, if it reads its file by itself.
  virtual std::optional<double> share_read() const { return std::nullopt; }

  /// Null unless the bytes are the text of a table.
  virtual const TableTypes* types() const { return nullptr; }
};

}  // namespace comove
