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

/// Says why the versions before a result have none. For most views it is the same.
class GapTeller {
 public:
  explicit GapTeller(const Ledger& ledger) : ledger_(ledger) {}

  void explain(wire::ListResult& result, const ListTable::Chain& chain) {
    const bool was_absent = !chain.absences().empty();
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

void Leader::propose(const std::vector<std::string_view>& proposals,
                     const std::function<void(std::size_t, const wire::ListResult&)>& on_taken) {
  // Quotes are held back at the whole bound, and must never be for the sake of a list view. Judges
  // repeat what is left out.
  if (appender_.pending_bytes() > kMaxPendingBytes / 2) return;
  std::array<std::string, ListTable::kStreams> streams;
  std::size_t bytes = 0;
  for (const std::string_view proposal : proposals) bytes += proposal.size();
  absl::flat_hash_set<const ListTable::Chain*> taken(proposals.size());
  GapTeller teller(ledger_);
  // All pass through this one, which stays in the cache.
  wire::ListResult result;
  for (std::size_t place = 0; place < proposals.size(); ++place) {
    if (!result.ParseFromArray(proposals[place].data(),
                               static_cast<int>(proposals[place].size())) ||
        !ledger_.lists().takes(result)) {
      continue;
    }
    const ListTable::Chain& chain = ledger_.lists().chain(result.view());
    if (!taken.insert(&chain).second) continue;
    trace::mark(trace::Point::kListLogged);
    on_taken(place, result);
    result.clear_sealed_at_ns();
    result.clear_fingerprint();
    result.clear_base_check();
    // No edit can follow a result without it.
    if (appender_.format() < lists::kFirstFormatWithEdits) result.clear_check();
    teller.explain(result, chain);
    std::string& stream = streams.at(ListTable::stream_number(result.view()));
    if (stream.empty()) stream.reserve(2 * bytes / streams.size());
    append_batch_of(result, stream);
  }
  wire::ListBatch rest;
  rest.set_open_from(ledger_.lists().open_from());
  rest.set_decided_at_ns(count(clock_.earliest().value_or(ledger_.sealed())));
  for (std::size_t number = 0; number < streams.size(); ++number) {
    if (streams.at(number).empty()) continue;
    wire::Record record;
    record.set_lists(std::move(streams.at(number)));
    rest.AppendToString(record.mutable_lists());
    append_for_lists(record, ListTable::stream_at(number));
  }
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
