#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/step.pb.h"
#include "graph/graph.hpp"
#include "view/places.hpp"
#include "view/slot_sums.hpp"

namespace comove {

namespace usual {
class Past;
using PastPtr = std::shared_ptr<const Past>;
}  // namespace usual

/// Who holds each slot at one version. A slot is a vertex of the graph.
struct Symbols {
  /// Empty for a vacant slot.
  std::vector<std::string> names;
  /// The numbers that stand for the names in digests. 0 for a vacant slot.
  std::vector<std::uint64_t> keys;
  std::vector<Column> columns;
  /// Of all the slots with their holders.
  std::uint64_t hash = 0;
};

/// Exact sums over the window of the market. All 0 unless the view is market-neutral.
struct MarketMoments {
  __int128_t sum = 0;
  __int128_t squares = 0;
};

class Window;
using WindowPtr = std::shared_ptr<const Window>;

/// One view's window at one version. It never changes once Tape has made it, so it may be kept
/// while later steps arrive, and read on any thread. Neighbours share their slices.
class Window {
 public:
  /// The step that closed the window, without its returns and symbols.
  const wire::Step& step() const { return *step_; }
  Version version() const { return to_version(step_->version()); }
  const wire::Settings& settings() const { return step_->settings(); }
  const wire::View& view() const { return settings().views(view_index_); }

  /// Equal on two nodes only if their windows give the same graph on the same vertices.
  std::uint64_t id() const { return id_; }

  /// The number of slots, vacant ones included.
  Vertex instruments() const { return sums_->size(); }
  const Symbols& symbols() const { return *symbols_; }

  /// Oldest first.
  std::span<const Place> places() const { return places_.all(); }
  std::uint32_t length() const { return places().size(); }

  /// How many places its tape had been given when it made this window.
  std::uint64_t position() const { return position_; }

  /// By how many places it has moved on from `other`, if all its others are the very same slices.
  std::optional<std::size_t> places_since(const Window& other) const;

  /// The instrument's return in this view at one of this window's places: see within_cap().
  std::int32_t at(const Place& place, Vertex v) const {
    return within_cap(place.view[symbols_->columns[v]], cap(v));
  }

  /// The same for as many slots from `first` on as `out` has room for.
  void read(const Place& place, Vertex first, std::span<std::int32_t> out) const;

  /// Its one-step return there, never capped or clamped.
  std::int32_t step_at(const Place& place, Vertex v) const {
    return (*place.step_returns)[symbols_->columns[v]];
  }

  /// Gives `visit` each slot in turn, with a copy of its values in those slices of the places.
  /// Slots in rising order are read quickest.
  void for_each_series(SlicePtr Place::*slices, std::span<const Vertex> slots,
                       absl::FunctionRef<void(Vertex, std::span<std::int32_t>)> visit) const;

  /// The bound on the size of its returns. Below kReturnLimit only in a robust view, and above it
  /// only if at() gives the coarser unit.
  std::int32_t cap(Vertex v) const { return caps_.empty() ? kReturnLimit : caps_[v]; }
  /// By slot. Empty in a view whose caps are always kReturnLimit.
  std::span<const std::int32_t> caps() const { return caps_; }
  Moments moments(Vertex v) const { return sums_->moments(v); }
  const MarketMoments& market() const { return market_; }

  /// How many of the instrument's one-step returns are not 0.
  std::uint32_t moves(Vertex v) const { return sums_->moves(v); }

  /// The Growth of its price since the step before the first place, gaps included.
  std::int64_t price_change(Vertex v) const { return sums_->price_change(v); }

  /// Whether it has moved often enough in this window to have edges.
  bool moves_enough(Vertex v) const { return moves(v) >= moves_needed_; }

  /// How many slots have moved, and often enough.
  Vertex count_moving() const { return sums_->count_moving(std::max(moves_needed_, 1U)); }

  /// The least correlation that links a pair in this window.
  std::uint32_t threshold_e4() const { return threshold_e4_; }

  /// The same series under another threshold. Its id() is no longer true of it.
  Window with_threshold(std::uint32_t threshold_e4) const {
    Window copy = *this;
    copy.threshold_e4_ = threshold_e4;
    return copy;
  }

  /// Of a residual view: the same window with these slots' series negated. Its id() is no longer
  /// true of it, and it has no before().
  Window with_negated(std::span<const Vertex> slots) const;

  /// In an emerging view, the long window that ends where this one starts, and otherwise null.
  const WindowPtr& earlier() const { return earlier_; }

  /// Whether `v` had no usable quote in the last max_gap steps.
  bool quiet(Vertex v) const {
    const std::string& bits = step_->quiet();
    return v / 8 < bits.size() && ((bits[v / 8] >> (v % 8)) & 1) != 0;
  }

  /// Whether under 90% of the places, here or in earlier(), hold a price move.
  bool warming_up() const;

  /// Whether these instruments traded in under 90% of this window or of earlier(), whatever the
  /// others did. They trade in a stretch of some ten places if over a third of them move in it.
  bool warming_up(std::span<const Vertex> members) const;

  /// In trading time: whether its version took no place, so that it stands still.
  bool is_closed() const { return places().back().version != version(); }

  /// How many of the newest places hold no price move.
  std::uint32_t unmoved_places() const;

  /// How many returns were clamped, here and in earlier().
  std::uint64_t clamped() const;

  /// Tells the user if the market is closed, or the data too sparse for the step or too wide for
  /// the cluster, and then `more`.
  std::string notice(std::string more = {}) const;

  /// The step's lines, each with the late quotes that affect this window.
  std::span<const wire::LineReport> lines() const { return lines_; }

  /// The market days before its own, or null. See Tape::set_past().
  const usual::PastPtr& past() const { return past_; }

  /// Whether a ListTape made it.
  bool is_of_list() const { return is_of_list_; }
  /// The places before it that the tape has, oldest first. Only for a list's window that follows no
  /// other, and for the market's windows on a Tape::with_lead_in().
  std::span<const Place> before() const { return before_; }
  static constexpr std::size_t kMostBefore = 120;
  /// Of a list: the slots of the symbols that hold none in the market, and have not moved within
  /// its reach.
  std::span<const Vertex> unknown() const { return unknown_; }

 private:
  friend class ListTape;
  friend class Tape;
  friend class Track;

  std::string standstill_notice() const;
  std::string spacing_advice() const;
  void apply_caps(Vertex first, std::span<std::int32_t> returns) const;

  std::shared_ptr<const wire::Step> step_;
  int view_index_ = 0;
  std::uint64_t id_ = 0;
  std::shared_ptr<const Symbols> symbols_;
  Places places_;
  std::uint64_t position_ = 0;
  std::shared_ptr<const SlotSums> sums_;
  std::vector<std::int32_t> caps_;
  MarketMoments market_;
  std::uint32_t moves_needed_ = 1;
  std::uint32_t threshold_e4_ = 0;
  WindowPtr earlier_;
  /// The least time between recent arrivals of prices, or 0 if too few have been seen.
  std::chrono::seconds spacing_{};
  std::vector<wire::LineReport> lines_;
  std::uint64_t gaps_left_out_ = 0;
  bool is_of_list_ = false;
  std::vector<Place> before_;
  std::vector<Vertex> unknown_;
  usual::PastPtr past_;
};

}  // namespace comove
