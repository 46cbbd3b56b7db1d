#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// The ledger's table of feed lines. Like the rest of the ledger it follows from the log's records
/// alone. It holds at most wire::kMaxLines that producers opened, and as many declared ones.
class Lines {
 public:
  Lines() = default;
  explicit Lines(const wire::LedgerState& state);
  void save(wire::LedgerState& state) const;

  /// Adds the lines that the settings declare, and drops unused ones that they no longer do.
  void declare(const wire::Settings& settings);
  void start_run(const wire::RunRecord& record, const wire::Settings& settings);
  /// Notes a batch that was stored when `sealed` was the newest sealed version.
  void take(const wire::QuotesRecord& record, std::span<const Quote> quotes, Version sealed,
            const wire::Settings& settings);
  /// Notes which lines a step went without.
  void seal(wire::Step& step);

  /// Whether a version has ever been sealed on time, which ends the wait for history.
  bool is_live() const { return live_; }

  const wire::LineState* find(std::string_view name) const;
  /// Whether the line is known, or there is room for it, if need be in place of a dead one.
  bool has_room_for(std::string_view line, const wire::Settings& settings) const;

  auto begin() const { return lines_.begin(); }
  auto end() const { return lines_.end(); }
  std::size_t size() const { return lines_.size(); }
  bool empty() const { return lines_.empty(); }

 private:
  const wire::LineState* deadest_line(const wire::Settings& settings) const;

  std::map<std::string, wire::LineState, std::less<>> lines_;
  bool live_ = false;
};

/// Whether the settings name the line, so that it is waited for before it connects.
bool is_declared(std::string_view line, const wire::Settings& settings);

}  // namespace comove
