#pragma once

#include <boost/json/object.hpp>
#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/list_view.hpp"
#include "comove/step.pb.h"
#include "events/lineage.hpp"
#include "wire/versions.hpp"

namespace comove::history {

/// The view that a question is about, as it stands now.
struct Subject {
  std::string view;
  std::chrono::seconds step{};
  bool in_force = false;
  /// Its newest result, or 0.
  Version last;
  /// Whether results that lack their graph are wanted too.
  bool groups_first = false;
  /// The newest result that is wanted.
  Version newest = last;
  /// If it has been removed, this explains the versions from its last result until then.
  std::optional<events::Lineage> ending;
  bool is_list = false;
  /// The definition of a list view that is in force.
  lists::Definition list;
  /// To this caller the view has been in force only since then, as it was not shared before.
  Version hidden_until;

  /// The newest version at or before a time.
  Version floor(Version time) const { return wire::floor_version(time, step); }

  Version first_shown() const { return floor(hidden_until) + step; }
  bool hides(Version version) const { return hidden_until != Version{} && version < first_shown(); }
};

/// The versions of one view from `from` to `to`, both included.
struct Range : Subject {
  Version from;
  Version to;
  /// The start that was asked for, if that is hidden. `from` is then the first that is shown.
  std::optional<Version> hidden_from;
};

/// Versions in a row, both ends included.
struct Run {
  Version from;
  Version to;
};

/// The versions of the range that have no result, in order. `results` are in order, and hold all
/// that are kept of the range and, if the range ends in a gap, the first after it.
std::vector<events::Gap> find_gaps(const Range& range, std::span<const events::Lineage> results);

/// Moves to `gaps` as much of the start of a forgotten gap as `step` explains. That is the log's
/// first step from there on.
void explain_by_step(const wire::Step& step, const Subject& subject, events::Gap& forgotten,
                     std::vector<events::Gap>& gaps);

/// Sorts gaps that do not overlap, and joins neighbours that have one cause.
std::vector<events::Gap> join_gaps(std::vector<events::Gap> gaps, std::chrono::seconds step);

/// The sentence that says why a version has no result.
std::string describe_gap(const events::Gap& gap, const std::string& view);

/// The start of an answer's gaps: what was asked for before the caller's share began, if anything.
boost::json::array hidden_gaps(const Range& range);
/// Adds a later gap to an answer's, unless it is empty. It joins a neighbour with its cause.
void add_gap(boost::json::array& gaps, Version from, Version to, std::string_view cause,
             std::chrono::seconds step);

/// The answer for a range, with `items` under `key`.
std::string range_json(const Range& range, std::span<const events::Gap> gaps, const char* key,
                       boost::json::array items);
/// Here `gaps` began as hidden_gaps().
std::string range_json(const Range& range, boost::json::array gaps, const char* key,
                       boost::json::array items);

}  // namespace comove::history
