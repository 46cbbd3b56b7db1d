#pragma once

#include <string_view>

#include "base/time.hpp"

namespace comove {

/// Where a node reports figures, from its own thread. This base class discards them. Names are
/// fixed snake_case words; a call costs a table lookup, so count batches and not quotes.
class Metrics {
 public:
  virtual ~Metrics() = default;
  /// Adds to the counter comove_NAME_total.
  virtual void add(std::string_view /*name*/, double /*amount*/) {}
  /// Sets the gauge comove_NAME.
  virtual void set(std::string_view /*name*/, double /*value*/) {}
  /// Adds a sample to the histogram comove_stage_seconds{stage=STAGE}.
  virtual void time(std::string_view /*stage*/, Duration /*taken*/) {}

  /// The processor time that this process has used. For figures only, never for decisions.
  virtual Duration cpu_time() const { return {}; }
};

}  // namespace comove
