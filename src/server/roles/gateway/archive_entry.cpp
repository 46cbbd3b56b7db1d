#include "roles/gateway/archive_entry.hpp"

#include <algorithm>

#include "catalog/archive_key.hpp"
#include "comove/archive_files.pb.h"

namespace comove {
namespace {

/// However soon segments are released, attachments are logged again as if it took this long.
constexpr Duration kShortestStay = 1h;

/// Has the identity of the last restored log that has left the archive to its old cluster.
constexpr std::string_view kLeftKey = "archive/left";

std::string as_read_only(const std::string& encoded) {
  wire::ArchiveState state;
  if (!state.ParseFromString(encoded)) return encoded;
  state.mutable_plan()->set_is_read_only(true);
  return state.SerializeAsString();
}

}  // namespace

bool ArchiveEntry::must_leave(const Catalog& catalog) const {
  const wire::Lineage& lineage = log_.roster().lineage();
  if (!lineage.restore().leaves_archive()) return false;
  const wire::CatalogEntry* left = catalog.find(kLeftKey);
  return left == nullptr || left->value() != wire::format_identity(lineage.identity());
}

void ArchiveEntry::leave_to_old_cluster(Leader& leader) {
  const Catalog& catalog = leader.ledger().catalog();
  if (!must_leave(catalog)) return;
  wire::CatalogChange change;
  if (const wire::CatalogEntry* entry = catalog.find(kArchiveKey)) {
    change = change_of_archive(catalog, as_read_only(entry->value()));
  }
  wire::CatalogEntry& left = *change.add_writes();
  left.set_key(std::string(kLeftKey));
  left.set_value(wire::format_identity(log_.roster().lineage().identity()));
  change.set_id(env_.entropy());
  change.set_seen(catalog.revision());
  leader.propose(std::move(change));
}

void ArchiveEntry::take_change() {
  const wire::CatalogEntry* entry = committed_.catalog().find(kArchiveKey);
  std::string encoded = entry != nullptr ? entry->value() : "";
  if (entry != nullptr && must_leave(committed_.catalog())) encoded = as_read_only(encoded);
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
  // It is behind for as long as any place is.
  if (level_at_ && (state.point() == 0 || state.has_lag())) return;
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
