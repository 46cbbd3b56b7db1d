#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/slot_series.hpp"
#include "measure/unit_kernel.hpp"

namespace comove {

/// Tells exactly whether any pairs of a window reach its threshold, and keeps nothing for a pair.
///
/// Each slot's series is rid of its mean and of the market, scaled to one fixed length, and rounded
/// to 16 bits. The product of two such series is their correlation, but for an error that the
/// rounding bounds. The few pairs within that bound of the threshold are settled from the returns.
class UnitSeries {
 public:
  /// Up to kTile slots, made ready to be multiplied with others.
  struct Block {
    Line<Vertex> slots{};
    std::vector<Line<std::int32_t>> packed;
    /// A bit for each row that is Form::kRounded, and for each that is Form::kUnrounded.
    std::uint64_t rounded = 0;
    std::uint64_t unrounded = 0;
  };

  /// Moves to any window. That is quickest if it follows the last one on the same Tape.
  void move_to(WindowPtr window, Crew& crew);

  const Window& window() const { return series_.window(); }

  /// Whether the slot can reach the threshold with any other: it has moved enough, and has
  /// variance.
  bool is_eligible(Vertex v) const { return forms_[v] != Form::kIneligible; }

  Block pack(std::span<const Vertex> slots) const;

  /// Sets words[c] to a bit for each row of the block that reaches the threshold with columns[c].
  void link(const Block& block, std::span<const Vertex> columns, std::uint64_t* words) const;

  /// For each set of slots, a score for every slot that rises with its mean correlation with them.
  /// It is rough, and decides no pair.
  using Scores = std::vector<std::int32_t>;
  std::vector<Scores> closeness(std::span<const std::vector<Vertex>> sets, Crew& crew) const;
  /// The members by their closeness to all of them, the least first.
  std::vector<Vertex> loosest_first(std::span<const Vertex> members) const;
  /// About the score of a mean correlation that is at the threshold.
  std::int32_t threshold_score() const { return low_; }

  /// Each slot's return in the window's newest step, and in the step that has just left it, for
  /// its own spread. The second is empty after a first move, or one to fewer slots.
  const Scores& entering() const { return entering_; }
  const Scores& leaving() const { return leaving_; }

 private:
  friend class CloseCalls;

  /// The length of a rounded series. No place passes 16 bits, and no sum of products 31.
  static constexpr double kLength = 32'000;

  enum class Form : std::uint8_t {
    kIneligible,
    kRounded,
    /// Its mean or the market is nearly all of it, so floats lose the rest. Its pairs are all
    /// settled from the returns.
    kUnrounded,
  };

  const std::int16_t* of(Vertex v) const {
    return units_.as<std::int16_t>() + v * series_.stride();
  }
  kernel::Shelf shelf() const { return {of(0), series_.stride()}; }
  /// How many entries a packed series has.
  std::size_t packed_length() const { return (window().length() + 1) / 2; }
  float round_slot(Vertex v, kernel::Fit fit);
  std::vector<std::int16_t> mean_series(std::span<const Vertex> slots) const;

  SlotSeries series_;
  Pages units_;
  std::vector<Form> forms_;
  /// A product of at most the first is no link, and one over the second is.
  std::int32_t low_ = 0;
  std::int32_t high_ = 0;
  Scores entering_;
  Scores leaving_;
  /// What `leaving_` will be.
  Scores oldest_;
};

}  // namespace comove
