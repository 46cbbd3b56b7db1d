#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <variant>

#include "client/archive.hpp"
#include "comove/record.pb.h"

namespace comove {

/// Passes a log's starts and records on in order, but no quotes whose symbols are in doubt.
///
/// A gateway finds the table for a start from the next sound seal. Unless that follows the last one
/// that came, a loss before it may hide a seal that renamed the symbols. So the records are held
/// back until the seal comes, and lose their quotes if a loss comes first.
class SureRecords {
 public:
  using Start = std::function<void(const Archive::RecordsStart&)>;
  using Take = std::function<void(const wire::Record&)>;

  /// Beyond `held_bytes`, quotes are left out if the log has shown a loss or damage. If it has not,
  /// they are passed on, or a sound log with long steps could not be exported.
  SureRecords(Start start, Take take, std::size_t held_bytes = 256 << 20)
      : start_(std::move(start)), take_(std::move(take)), max_bytes_(held_bytes) {}

  void start(const Archive::RecordsStart& start);
  void take(const wire::Record& record);
  /// At the log's end, where nothing can be hidden any more.
  void finish() { release(); }

  bool has_left_out() const { return has_left_out_; }

 private:
  void leave_out();
  void release();

  Start start_;
  Take take_;
  std::size_t max_bytes_;
  std::optional<Version> last_seal_;
  bool is_holding_ = false;
  std::deque<std::variant<Archive::RecordsStart, wire::Record>> held_;
  std::size_t bytes_ = 0;
  bool has_seen_harm_ = false;
  bool has_left_out_ = false;
};

}  // namespace comove
