#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/crew.hpp"
#include "comove/farm.pb.h"
#include "graph/stripes.hpp"
#include "measure/pair_sketch.hpp"
#include "measure/rounded_series.hpp"
#include "view/window.hpp"

namespace comove {

/// One stripe of one view's graph: it turns windows into flips, whatever the kind of view. Its
/// edges depend on the last window alone, never on the way there.
class Stripe {
 public:
  /// The crew is borrowed. Each stripe has a copy of the window's returns, so one stripe with a
  /// crew needs less memory than one for each thread.
  explicit Stripe(StripeId id = {}, Crew& crew = Crew::alone())
      : id_(id), crew_(&crew), recent_(id) {}

  /// Moves to any window, and returns the change. That is a snapshot the first time, and whenever
  /// the window has fewer slots than the last, because then the stripe starts afresh.
  wire::StripeUpdate advance(WindowPtr window);

  /// Does a few milliseconds of the next step's work. Returns false if none was left. It may be
  /// called any number of times, or never: that changes no flip.
  bool prepare();

  /// The change from the empty graph. Not before the first advance().
  wire::StripeUpdate snapshot() const;

  /// Null before the first advance().
  const WindowPtr& window() const { return window_; }

 private:
  /// In place of a sketch, for an emerging view's short window. Every step changes so much of that
  /// that it is quicker to multiply all pairs afresh.
  struct Scan {
    void begin(WindowPtr window, Crew& crew);
    /// As that of a PairSketch.
    void test_block(BlockId block, std::vector<std::uint64_t>& linked) const;

    SlotSeries series;
    RoundedSeries rounded;
    /// All, in rising order.
    std::vector<Vertex> slots;
  };

  void keep_new(std::uint32_t index, std::vector<std::uint64_t>& linked);
  wire::StripeUpdate describe(const Window* base, std::string flips) const;

  StripeId id_;
  Crew* crew_;
  WindowPtr window_;
  PairSketch recent_;
  std::optional<Scan> scan_;
  /// For an emerging view.
  std::optional<PairSketch> earlier_;
  /// For each block, a word for each column.
  std::vector<std::vector<std::uint64_t>> edges_;
};

}  // namespace comove
