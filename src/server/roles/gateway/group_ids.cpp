#include "roles/gateway/group_ids.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/active_format.hpp"
#include "wire/group_ids.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Its value is the floor, a space, and the identity of the last restored log that has raised it.
const std::string kKey = prefix_of(KeyKind::kGroupIds);
/// Seals may come at once for as many ids as this time allows.
constexpr Duration kBurst = 50ms;

/// No view has come to this id by `now`, in any log that has gone on from the ledger.
std::uint64_t id_beyond_reach(const Ledger& ledger, UnixNanos now) {
  const wire::CatalogEntry* format = ledger.catalog().find(kFormatKey);
  const std::int64_t founded_ns = format == nullptr ? 0 : format->written_ns();
  const auto reach = [&](std::uint64_t next_id, std::int64_t sealed_at_ns) {
    const Duration since = now - to_time(sealed_at_ns != 0 ? sealed_at_ns : founded_ns);
    return std::max(next_id, ledger.lists().first_id()) +
           (std::max(since, Duration{}) + kBurst) / GroupIds::kTimeOfAnId;
  };
  // Versions that await their results count too.
  std::uint64_t highest = reach(ledger.lists().highest_id(), ledger.lists().opened_at_ns());
  for (const auto& [name, view] : ledger.results().views()) {
    const ResultTable::Shared& last = view.early.empty() ? view.last_final : view.early.back();
    if (!last) continue;
    const bool is_in_force = wire::find_view(ledger.settings(), name) != nullptr;
    highest = std::max(highest,
                       reach(last->next_group_id(),
                             is_in_force ? last->sealed_at_ns() : ledger.lists().opened_at_ns()));
  }
  return highest;
}

wire::CatalogChange floor_above(std::uint64_t id, std::optional<wire::LogIdentity> restored,
                                const Ledger& ledger) {
  const std::string identity = wire::format_identity(restored.value_or(0));
  wire::CatalogChange change;
  change.set_seen(ledger.catalog().revision());
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kKey);
  entry.set_value(
      fmt::format("{} {}", (id / wire::kGroupIdBlock + 1) * wire::kGroupIdBlock, identity));
  return change;
}

}  // namespace

bool lift_ids(wire::Result& result, std::uint64_t floor) {
  const auto is_new = [&](const wire::Group& group) { return group.since() == result.version(); };
  std::uint64_t lowest = result.next_group_id();
  for (const wire::Group& group : result.groups()) {
    if (is_new(group)) lowest = std::min(lowest, group.id());
  }
  if (lowest >= floor) return false;
  for (wire::Group& group : *result.mutable_groups()) {
    if (is_new(group)) group.set_id(group.id() + floor - lowest);
  }
  result.set_next_group_id(result.next_group_id() + floor - lowest);
  return true;
}

std::optional<wire::CatalogChange> GroupIds::raise_floor(const Ledger& ledger, UnixNanos now,
                                                         const wire::CatalogChange& next) {
  if (awaits_floor(ledger)) {
    // The floor is rounded up and allows for a burst. That time is spent, or a second restore of
    // the same backup could come to the same floor.
    spent_until_ = now + 2 * kBurst + static_cast<int>(wire::kGroupIdBlock) * kTimeOfAnId;
    return floor_above(id_beyond_reach(ledger, now), restored_, ledger);
  }
  const std::uint64_t forgotten = ledger.lists().highest_id_forgotten_by(next);
  if (forgotten <= std::max<std::uint64_t>(ledger.lists().first_id(), 1)) return std::nullopt;
  return floor_above(ledger.lists().highest_id(), restored_, ledger);
}

bool GroupIds::awaits_floor(const Ledger& ledger) const {
  if (!restored_) return false;
  const wire::CatalogEntry* last = ledger.catalog().find(kKey);
  return last == nullptr || !last->value().ends_with(wire::format_identity(*restored_));
}

std::optional<Duration> GroupIds::wait(UnixNanos now) const {
  if (!spent_until_ || *spent_until_ <= now + kBurst) return std::nullopt;
  return *spent_until_ - now - kBurst;
}

void GroupIds::note_seal(const wire::Settings& settings, UnixNanos now) {
  spent_until_ = std::max(spent_until_.value_or(now), now) + settings.groups() * kTimeOfAnId;
}

}  // namespace comove
