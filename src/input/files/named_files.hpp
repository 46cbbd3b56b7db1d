#pragma once

#include <map>
#include <string>

#include "base/time.hpp"

namespace comove {

/// Checks the symbols that were taken from files' names against the times that the files cover.
/// The pieces of one instrument follow each other, and different instruments overlap.
class NamedFiles {
 public:
  void add(const std::string& file, const std::string& symbol, UnixNanos first, UnixNanos last);

  /// Throws Error if two instruments seem to have one symbol, or one instrument two.
  void check() const;

  struct Span {
    std::string file;
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
  };

 private:
  /// By symbol and undated_name(). Daily downloads of one series may well overlap.
  std::map<std::string, std::map<std::string, Span>> spans_;
};

}  // namespace comove
