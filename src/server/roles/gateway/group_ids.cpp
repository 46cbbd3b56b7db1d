#include "roles/gateway/group_ids.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "catalog/active_format.hpp"
#include "wire/group_ids.hpp"

namespace comove {
namespace {

/// Its value is the first id, a space, and the identity of the log that has set that.
const std::string kKey = prefix_of(KeyKind::kGroupIds);
/// No view gives ids faster, even while it works through a file.
constexpr Duration kTimeOfAnId = 1ms;

std::uint64_t highest_id(const Ledger& ledger) {
  std::uint64_t highest = std::max(first_group_id(ledger.catalog()), ledger.lists().highest_id());
  for (const auto& [name, view] : ledger.results().views()) {
    const ResultTable::Shared& last = view.early.empty() ? view.last_final : view.early.back();
    if (last) highest = std::max(highest, last->next_group_id());
  }
  return highest;
}

}  // namespace

std::optional<wire::CatalogChange> skip_lost_group_ids(const Ledger& ledger,
                                                       wire::LogIdentity restored, UnixNanos now) {
  const std::string identity = wire::format_identity(restored);
  const wire::CatalogEntry* last = ledger.catalog().find(kKey);
  if (last != nullptr && last->value().ends_with(identity)) return std::nullopt;
  const wire::CatalogEntry* format = ledger.catalog().find(kFormatKey);
  const UnixNanos lost_from =
      to_time(ledger.sealed() != Version{} || format == nullptr ? ledger.lists().sealed_at_ns()
                                                                : format->written_ns());
  const std::uint64_t lost = std::max<std::int64_t>((now - lost_from) / kTimeOfAnId, 0);
  const std::uint64_t block = (highest_id(ledger) + lost) / wire::kGroupIdBlock + 1;
  wire::CatalogChange change;
  change.set_seen(ledger.catalog().revision());
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kKey);
  entry.set_value(fmt::format("{} {}", block * wire::kGroupIdBlock, identity));
  return change;
}

std::uint64_t first_group_id(const Catalog& catalog) {
  std::uint64_t id = 0;
  if (const wire::CatalogEntry* entry = catalog.find(kKey)) {
    std::from_chars(entry->value().data(), entry->value().data() + entry->value().size(), id);
  }
  return id;
}

}  // namespace comove
