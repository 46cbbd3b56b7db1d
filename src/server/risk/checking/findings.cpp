#include "risk/checking/findings.hpp"

#include <algorithm>
#include <utility>

#include "risk/checking/rules.hpp"
#include "risk/delivery/alert_log.hpp"

namespace comove::risk {
namespace {

/// What is left of an entry that was too much for one change. It is older than any other.
constexpr std::string_view kRest = "rest";

}  // namespace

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

bool Findings::collect(const Catalog& catalog, std::size_t most_bytes, std::size_t most_alerts,
                       wire::CatalogChange& change) {
  std::vector<const wire::CatalogEntry*> left;
  for (const auto& [key, entry] : catalog.starting_with(kFoundPrefix)) left.push_back(&entry);
  const std::string rest_key = kFoundPrefix + std::string{kRest};
  std::ranges::sort(left, {},
                    [&](const auto* it) { return it->key() == rest_key ? 0 : it->revision(); });
  Findings rest;
  std::set<std::string> removed;
  const wire::CatalogEntry* restore = catalog.find(Catalog::kRestoredKey);
  for (const wire::CatalogEntry* entry : left) {
    if (bytes_ >= most_bytes || size() >= most_alerts) break;
    const auto page = value_in<wire::AlertPage>(entry);
    // The log that was lost may have sent them, under other ids.
    const bool is_doubtful = restore != nullptr && entry->revision() < restore->revision();
    for (const wire::Alert& stored : page.alerts()) {
      wire::Alert alert = with_members(stored, page);
      if (is_doubtful) {
        alert.set_kind(wire::Alert::INTERRUPTED);
        alert.set_reason("restored");
      }
      (size() < most_alerts ? *this : rest).add(std::move(alert));
    }
    removed.insert(entry->key());
  }
  const bool is_whole = rest.empty() && removed.size() == left.size();
  if (!rest.empty()) removed.erase(rest_key);
  rest.leave(kRest, change);
  for (const std::string& key : removed) add_write(change, key, nullptr);
  return is_whole;
}

std::size_t found_bytes(const Catalog& catalog) {
  std::size_t bytes = 0;
  for (const auto& [key, entry] : catalog.starting_with(kFoundPrefix))
    bytes += entry.value().size();
  return bytes;
}

}  // namespace comove::risk
