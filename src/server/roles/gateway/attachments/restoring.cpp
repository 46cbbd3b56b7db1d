#include "roles/gateway/attachments/restoring.hpp"

#include <algorithm>
#include <utility>

#include "log/storage/footer.hpp"
#include "log/storage/history_file.hpp"
#include "roles/gateway/attachments/files.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {
namespace {

constexpr std::size_t kCopiedBytes = 16 << 20;

void copy(AttachmentFiles from, AttachmentFiles& into) {
  AttachmentBytes batch;
  std::size_t bytes = 0;
  for (const AttachmentPlace& place : from.list()) {
    std::optional<std::string> attachment = into.has(place) ? std::nullopt : from.read(place);
    if (!attachment) continue;
    bytes += attachment->size();
    batch[place] = std::move(*attachment);
    if (bytes < kCopiedBytes) continue;
    into.add(std::exchange(batch, {}));
    bytes = 0;
  }
  into.add(batch);
}

/// The first change to the catalog in a folder that has only sealed files.
std::int64_t first_revision(const log::Folder& folder) {
  std::vector<std::string> names;
  for (const log::Range range : log::list_history(folder.disk())) {
    names.push_back(log::history_name(range));
  }
  for (const log::SegmentName& name : log::list_segments(folder.disk())) {
    names.push_back(name.text());
  }
  std::int64_t first = INT64_MAX;
  for (const std::string& name : names) {
    const wire::SegmentSummary summary =
        log::inspect_file(folder, name).summary.value_or(wire::SegmentSummary{});
    for (const auto& stream : summary.streams()) {
      if (stream.name() == kCatalogStream) first = std::min(first, stream.first_key());
    }
  }
  return first;
}

}  // namespace

std::vector<std::string> restore_attachments(std::span<const log::NamedDisk> from,
                                             const log::Folder& into, const std::string& cluster_id,
                                             const wire::CatalogUpdate& catalog) {
  AttachmentFiles files(into);
  for (const log::NamedDisk& old : from) copy(AttachmentFiles({*old.disk, cluster_id}), files);
  const std::int64_t first = first_revision(into);
  std::vector<std::string> lost;
  for (const wire::CatalogEntry& entry : catalog.entries()) {
    if (entry.attached_in() != 0 && std::cmp_less(entry.attached_in(), first) &&
        !files.has({entry.attached_in(), entry.key()})) {
      lost.push_back(entry.key());
    }
  }
  return lost;
}

}  // namespace comove
