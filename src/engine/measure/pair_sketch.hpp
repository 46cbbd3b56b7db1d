#pragma once

#include <atomic>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/anchor.hpp"
#include "measure/slot_series.hpp"

namespace comove {

/// Tells which pairs of one stripe reach a window's threshold, from one byte for each pair.
///
/// The byte is the pair's correlation a few steps ago, roughly (see Anchor). With the steps since,
/// it gives an estimate for today whose error has a bound. The few pairs that are within that bound
/// of the threshold are settled exactly, from the returns. So the answers depend on the last window
/// alone, never on the way there.
///
/// Each step makes a block's estimates longer and looser, so the blocks take turns to be renewed
/// from the whole window. That is most of the work, and prepare() does it before it is needed.
class PairSketch {
 public:
  explicit PairSketch(StripeId id) : id_(id) {}

  /// Starts the move to `window`, which has no fewer slots than the last.
  void begin(WindowPtr window, Crew& crew);

  /// Finishes the move for one block. Sets `linked` to a word for each of its columns, with a bit
  /// for each row that comes after the column and reaches the threshold with it. Call it once for
  /// every block after begin(), on any threads.
  void test_block(std::uint32_t index, std::vector<std::uint64_t>& linked);

  /// May take the place of test_block(), for a caller that asks only about some `pairs`, given as
  /// `linked` is. Clears the bits of those that are linked. While they are few, each is settled
  /// exactly, and the block's cells are neither kept up nor written.
  void drop_linked(std::uint32_t index, std::span<std::uint64_t> pairs);

  /// Renews one block that the next step would have to, or else a worn one; in a very wide market,
  /// one for each of the crew. Returns false if there was none.
  bool prepare(Crew& crew);

 private:
  struct Block {
    BlockId id;
    /// The slots of the rows. Slot 0 stands in for those that do not exist.
    Line<Vertex> rows{};
    /// By column.
    std::span<Line<std::int8_t>> cells;
    /// Null if the cells mean nothing.
    std::shared_ptr<Anchor> anchor;
    /// The position for which the block should be renewed next.
    std::uint64_t due = 0;
    /// Whether it is worth renewing before that, given spare time. A crash wears all blocks at
    /// once.
    bool is_worn = false;
  };

  std::uint32_t period() const;
  void grow();
  Block& block_of(Vertex row) { return blocks_[row / (kTile * id_.count)]; }
  void mend_replaced(Crew& crew);
  void mend_rows(std::span<const Vertex> rows, std::size_t tile,
                 std::span<std::atomic<bool>> spoilt);
  bool mend_columns(Block& block);
  bool any_held(const Line<Vertex>& slots, std::uint64_t chosen) const;
  void keep_eligible(const Block& block,
                     std::initializer_list<std::span<std::uint64_t>> sets) const;
  void renew(Block& block, std::uint64_t position);
  std::size_t estimate(const Block& block, std::span<std::uint64_t> linked,
                       std::span<std::uint64_t> doubtful) const;
  void settle(const Block& block, std::span<const std::uint64_t> doubtful,
              std::span<std::uint64_t> linked) const;

  StripeId id_;
  SlotSeries series_;
  /// Counts the steps.
  std::uint64_t position_ = 0;
  /// Whether prepare() has been called since the last move began.
  bool preparing_ = false;
  /// For the present window.
  std::shared_ptr<Anchor> now_;
  std::vector<Block> blocks_;
  /// Those of each block in turn. Only the last block ever gains columns.
  Pages cells_;
};

}  // namespace comove
