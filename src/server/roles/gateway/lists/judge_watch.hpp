#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "catalog/list_view.hpp"
#include "roles/gateway/lists/placement.hpp"
#include "roles/gateway/lists/standing.hpp"

namespace comove {

/// What the leader knows of the judges of list views: from their pulses, and from whose proposals
/// come first.
class JudgeWatch {
 public:
  /// A judge that is silent for this long is lost.
  static constexpr Duration kSilence = 600ms;
  /// One that says for this long that it is behind loses its views to others that have room.
  static constexpr Duration kSlowness = 2s;

  struct Known {
    wire::ListJudge entry;
    placement::Judge able;
  };

  JudgeWatch(const Catalog& catalog, Instant now);

  /// `signs` is whether its proposals bear its name. A first cost that has no view's name is that
  /// of the whole market.
  void take(const wire::ListPulse& pulse, bool signs, Instant now);
  /// `winner` has made the first proposal for a view that was `first`'s to answer.
  void note_win(const std::string& first, const std::string& winner, double time_us);

  /// Weighs the wins since the last call, if they are of one live version.
  void end_round(bool is_fair);

  /// Call it often. Returns whether a judge has come or gone since the last call.
  bool poll(Instant now);

  /// Those that are not lost.
  std::map<std::string, Known> judges(Instant now) const;

 private:
  struct Tally {
    int own = 0;
    int lost = 0;
    double won_us = 0;
  };

  struct Judge {
    wire::ListJudge machine;
    Instant heard_at;
    /// Empty until it has its window.
    std::optional<Instant> kept_up_at;
    double market_us = 0;
    bool is_far = false;
    bool signs = false;
    /// It is remembered, since one that keeps falling silent is slow.
    bool is_lost = true;
    Standing standing;
    Tally tally;
  };

  std::map<std::string, Judge> judges_;
  bool has_news_ = true;
  Instant polled_at_;
};

}  // namespace comove
