#pragma once

#include <array>
#include <string>
#include <string_view>

#include "comove/log.pb.h"
#include "runtime/env.hpp"
#include "runtime/trail.hpp"

namespace comove {

/// A node's wire::Vitals are of this last stretch of time, and its absences of the longer one.
inline constexpr Duration kVitalsSpan = 10s;
inline constexpr Duration kAbsenceSpan = 60s;

/// One way of being slow but alive.
struct Symptom {
  std::string_view name;
  float (wire::Vitals::*figure)() const;
  void (wire::Vitals::*set_figure)(float);
  /// From here on it shows at the screens.
  float bound;
  /// What is said of a node that has it, with a place for the figure times `scale`.
  std::string_view complaint;
  float scale;

  float of(const wire::Vitals& vitals) const { return (vitals.*figure)(); }
  bool shows_in(const wire::Vitals& vitals) const { return of(vitals) >= bound; }
};

inline constexpr Symptom kStalls{"stalls",
                                 &wire::Vitals::still,
                                 &wire::Vitals::set_still,
                                 0.04F,
                                 "stands still {:.0f}% of the time",
                                 100};
inline constexpr Symptom kSlowSyncs{"disk",
                                    &wire::Vitals::sync_s,
                                    &wire::Vitals::set_sync_s,
                                    0.02F,
                                    "takes {:.0f} ms to sync its disk",
                                    1000};
inline constexpr Symptom kLoss{"loss",
                               &wire::Vitals::loss,
                               &wire::Vitals::set_loss,
                               0.02F,
                               "loses a packet on {:.0f}% of round trips",
                               100};
inline constexpr Symptom kFlapping{"flapping",
                                   &wire::Vitals::absences,
                                   &wire::Vitals::set_absences,
                                   2,
                                   "was cut off {:.0f} times in a minute",
                                   1};
inline constexpr std::array kSymptoms{kStalls, kSlowSyncs, kLoss, kFlapping};

/// The worst figure, as a multiple of its bound.
float severity(const wire::Vitals& vitals);

/// Whether any symptom shows.
inline bool is_ailing(const wire::Vitals& vitals) { return severity(vitals) >= 1; }

/// Those that show, in words that follow the node's name. Empty if none does.
std::string complaints(const wire::Vitals& vitals);

/// Whether work should move from a node with the vitals `own` to one with `other`: that one is far
/// better in some symptom that shows, and clearly worse in none. So nothing moves among nodes that
/// are all well, or all ail alike.
bool is_clearly_steadier(const wire::Vitals& other, const wire::Vitals& own);

/// The share of its time for which this process has stood still, by Env::stood_still().
class Stillness {
 public:
  explicit Stillness(Env& env);
  Stillness(const Stillness&) = delete;
  Stillness& operator=(const Stillness&) = delete;

  /// From 0 to 1. The span lies within kVitalsSpan.
  float share(Trail::Span span = {kVitalsSpan}) const;

 private:
  Duration noted_;
  Trail still_s_;
  Handle timer_;
};

}  // namespace comove
