#include "log/archive/ownership.hpp"

#include "log/archive/restore_point.hpp"
#include "log/storage/blocks.hpp"
#include "wire/log_identity.hpp"

namespace comove::archive {
namespace {

std::string encode(const wire::Lineage& owner) {
  std::string content;
  log::put_block(content, owner);
  return content;
}

void require_heir(const wire::Lineage& log, const wire::Lineage& owner, const std::string& folder) {
  if (is_or_succeeds(log, owner)) return;
  throw Foreign("{} belongs to log {}{}, and this is log {}. Give this one a place of its own",
                folder, wire::format_identity(owner.identity()),
                is_or_succeeds(owner, log) ? ", which has taken it over" : "",
                wire::format_identity(log.identity()));
}

}  // namespace

std::string owner_name(const std::string& folder) { return folder + "/owner"; }

std::optional<wire::Lineage> read_owner(ObjectStore& store, const std::string& folder) try {
  const std::string content = store.get(owner_name(folder), 0, kWholeObject).value_or("");
  std::string_view rest = content;
  wire::Lineage owner;
  if (!log::take_block(rest, owner) || !rest.empty()) return {};
  return owner;
} catch (const ColdObject&) {
  return {};
}

void write_owner(ObjectStore& store, const std::string& folder, const wire::Lineage& owner) {
  Draft{owner_name(folder), encode(owner)}.upload(store);
}

bool is_or_succeeds(const wire::Lineage& log, const wire::Lineage& other) {
  return log.identity() == other.identity() || wire::descends_from(log, other.identity());
}

void claim(ObjectStore& store, const std::string& folder, const wire::Lineage& log) {
  std::optional<wire::Lineage> owner = read_owner(store, folder);
  if (!owner) {
    const std::vector<wire::RestorePoint> points = list_points(store, folder);
    if (!points.empty()) require_heir(log, points.front().lineage(), folder);
    store.create(owner_name(folder), encode(log));
    owner = read_owner(store, folder);
  }
  if (owner) require_heir(log, *owner, folder);
  if (!owner || owner->identity() != log.identity()) write_owner(store, folder, log);
}

bool are_same_place(ObjectStore& writable, ObjectStore& other, std::uint64_t entropy) {
  const std::string name = fmt::format("probe-{:016x}", entropy);
  writable.put(name, "probe");
  const std::shared_ptr<void> removal(nullptr, [&](void*) {
    try {
      writable.remove(name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): keys for a backup need not delete.
    }
  });
  return other.get(name, 0, 1).has_value();
}

}  // namespace comove::archive
