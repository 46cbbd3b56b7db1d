#include "log/archive/ownership.hpp"

#include "log/archive/blobs.hpp"
#include "log/storage/blocks.hpp"
#include "wire/log_identity.hpp"

namespace comove::archive {
namespace {

std::string encode(const wire::Lineage& owner) {
  std::string content;
  log::put_block(content, owner);
  return content;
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

void create_owner(ObjectStore& store, const std::string& folder, const wire::Lineage& owner) {
  store.create(owner_name(folder), encode(owner));
}

bool is_or_succeeds(const wire::Lineage& log, const wire::Lineage& other) {
  return log.identity() == other.identity() || wire::descends_from(log, other.identity());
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
