#include "roles/gateway/archive_entry.hpp"

#include <algorithm>

#include "catalog/archive_key.hpp"
#include "comove/archive_files.pb.h"

namespace comove {
namespace {

/// However soon segments are released, attachments are logged again as if it took this long.
constexpr Duration kShortestStay = 1h;

}  // namespace

void ArchiveEntry::take_change() {
  const wire::CatalogEntry* entry = committed_.catalog().find(kArchiveKey);
  const std::string encoded = entry != nullptr ? entry->value() : "";
  wire::ArchiveState state;
  if (encoded == state_ || !state.ParseFromString(encoded)) return;
  state_ = encoded;
  log_.note_archive(state_);
  if (state_.empty()) {
    attachments_.set_retention(own_limits_);
    level_at_.reset();
    env_.metrics().set("archive_age_seconds", 0);
    return env_.metrics().set("archive_failing", 0);
  }
  if (state.released() != 0) read_oldest();
  const Duration stay = std::chrono::seconds(state.plan().local_s());
  attachments_.set_retention({.all = {.max_age = std::max(stay, kShortestStay)}});
  level_at_ = to_time(state.point() != 0 ? state.point_ns() : entry->written_ns());
}

void ArchiveEntry::read_oldest() {
  if (!committed_.is_started()) return;
  std::vector<std::string> streams{kStepStream};
  for (const wire::View& view : committed_.settings().views()) {
    streams.push_back(result_stream(view.name()));
  }
  readings_.clear();
  for (const std::string& stream : streams) {
    readings_.push_back(log_.read_marked(stream, 0, INT64_MAX, 1, [](const log::ReadResult&) {}));
  }
}

void ArchiveEntry::propose(const std::string& state) {
  wire::CatalogChange change = change_of_archive(committed_.catalog(), state);
  change.set_id(env_.entropy());
  change.set_seen(committed_.catalog().revision());
  service_.submit(change);
}

void ArchiveEntry::report(const log::Status& log) {
  if (!level_at_) return;
  env_.metrics().set("archive_age_seconds", (env_.wall_clock() - *level_at_) / 1.0s);
  env_.metrics().set("archive_failing", log.archive_error.empty() ? 0 : 1);
}

}  // namespace comove
