#include "roles/gateway/state/result_table.hpp"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/state/budget.hpp"
#include "wire/folded.hpp"
#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

ResultTable::Shared share(wire::Result result) {
  wire::fold(result);
  auto shared = std::make_shared<const wire::Result>(std::move(result));
  shared->ByteSizeLong();  // From now on its size is cached.
  return shared;
}

std::size_t bytes_of(const ResultTable::Shared& result) {
  return result ? result->GetCachedSize() + 8 : 0;
}

}  // namespace

ResultTable::ResultTable(const wire::LedgerState& state) {
  for (const wire::Result& result : state.results()) {
    views_[result.view()].last_final = share(result);
  }
  for (const wire::Result& result : state.early_results()) {
    views_[result.view()].early.push_back(share(result));
  }
}

void ResultTable::save(wire::LedgerState& state) const {
  for (const auto& [name, view] : views_) {
    if (view.last_final) *state.add_results() = *view.last_final;
    for (const Shared& result : view.early) *state.add_early_results() = *result;
  }
}

void ResultTable::apply(const wire::Record& record) {
  if (record.has_early_result()) {
    views_[record.early_result().view()].early.push_back(share(record.early_result()));
    return;
  }
  View& view = views_[record.result().view()];
  view.last_final = share(record.result());
  std::erase_if(view.early,
                [&](const Shared& early) { return early->version() <= record.result().version(); });
}

const ResultTable::View& ResultTable::view(std::string_view name) const {
  static const View none;
  const auto found = views_.find(name);
  return found == views_.end() ? none : found->second;
}

Version ResultTable::last(std::string_view name) const {
  const std::deque<Shared>& early = view(name).early;
  return early.empty() ? last_final(name) : to_version(early.back()->version());
}

Version ResultTable::last_final(std::string_view name) const {
  const Shared& result = view(name).last_final;
  return to_version(result ? result->version() : 0);
}

std::size_t ResultTable::bytes() const {
  std::size_t bytes = 0;
  for (const auto& [name, own] : views_) {
    bytes += bytes_of(own.last_final);
    for (const Shared& early : own.early) bytes += bytes_of(early);
  }
  return bytes;
}

/// A view that comes back goes on from its last result, so that is kept for good.
void ResultTable::require_room(const wire::Settings& present, const wire::Settings& proposed,
                               std::size_t weight) const {
  const auto is_added = [&](const wire::View& view) {
    return wire::find_view(present, view.name()) == nullptr;
  };
  std::size_t removed = 0;
  for (const auto& [name, own] : views_) {
    if (wire::find_view(proposed, name) == nullptr) removed += bytes_of(own.last_final) * weight;
  }
  if (removed > budget::kRemovedViewsBytes && std::ranges::any_of(proposed.views(), is_added)) {
    throw Error(
        "the last results of the views that were removed take over {} MiB: give a new view the "
        "name of a removed one that had large groups",
        budget::kRemovedViewsBytes >> 20);
  }
}

std::vector<wire::Record> ResultTable::records_for(wire::Result result) const {
  const View& own = view(result.view());
  std::vector<wire::Record> records;
  if (!result.graph_pending()) {
    records = give_up_before(own, result.version());
    *records.emplace_back().mutable_result() = std::move(result);
    return records;
  }
  std::size_t waiting = 1;
  std::size_t bytes = result.ByteSizeLong();
  std::int64_t oldest = result.version();
  for (const Shared& early : std::views::reverse(own.early)) {
    bytes += bytes_of(early);
    if (++waiting > wire::kMaxPendingGraphs || bytes > budget::kEarlyBytesPerView) break;
    oldest = early->version();
  }
  records = give_up_before(own, oldest);
  *records.emplace_back().mutable_early_result() = std::move(result);
  return records;
}

std::vector<wire::Record> ResultTable::records_for(const wire::GraphReport& report) const {
  const View& own = view(report.view());
  const auto early = std::ranges::find(own.early, report.version(), &wire::Result::version);
  if (early == own.early.end() || report.missing()) return {};
  std::vector<wire::Record> records = give_up_before(own, report.version());
  wire::settle(*records.emplace_back().mutable_result() = **early, report);
  return records;
}

std::vector<wire::Record> ResultTable::records_for(const wire::Settings& settings) const {
  std::vector<wire::Record> records;
  for (const auto& [name, own] : views_) {
    if (wire::find_view(settings, name) != nullptr) continue;
    std::ranges::move(give_up_before(own, count(last(name)) + 1), std::back_inserter(records));
  }
  return records;
}

Version ResultTable::newest_whole(const View& view) {
  const wire::Result& last = view.last_final ? *view.last_final : wire::Result::default_instance();
  return to_version(last.graph_missing() ? last.whole_before() : last.version());
}

std::vector<wire::Record> ResultTable::give_up_before(const View& view, std::int64_t version) {
  wire::GraphReport none;
  none.set_missing(true);
  std::vector<wire::Record> records;
  for (const Shared& early : view.early) {
    if (early->version() >= version) break;
    wire::Result& result = *records.emplace_back().mutable_result() = *early;
    wire::settle(result, none);
    result.set_whole_before(count(newest_whole(view)));
  }
  return records;
}

}  // namespace comove
