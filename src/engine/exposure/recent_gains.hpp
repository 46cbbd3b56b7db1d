// What a book has gained in its last steps, for rules. See spec/arithmetic.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "exposure/return_history.hpp"
#include "exposure/usual_gains.hpp"

namespace comove::risk {

/// A book from some version on: the positions that it had then, and its later trades in order.
struct BookPast {
  PositionsPtr positions;
  std::vector<NewValue> trades;
};

/// Follows one book step by step, with one pass over its positions for each. What it tells depends
/// only on the steps and the trades, and not on when it began.
class RecentGains {
 public:
  /// A rule needs the steps after a version, and perhaps their deviations.
  struct Need {
    Version after;
    bool deviations = false;
  };

  /// A gain with no gaps in it, and the deviation that it has.
  struct Measured {
    double gain = 0;
    double deviation = 0;
    std::uint32_t usual_days = 0;
  };

  struct Name {
    std::uint64_t key = 0;
    std::string_view symbol;
    double gain = 0;
  };

  /// The last step that it has had.
  Version at() const { return at_; }

  /// The version from which follow() needs the book's past, if it does.
  std::optional<Version> past_needed(const ReturnHistory& history, const Need& need) const;

  /// Moves on to the history's version, at which the book has those positions.
  void follow(const HistoryPtr& history, const Need& need, const PositionsPtr& positions,
              const BookPast* past);

  // The rest is of the steps after a version that follow() was told is needed.

  double gain(Version after) const;
  /// The same without the gaps.
  double gain_in_hours(Version after) const;
  /// Empty if there is nothing yet to tell the deviation by.
  std::optional<Measured> measure(Version after);
  /// Each instrument that gained or lost. The symbols last until the next follow().
  std::vector<Name> names(Version after, bool with_gaps) const;

 private:
  /// Money is in units of kReturnUnit here.
  struct Step {
    Version version;
    /// As in StepMoves.
    std::uint32_t scale = 0;
    double gain = 0;
    double of_gaps = 0;
    /// As UsualGains gives it for the positions of this step, or else 0.
    double unit_deviation = 0;
    /// What was added to the positions just before it.
    Positions changes;
    /// The keys of the positions that have an undoing in it, and then its moves.
    std::vector<std::uint64_t> undone;
    MovesPtr moves;
  };
  using Visit = absl::FunctionRef<void(const Step&, std::uint64_t key, double extra)>;

  /// What the undoings add, of the jumps after that version.
  void for_each_extra(Version after, bool with_gaps, const Visit& visit) const;

  bool has(const ReturnHistory& history, const Need& need) const;
  bool is_weighed(const ReturnHistory& history, const Need& need) const;
  void take(const MovesPtr& moves, const PositionsPtr& positions);
  void look_up(const std::shared_ptr<const Numbering>& numbering, bool has_traded);
  std::optional<Measured> measure_by_window(Version after);

  HistoryPtr history_;
  /// It has the steps after this version, up to `at_`.
  Version since_;
  Version at_;
  /// The longest time that a rule has needed.
  std::chrono::seconds span_{};
  std::deque<Step> steps_;
  PositionsPtr positions_;

  /// The positions again, as the pass reads them.
  std::shared_ptr<const Numbering> numbering_;
  std::vector<std::uint32_t> numbers_;
  std::vector<double> values_;

  bool has_deviations_ = false;
  UsualGains usual_;
  GainSeries window_gains_;
};

}  // namespace comove::risk
