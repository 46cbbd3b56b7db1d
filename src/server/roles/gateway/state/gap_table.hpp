#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>

#include "comove/record.pb.h"

namespace comove {

/// Remembers which versions were empty and when each view was not in force, so that a result can
/// say why the versions before it have none. Only the gateways see every step: a judge that has
/// restarted or fallen behind knows no more than its window.
class GapTable {
 public:
  /// Beyond this the oldest is forgotten, and a result that reaches back so far says so.
  static constexpr int kMaxGaps = 4096;

  GapTable() = default;
  explicit GapTable(wire::GapBookState state) : state_(std::move(state)) {}
  const wire::GapBookState& state() const { return state_; }

  /// Takes every step, in order. `losses` are where sites' prices are known to be lost.
  void add(const wire::Step& step, std::span<const wire::LineHole> losses = {});

  /// Takes every change of the settings. `sealed` is the version of the last step.
  void add(const wire::Settings& settings, std::int64_t sealed);

  /// The version up to which the view can have no more results, or 0. See wire::Removal.
  std::int64_t closed_until(const std::string& view) const;

  /// Sets the result's `gaps` to those of its view between `follows` and its version.
  void explain(wire::Result& result) const;

  /// The last version that each view was in force for, if `settings` no longer have it. `sealed` is
  /// the version of the last step.
  std::map<std::string, std::int64_t> removed_views(const wire::Settings& settings,
                                                    std::int64_t sealed) const;

 private:
  void note_views(const wire::Step& step);
  wire::Gap& open(std::int64_t after, const std::string& absent_view);

  wire::GapBookState state_;
};

}  // namespace comove
