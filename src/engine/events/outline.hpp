#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/result.pb.h"
#include "comove/settings.pb.h"
#include "events/lineage.hpp"

namespace comove::events {

/// A group in a few hundred bytes, however many members it has.
struct GroupOutline {
  static constexpr std::size_t kSketchHashes = 64;
  static constexpr int kSampleMembers = 4;

  struct Members {
    /// The smallest hashes of its members' names, in order: a random sample that two groups draw
    /// alike, which tells how much they overlap.
    std::vector<std::uint32_t> sketch;
    /// Its first members, to label it with.
    std::vector<std::string> sample;
    wire::Trend trend;
  };

  std::uint64_t id = 0;
  std::uint32_t size = 0;
  double mean_correlation = 0;
  double return_bp = 0;
  /// Null unless its outline has members.
  std::shared_ptr<const Members> members;
  /// As is_doubtful(), or it is a crowd only by an opening bell.
  bool doubtful = false;
  /// Whether it can raise events. See add_trends().
  bool firm = false;
};

struct Event {
  enum class Kind { kFormed, kGrew, kBrokeUp };

  Kind kind = Kind::kFormed;
  /// When the change had lasted long enough.
  Version version;
  /// A version whose result lists `group`.
  Version listed_at;
  GroupOutline group;
  std::uint32_t size_before = 0;
  std::uint32_t size = 0;
};

/// What charts and events need of a result.
struct Outline : Lineage {
  /// Whether its window is filling for every group, or its feed is silent. Groups then come and go
  /// for reasons that say nothing about the market.
  bool warming_up = false;
  bool no_quotes = false;
  bool emerging = false;
  bool trading_time = false;
  /// As is_night() and is_mere_repeat().
  bool night = false;
  bool mere_repeat = false;
  /// As last_recalled().
  Version recalls;
  /// The view's window, if the result states trends.
  std::optional<std::uint32_t> trend_window;
  std::vector<GroupOutline> groups;
  /// The watched groups whose correlation has fallen.
  std::vector<wire::WatchedGroup> fallen;
  /// The break-ups that the result states. Those of release 0.5.0 and before state none.
  std::vector<Event> stated;
  /// The events of this version, once they have been found.
  std::optional<std::vector<Event>> events;
};
using OutlinePtr = std::shared_ptr<const Outline>;

/// Whether the group rests on one step, or its members are warming up. It is listed, since it is a
/// clique, but it is no news and leads nobody.
inline bool is_doubtful(const wire::Group& group) {
  return group.rests_on() != 0 || group.warming_up();
}

/// Whether the result's window is filling for every group.
bool is_filling(const wire::Result& result);

/// A closed market's results only repeat the last, so they neither make a spell nor end one.
inline bool is_night(const wire::Result& result) { return result.closed() && !is_filling(result); }

/// Whether no event depends on the result. A night's does count if the view was absent before it.
bool is_mere_repeat(const wire::Result& result);

/// The newest earlier result that events may depend on, or 0.
inline Version last_recalled(const wire::Result& result) {
  return to_version(result.before_night() != 0 ? result.before_night() : result.follows());
}

/// Whether a size is so far above `least` that noise cannot take it there.
inline bool is_well_above(std::uint32_t size, std::uint32_t least) {
  return size >= least + std::max(3U, least / 3);
}

/// `settings` stand in for those that a result of release 0.2.0 or earlier does not state.
OutlinePtr outline_of(const wire::Result& result, const wire::Settings& settings);

/// Whether the two have the same id, or most of the smaller one is in the larger. A group may
/// drop off the list and return under a new id, or merge with another, and has not broken up.
bool is_same_group(const GroupOutline& a, const GroupOutline& b);

}  // namespace comove::events
