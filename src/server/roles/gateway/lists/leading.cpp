// The leader's part in list views.
#include <map>
#include <set>
#include <utility>

#include "roles/gateway/leader.hpp"

namespace comove {
namespace {

/// The most that is logged in one turn. Judges repeat what is left out.
constexpr std::size_t kMaxTurnBytes = 1 << 20;

void explain_gaps(wire::ListResult& result, const Ledger& ledger) {
  wire::Result lineage;
  lineage.set_version(result.version());
  lineage.set_follows(result.follows());
  ledger.gaps().explain(lineage);
  result.set_forgotten_until(lineage.forgotten_until());
  result.mutable_gaps()->Swap(lineage.mutable_gaps());
  const std::int64_t before = result.version() - ledger.settings().step_s();
  const bool was_absent =
      result.follows() == 0 || ledger.lists().chain(result.view()).was_dropped();
  if (!was_absent || before <= result.follows()) return;
  result.clear_gaps();
  result.clear_forgotten_until();
  wire::Gap& absence = *result.add_gaps();
  absence.set_after(result.follows());
  absence.set_until(before);
  absence.set_absent_view(result.view());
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
    result.clear_sealed_at_ns();
    result.clear_fingerprint();
    explain_gaps(result, ledger_);
    bytes += result.ByteSizeLong();
    *batches[ListBook::stream_of(result.view())].add_results() = std::move(result);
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

/// Retention drops the oldest records first, so a definition that is logged after its last result
/// outlives them all.
void Leader::keep_definitions(const wire::CatalogChange& change) {
  for (const wire::CatalogEntry& entry : change.writes()) {
    if (!entry.key().starts_with(lists::kViewPrefix)) continue;
    const auto list = ledger_.lists().definition(entry.key().substr(lists::kViewPrefix.size()));
    if (!list) continue;
    wire::Record record;
    record.set_past_definition(list->SerializeAsString());
    append_for_lists(record, ListBook::stream_of(list->definition()));
  }
}

void Leader::append_for_lists(wire::Record& record, const std::string& stream) {
  record.set_format(appender_.format());
  ledger_.apply(record);
  appender_.append(std::move(record), log::Mark{stream, ledger_.lists().key()});
}

}  // namespace comove
