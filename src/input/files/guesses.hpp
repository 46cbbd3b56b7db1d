#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "files/layout.hpp"

namespace comove {

/// What a stream's first row left open, and a file's many rows would have settled. It finds the
/// first row that shows that the input has another reading.
class Guesses {
 public:
  struct Doubt {
    std::uint64_t line = 0;  ///< From 1, among the rows that were checked.
    std::string text;        ///< The cause, and the flag that settles it.
  };

  /// `layout` must outlive this. `options` are as the user gave them.
  Guesses(const Layout& layout, const Header& header, const ReadOptions& options);

  /// Takes the next whole rows.
  std::optional<Doubt> check(std::string_view rows);

 private:
  using Cells = std::span<const std::string_view>;

  void check_decimal_mark(Cells cells);
  void check_adjusted(Cells cells) const;
  void check_sides(Cells cells);
  void check_bars(Cells cells);

  const Layout& layout_;
  ReadOptions options_;
  std::uint64_t rows_ = 0;
  bool is_mark_open_;
  /// A column of adjusted prices that the first row left empty.
  std::optional<std::size_t> adjusted_;
  SideCounts sides_;
  /// By listing: whether its last row with one side alone had the bid.
  std::map<std::string, bool> lone_sides_;
  std::uint64_t side_changes_ = 0;
  bool may_be_bars_ = false;
  /// Only their gaps can show that the rows are bars, as in a wide table.
  bool may_be_ticks_ = false;
  TimeParser times_;
  BarLength bars_;
  std::map<std::string, UnixNanos> last_bars_;
};

}  // namespace comove
