#pragma once

#include <isa-l/igzip_lib.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "files/bytes/decompressor.hpp"

namespace comove {

/// Decompresses gzip with ISA-L. libarchive's own gzip reader does not check the CRC, so with it a
/// flipped bit becomes a wrong price.
class Gunzip : public Decompressor {
 public:
  static bool recognises(std::string_view start) { return start.starts_with("\x1f\x8b\x08"); }

  /// `source` gives the compressed bytes, and nothing at their end. Messages say `name`.
  Gunzip(std::string name, std::function<std::string_view()> source);

  std::string_view read() override;

 private:
  /// False if the source has ended.
  bool refill();
  void join_header();
  std::string_view pull();
  void set_input(std::string_view bytes);

  std::string name_;
  std::function<std::string_view()> source_;
  std::unique_ptr<inflate_state> state_;
  std::vector<char> buffer_;
  std::string joined_;
  bool is_at_header_ = true;
  bool has_source_ended_ = false;
};

}  // namespace comove
