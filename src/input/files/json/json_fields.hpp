#pragma once

#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace comove {

/// Lists the values in a line of JSON, each under its path.
class JsonFields {
 public:
  static constexpr std::string_view kPrefix = "prefix";

  struct Field {
    std::string path;
    /// A number has all the digits that were written. Empty for null.
    std::string_view text;
  };
  /// Valid during the call that is given it.
  using Record = std::span<const Field* const>;
  using Lists = std::set<std::string, std::less<>>;

  JsonFields();
  ~JsonFields();

  /// Gives `take` one record, or one for each item of a list at the top or at one of `lists`, with
  /// the fields around that list. Paths do not number such items, and of other lists they have the
  /// first few. Without `lists` they have all.
  ///
  /// Throws Error, before any record, unless the line is one object or list, perhaps after a time.
  void read(std::string_view line, const Lists* lists, const std::function<void(Record)>& take);

  /// Where the line's object or list of objects starts, or npos.
  static std::size_t start_of(std::string_view line);

 private:
  class Walker;
  std::unique_ptr<Walker> walker_;
};

}  // namespace comove
