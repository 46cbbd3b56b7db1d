#include "risk/checking/findings.hpp"

#include <algorithm>
#include <utility>

#include "risk/checking/rules.hpp"
#include "risk/delivery/alert_log.hpp"

namespace comove::risk {

void Findings::add(wire::Alert alert) {
  if (alerts_.size() % AlertLog::kPageAlerts == 0) groups_.clear();
  const bool is_new = groups_.insert(std::hash<std::string>{}(alert.members())).second;
  bytes_ += alert.ByteSizeLong() - (is_new ? 0 : alert.members().size());
  alerts_.push_back(std::move(alert));
}

void Findings::leave(std::string_view name, wire::CatalogChange& change) {
  if (alerts_.empty()) return;
  wire::AlertPage page;
  for (wire::Alert& alert : take()) add_to(page, std::move(alert));
  add_write(change, kFoundPrefix + std::string{name}, &page);
}

bool Findings::collect(const Catalog& catalog, std::size_t most_bytes,
                       wire::CatalogChange& change) {
  std::vector<const wire::CatalogEntry*> left;
  for (const auto& [key, entry] : catalog.starting_with(kFoundPrefix)) left.push_back(&entry);
  std::ranges::sort(left, {}, &wire::CatalogEntry::revision);
  const wire::CatalogEntry* restore = catalog.find(Catalog::kRestoredKey);
  for (const wire::CatalogEntry* entry : left) {
    if (bytes_ >= most_bytes) return false;
    const auto page = value_in<wire::AlertPage>(entry);
    // The log that was lost may have sent them, under other ids.
    const bool is_doubtful = restore != nullptr && entry->revision() < restore->revision();
    for (const wire::Alert& stored : page.alerts()) {
      wire::Alert alert = with_members(stored, page);
      if (is_doubtful) {
        alert.set_kind(wire::Alert::INTERRUPTED);
        alert.set_reason("restored");
      }
      add(std::move(alert));
    }
    add_write(change, entry->key(), nullptr);
  }
  return true;
}

std::size_t found_bytes(const Catalog& catalog) {
  std::size_t bytes = 0;
  for (const auto& [key, entry] : catalog.starting_with(kFoundPrefix))
    bytes += entry.value().size();
  return bytes;
}

}  // namespace comove::risk
