#pragma once

#include <string>
#include <string_view>

#include "files/checks/census.hpp"

namespace comove {

/// A stream is read by the schema that its headings and first row give. Its first 2 MiB are
/// described again as they grow, and get a file's checks. Later rows do not: by then the reading is
/// proved, and one odd print must not end a live line.
class Opening {
 public:
  /// `layout` must outlive this. `headings` is all the text above the first row, and `given` are
  /// the options as the user gave them.
  Opening(const Layout& layout, std::string_view headings, ReadOptions given)
      : layout_(layout), given_(std::move(given)), text_(headings) {}

  void add(std::string_view rows) {
    if (!is_over_) text_ += rows;
  }

  /// The first of the next rows with a price such as 1,234, before any has proved the decimal mark.
  std::optional<Misreading> find_unclear_price(std::string_view rows);

  /// Throws Error if the rows so far, which `census` has counted, are being misread.
  void check(const Census& census, bool is_end);

 private:
  void check_as_file(std::string_view text) const;
  /// The cause and the remedy, if the rows so far prove another schema than the first did.
  std::string find_change(const Layout& layout, const Header& header, const Batch& batch) const;

  const Layout& layout_;
  ReadOptions given_;
  std::string text_;
  std::size_t checked_ = 0;
  bool is_over_ = false;
};

}  // namespace comove
