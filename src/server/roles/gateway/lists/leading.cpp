// The leader's part in list views.
#include <map>
#include <set>
#include <utility>

#include "admission/list_admission.hpp"
#include "base/trace.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/lists/list_queries.hpp"

namespace comove {
namespace {

/// The most that is logged in one turn. Judges repeat what is left out.
constexpr std::size_t kMaxTurnBytes = 1 << 20;

void explain_gaps(wire::ListResult& result, const Ledger& ledger) {
  wire::Result lineage = list_queries::lineage_of(result.view(), result.version(), ledger);
  result.set_forgotten_until(lineage.forgotten_until());
  result.mutable_gaps()->Swap(lineage.mutable_gaps());
}

}  // namespace

void Leader::propose(std::vector<wire::ListResult> proposals) {
  // Quotes are held back at the whole bound, and must never be for the sake of a list view.
  if (appender_.pending_bytes() > kMaxPendingBytes / 2) return;
  std::map<std::string, wire::ListBatch> batches;
  std::set<std::string> taken;
  std::size_t bytes = 0;
  for (wire::ListResult& result : proposals) {
    if (!ledger_.lists().takes(result) || !taken.insert(result.view()).second) continue;
    trace::mark(trace::Point::kListLogged);
    result.clear_sealed_at_ns();
    result.clear_fingerprint();
    explain_gaps(result, ledger_);
    bytes += result.ByteSizeLong();
    *batches[ListTable::stream_of(result.view())].add_results() = std::move(result);
    if (bytes > kMaxTurnBytes) break;
  }
  const UnixNanos now = clock_.earliest().value_or(ledger_.sealed());
  for (auto& [stream, batch] : batches) {
    batch.set_open_from(ledger_.lists().open_from());
    batch.set_decided_at_ns(count(now));
    wire::Record record;
    record.set_lists(batch.SerializeAsString());
    append_for_lists(record, stream);
  }
}

/// Its sender then gets a conflict, and decides again.
void Leader::void_if_outdated(wire::CatalogChange& change) const {
  if (!lists::is_outdated(change, ledger_.settings())) return;
  change.add_conditions()->set_revision(1);  // No entry has an empty key.
}

/// Retention drops the oldest records first, so a definition that is logged after its last result
/// outlives them all. One that may have answered versions since it was replaced is logged again.
void Leader::keep_definitions(const wire::CatalogChange& change) {
  const auto keep = [this](const wire::ListView& list) {
    wire::Record record;
    record.set_past_definition(list.SerializeAsString());
    append_for_lists(record, ListTable::stream_of(list.definition()));
  };
  for (const wire::CatalogEntry& entry : change.writes()) {
    if (entry.key().starts_with(lists::kViewPrefix)) {
      const std::string view = entry.key().substr(lists::kViewPrefix.size());
      if (const auto list = ledger_.lists().linked_definition(view)) keep(*list);
    } else if (entry.key().starts_with(lists::kFormerPrefix)) {
      const wire::CatalogEntry* former = ledger_.catalog().find(entry.key());
      wire::ListView list;
      if (former != nullptr && list.ParseFromString(former->value())) keep(list);
    }
  }
}

void Leader::append_for_lists(wire::Record& record, const std::string& stream) {
  record.set_format(appender_.format());
  ledger_.apply(record);
  appender_.append(std::move(record), log::Mark{stream, ledger_.lists().key()});
}

}  // namespace comove
