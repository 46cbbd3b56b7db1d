#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <variant>

#include "base/scratch_file.hpp"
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

  SureRecords(Start start, Take take) : start_(std::move(start)), take_(std::move(take)) {}

  void start(const Archive::RecordsStart& start);
  void take(const wire::Record& record);
  /// At the log's end, where nothing can be hidden any more.
  void finish() { release(true); }

  bool has_left_out() const { return has_left_out_; }

 private:
  void release(bool has_sure_names);

  Start start_;
  Take take_;
  std::optional<Version> last_seal_;
  bool is_holding_ = false;
  /// A step may be too long for memory, so the records wait in a file. These are their sizes.
  std::deque<std::variant<Archive::RecordsStart, std::size_t>> held_;
  std::optional<ScratchFile> file_;
  bool has_left_out_ = false;
};

}  // namespace comove
