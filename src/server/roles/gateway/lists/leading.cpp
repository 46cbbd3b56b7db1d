// The leader's part in list views.
#include <absl/container/flat_hash_set.h>

#include <array>
#include <utility>
#include <vector>

#include "admission/list_admission.hpp"
#include "base/trace.hpp"
#include "catalog/list_edit.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/lists/list_queries.hpp"

namespace comove {
namespace {

/// The most that is logged in one turn.
constexpr std::size_t kMaxTurnBytes = 1 << 20;

/// Says why the versions before a result have none. For most views it is the same.
class GapTeller {
 public:
  explicit GapTeller(const Ledger& ledger) : ledger_(ledger) {}

  void explain(wire::ListResult& result) {
    const bool was_absent = !ledger_.lists().chain(result.view()).absences().empty();
    if (was_absent || !is_common_ || lineage_.version() != result.version() ||
        lineage_.follows() != result.follows()) {
      lineage_ = list_queries::lineage_of(result.view(), result.version(), ledger_);
      is_common_ = !was_absent;
    }
    result.set_forgotten_until(lineage_.forgotten_until());
    *result.mutable_gaps() = lineage_.gaps();
  }

 private:
  const Ledger& ledger_;
  wire::Result lineage_;
  bool is_common_ = false;
};

}  // namespace

int Leader::propose(wire::ListBatch& proposals, int first) {
  // Quotes are held back at the whole bound, and must never be for the sake of a list view. Judges
  // repeat what is left out.
  if (appender_.pending_bytes() > kMaxPendingBytes / 2) return proposals.results_size();
  std::array<std::vector<wire::ListResult*>, ListTable::kStreams> streams;
  absl::flat_hash_set<absl::string_view> taken(proposals.results_size() - first);
  GapTeller teller(ledger_);
  int next = first;
  for (std::size_t bytes = 0; next < proposals.results_size() && bytes <= kMaxTurnBytes; ++next) {
    wire::ListResult& result = *proposals.mutable_results(next);
    if (!ledger_.lists().takes(result) || !taken.insert(result.view()).second) continue;
    trace::mark(trace::Point::kListLogged);
    result.clear_sealed_at_ns();
    result.clear_fingerprint();
    result.clear_base_check();
    // No edit can follow a result without it.
    if (appender_.format() < lists::kFirstFormatWithEdits) result.clear_check();
    teller.explain(result);
    bytes += result.ByteSizeLong();
    streams.at(ListTable::stream_number(result.view())).push_back(&result);
  }
  wire::ListBatch batch;
  batch.set_open_from(ledger_.lists().open_from());
  batch.set_decided_at_ns(count(clock_.earliest().value_or(ledger_.sealed())));
  auto& borrowed = *batch.mutable_results();
  for (const std::vector<wire::ListResult*>& results : streams) {
    if (results.empty()) continue;
    for (wire::ListResult* result : results) borrowed.UnsafeArenaAddAllocated(result);
    wire::Record record;
    record.set_lists(batch.SerializeAsString());
    while (!borrowed.empty()) borrowed.UnsafeArenaReleaseLast();
    append_for_lists(record, ListTable::stream_of(results.front()->view()));
  }
  return next;
}

/// If it is outdated, its sender gets a conflict, and decides again.
void Leader::review_views(wire::CatalogChange& change) {
  lists::admit_again(change, ledger_.catalog(), ledger_.settings(), census_);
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
