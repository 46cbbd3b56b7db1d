#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "comove/result.pb.h"

namespace comove::history {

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
  };

  std::uint64_t id = 0;
  std::uint32_t size = 0;
  double mean_correlation = 0;
  double return_bp = 0;
  /// Null unless its outline has members.
  std::shared_ptr<const Members> members;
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
struct Outline {
  Version version;
  Version follows;
  bool warming_up = false;
  bool has_members = true;
  std::vector<GroupOutline> groups;
  /// The events of this version, once they have been found.
  std::optional<std::vector<Event>> events;
};
using OutlinePtr = std::shared_ptr<const Outline>;

OutlinePtr outline_of(const wire::Result& result);

/// Whether the two have the same id, or most of the smaller one is in the larger. A group may
/// drop off the list and return under a new id, or merge with another, and has not broken up.
bool is_same_group(const GroupOutline& a, const GroupOutline& b);

/// A JSON array with each result's version, and its groups' ids, sizes and figures.
std::string sizes_json(std::span<const OutlinePtr> outlines);

}  // namespace comove::history
