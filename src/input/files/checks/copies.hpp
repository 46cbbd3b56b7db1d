#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "files/read/layout.hpp"

namespace comove {

/// Finds the files of a folder or an archive that hold another's rows once more: a link, a copy,
/// `a.csv.gz` beside `a.csv`, or an earlier state of a file that has grown. Files are compared by
/// what they hold. Equal text is no copy if the files' names give it other symbols or dates.
class Copies {
 public:
  struct Copy {
    std::string of;
    /// How many of its lines that file has. If absent, it has them all.
    std::optional<std::uint64_t> lines;
  };

  /// Takes the input's next file. `rows` are its first, and with `is_whole` all of them.
  std::optional<Copy> take(const Layout& layout, std::string_view rows, bool is_whole,
                           const ReadOptions& options);

 private:
  struct File {
    std::string name;
    /// Of its rows, if they were given whole.
    std::optional<std::size_t> hash;
    /// An archive may hold one name twice, and then only the first can be opened again.
    bool has_own_name = false;
  };

  /// By the symbol, time and prices of their first quote.
  std::map<std::tuple<std::string, UnixNanos, Price, Price>, std::vector<File>> files_;
  std::set<std::string> names_;
};

}  // namespace comove
