#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "view/market_returns.hpp"
#include "view/tape.hpp"

namespace comove {

/// Makes the windows of a view over a list of symbols, from the whole market's Tape.
///
/// A symbol's slot is its position in the list, whether or not the market has it. The windows have
/// slices of their own, so what reads them costs in proportion to the list. In trading time a
/// version takes a place only if the list trades in it. A window depends on the tape's entries
/// alone, and not on when the list began to follow them.
class ListTape {
 public:
  /// None is empty, or comes twice.
  explicit ListTape(std::vector<std::string> symbols);

  /// The view's window at the tape's version. The tape is always the same one, reaches as far as
  /// the view, and is only read. If the view is market-neutral, `market` is of its kind, and
  /// otherwise null. The window has no id().
  WindowPtr follow(const Tape& tape, const wire::View& view, MarketReturns* market);

  /// Whether the last window lacked places only because the tape reaches no further back.
  bool is_cut_short(const Tape& tape) const {
    return positions_.size() < entries_.size() && tape.entries_.front().version != Version{};
  }

  /// Does ahead what it can of the next follow(). It may be left out.
  void prepare();

 private:
  void find_symbols(const Tape& tape);
  bool can_move_on(const Tape& tape, const wire::View& view) const;
  std::vector<Place> start_afresh(const Tape& tape, const wire::View& view, MarketReturns* market);
  void take_lead_in(const Tape& tape, MarketReturns* market);
  std::size_t count_spanned() const;
  SlicePtr part_of(const Slice& slice) const;
  std::vector<Jump> part_of(const Jumps& jumps) const;
  bool trades(const Slice& part, const Slice& whole) const;
  void take(const Tape& tape, std::size_t at, SlicePtr part, MarketReturns* market);
  void set_passed_over(Jumps jumps);
  std::shared_ptr<const wire::Step> narrow_step(const Tape& tape, const wire::View& view) const;

  std::shared_ptr<const Symbols> symbols_;
  /// By the list's own column, and in rising order.
  std::vector<std::uint64_t> keys_;
  std::vector<std::uint64_t> sorted_keys_;

  /// By slot: the symbol's column in the market. Then the state of the columns that it was found
  /// in.
  std::vector<Column> market_columns_;
  std::vector<Vertex> unknown_;
  std::optional<std::uint64_t> column_changes_;

  /// As many as the view reaches. The last of them have been taken from the tape, at `positions_`.
  std::deque<TapeEntry> entries_;
  std::deque<std::uint64_t> positions_;
  /// What has been passed over since the last of them, but for that in the tape's newest entry.
  Jumps passed_over_;
  std::optional<Track> recent_;
  std::optional<Track> earlier_;
  bool is_residual_ = false;
  std::uint64_t position_ = 0;
  /// The tape's, when it was last followed.
  std::uint64_t tape_epoch_ = 0;
  std::uint64_t tape_position_ = 0;
};

}  // namespace comove
