#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/settings.pb.h"

namespace comove {

class Tape;
namespace wire {
class Step;
}

/// Which windows of a file or a log to look at, and how.
struct Selection {
  /// Both ends are included.
  Version from = Version::min();
  Version to = Version::max();
  /// Empty for the first.
  std::string view;
  /// If there are any, the view is over these alone, as a list view is. Sorted, each once.
  std::vector<std::string> symbols;
  /// A cluster's list view, which is looked at in place of the recorded views.
  std::optional<wire::View> list_view;

  /// Gives a slot to every instrument that has moved, even if it has too few moves for an edge.
  bool has_every_mover = false;
  /// If not 0, windows before `from` are given too: at least those of this many places.
  std::uint32_t lead_in = 0;
  /// Whether the market days before `from` are read too, for Window::past().
  bool recalls_past = false;
  /// If set, it is shown the whole market before each window of a market-neutral list.
  std::function<void(const Tape&, const wire::View&)> on_market;

  /// If set, it is shown each step that the tape has taken.
  std::function<void(const wire::Step&)> on_step;
  /// If set, it is shown the whole market's tape just before each window is given.
  std::function<void(const Tape&)> on_tape;

  /// Any that is set replaces the recorded setting.
  std::optional<std::uint32_t> threshold_e4;
  std::optional<bool> market_neutral;
  std::optional<std::uint32_t> horizon;
  std::optional<bool> robust;
  std::optional<bool> emerging;
  std::optional<bool> residual;
  /// A packed table of factors, which replaces the recorded or fitted ones. Empty for none.
  std::string factors;
  /// The view's own window if it has one, and otherwise the cluster's.
  std::optional<std::uint32_t> window;
  std::optional<bool> trading_time;
  std::optional<std::uint32_t> min_moves;
  std::optional<std::uint32_t> groups;
  std::optional<std::uint32_t> min_size;

  /// Whether a recorded step's slots, and how far back it reaches, may not suit these settings.
  bool changes_reach() const {
    return horizon || emerging || residual || window || trading_time || min_moves;
  }

  /// Throws Error if the result is invalid.
  wire::Settings applied_to(wire::Settings settings) const;

  /// `list_view` as it is to be looked at under those settings.
  wire::View list_view_in(const wire::Settings& settings) const;

 private:
  /// Returns whether `window` is left to be the cluster's.
  bool alter(wire::View& chosen) const;
};

}  // namespace comove
