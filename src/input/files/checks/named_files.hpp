#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "files/read/layout.hpp"

namespace comove {

/// Checks the symbols that were taken from files' names against the times that the files cover.
/// The pieces of one instrument follow each other, and different instruments overlap.
class NamedFiles {
 public:
  /// Takes the words in a file's unread columns. A lone file is checked at once.
  void add_words(const Layout& layout);

  /// A pattern is trusted to join files, as long as they are in one folder or at several venues.
  void add(const Layout& layout, bool by_pattern, UnixNanos first, UnixNanos last);

  /// Throws Error if two instruments seem to have one symbol, or one instrument two.
  void check() const;

  struct Span {
    std::string file;
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
    bool is_wide = false;
    bool is_guessed = false;
  };

 private:
  void check_words(bool names_overlap) const;

  /// Each column whose words change, with its file. And for each word, the symbols that have it.
  std::vector<std::pair<std::string, Layout::Words>> changing_;
  std::map<std::string, std::set<std::string>> users_;
  /// By symbol and undated_name(). Daily downloads of one series may well overlap.
  std::map<std::string, std::map<std::string, Span>> spans_;
};

}  // namespace comove
