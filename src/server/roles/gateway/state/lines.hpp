#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "comove/record.pb.h"
#include "roles/gateway/state/cursor_shelf.hpp"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// The ledger's table of feed lines. Like the rest of the ledger it follows from the log's records
/// alone. It holds at most wire::kMaxLines that producers opened, as many declared ones, and
/// as many that stand for sites.
class Lines {
 public:
  /// This many lines are remembered after they have lost their places to new ones. Of earlier ones
  /// only the cursors and floors are.
  static constexpr std::size_t kMaxEvicted = 256;

  /// The run of a line that was running when its site was restored. No producer has it.
  static constexpr std::uint64_t kForgottenRun = ~std::uint64_t{0};

  Lines() = default;
  explicit Lines(const wire::LedgerState& state);
  void save(wire::LedgerState& state) const;

  /// Adds the lines that the settings declare, and drops unused ones that they no longer do.
  void declare(const wire::Settings& settings);
  void start_run(const wire::RunRecord& record, const wire::Settings& settings);
  /// Notes a batch that was stored when `sealed` was the newest sealed version.
  void take(const wire::QuotesRecord& record, const QuoteBatch& quotes, Version sealed,
            const wire::Settings& settings);
  /// Notes which lines a step went without, and writes the report of each line into it.
  void seal(wire::Step& step);

  /// The lines that have not ended, when the cluster's clock shows `clock` and `sealed` is the
  /// newest sealed version. Each has all the late quotes of its life.
  std::vector<wire::LineReport> reports(UnixNanos clock, Version sealed,
                                        const wire::Settings& settings) const;

  /// Whether the last quotes or heartbeat to arrive, on any line, were timely.
  bool is_live() const { return live_; }

  /// The newest version that a run had passed when it was replaced or its line lost its place. It
  /// can be sealed whatever comes after that run.
  Version left_passed() const { return left_passed_; }
  /// The same, among the runs that asked for a result at every version.
  Version left_paced() const { return left_paced_; }

  const wire::LineState* find(std::string_view name) const;
  /// The line as it stands, or as it lately lost its place, or null if it has had no run.
  const wire::LineState* find_last(std::string_view name) const;
  /// The line while it has that run, or as that run left it if it ended and lately lost its place.
  const wire::LineState* find_run(std::string_view name, std::uint64_t run) const;
  /// Whether a cursor of the line would be kept whatever other lines come.
  bool has_room_for_cursor(std::string_view line) const;
  /// Whether or not the line has a place.
  wire::Floor floor_of(std::string_view name, Version sealed) const;
  /// For a log that has lost entries, whose quotes any cursor may stand for.
  /// With `leaves_marks`, as from format 6 on, a line that had one says so in its floor.
  void clear_cursors(bool leaves_marks);
  const std::deque<wire::LineState>& evicted() const { return evicted_; }
  const CursorShelf& shelf() const { return shelf_; }
  bool has_room_for_site(std::string_view line) const;
  /// Whether the line is known, or there is room for it, if need be in place of a dead one.
  bool has_room_for(std::string_view line, const wire::Settings& settings) const;

  auto begin() const { return lines_.begin(); }
  auto end() const { return lines_.end(); }
  std::size_t size() const { return lines_.size(); }
  bool empty() const { return lines_.empty(); }

 private:
  void await_declared(const wire::Settings& settings);
  /// Keeps the versions that the line's run has asked for, before its flags go.
  void keep_asked(const wire::LineState& line, const wire::Settings& settings);
  /// Ends the line's present run, and returns what outlives it.
  wire::LineState retire_run(const wire::LineState& line, const wire::Settings& settings);
  /// Moves into `line` what is remembered from when it lost its place.
  void recall(const std::string& name, wire::LineState& line);
  void make_room_for(const wire::RunRecord& record, const wire::Settings& settings);
  void evict(const wire::LineState& line, const wire::Settings& settings, bool keeps_cursors);
  /// How many lines count against wire::kMaxLines and meet the condition.
  int count_undeclared(const wire::Settings& settings, const auto& condition) const;
  const wire::LineState* deadest_line(const wire::Settings& settings) const;

  std::map<std::string, wire::LineState, std::less<>> lines_;
  std::deque<wire::LineState> evicted_;  ///< The oldest first.
  CursorShelf shelf_;
  Version left_passed_;
  Version left_paced_;
  bool live_ = false;
};

/// Whether the settings name the line, so that it is waited for before it connects.
bool is_declared(std::string_view line, const wire::Settings& settings);
/// The same. A site counts as declared if one of its lines is.
bool is_declared(const wire::LineState& line, const wire::Settings& settings);

}  // namespace comove
