#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

/// Lists the values in a line of JSON, each under its path.
class JsonFields {
 public:
  static constexpr std::string_view kPrefix = "prefix";

  struct Field {
    std::string path;
    /// A number as it is written, so that no digit is lost. Empty for null.
    std::string_view text;
  };

  JsonFields();
  ~JsonFields();

  /// Valid until the next call. Throws Error unless the line is one object, perhaps after a time.
  std::span<const Field> of(std::string_view line);

  /// Where the line's object starts, or npos.
  static std::size_t start_of(std::string_view line);

 private:
  class Walker;
  std::unique_ptr<Walker> walker_;
};

}  // namespace comove
