#include "roles/gateway/restore.hpp"

#include <algorithm>

#include "catalog/archive_key.hpp"
#include "comove/record.pb.h"

namespace comove {

void restore_gateway(Disk& disk, const Cluster& cluster, archive::Restorable from,
                     std::span<const std::string> forgotten) {
  wire::LedgerState ledger;
  wire::CatalogUpdate catalog;
  if (!ledger.ParseFromString(from.checkpoint.state()) ||
      !catalog.ParseFromString(ledger.catalog())) {
    throw Error("the archive's checkpoint is malformed");
  }
  auto& entries = *catalog.mutable_entries();
  const auto is_forgotten = [&](const auto& entry) {
    return starts_with_any(entry.key(), forgotten);
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_forgotten), entries.end());
  const auto found = std::find_if(entries.begin(), entries.end(),
                                  [](const auto& entry) { return entry.key() == kArchiveKey; });
  // The first checkpoint may be older than the archive.
  wire::CatalogEntry& entry = found != entries.end() ? *found : *entries.Add();
  entry.set_key(std::string(kArchiveKey));
  from.point.mutable_state()->set_released(from.checkpoint.index());
  entry.set_value(from.point.state().SerializeAsString());
  ledger.set_catalog(catalog.SerializeAsString());
  from.checkpoint.set_state(ledger.SerializeAsString());
  const NodeSpec& first = *cluster.with_role(RoleKind::kGateway).front();
  archive::write_folder({disk, cluster.log_id()}, from, make_seat(first.name, first.address));
}

}  // namespace comove
