#include "roles/gateway/sealing/factor_keeper.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "wire/settings.hpp"

namespace comove {

FactorKeeper::FactorKeeper(const Ledger& ledger) : ledger_(ledger) {
  for (const auto& [name, list] : ledger.lists().definitions()) {
    if (list->view().residual()) residual_lists_.insert(name);
  }
}

void FactorKeeper::note_change() {
  for (const wire::CatalogEntry& entry : ledger_.catalog_update().entries()) {
    if (!entry.key().starts_with(lists::kViewPrefix)) continue;
    const std::string name = entry.key().substr(lists::kViewPrefix.size());
    const lists::Definition list = ledger_.lists().definition(name);
    if (list && list->view().residual()) {
      residual_lists_.insert(name);
    } else {
      residual_lists_.erase(name);
    }
  }
}

bool FactorKeeper::is_wanted() const {
  const wire::Settings& settings = ledger_.settings();
  return settings.site().empty() &&
         (!residual_lists_.empty() || std::ranges::any_of(settings.views(), &wire::View::residual));
}

std::optional<wire::CatalogChange> FactorKeeper::review() const {
  const Catalog& catalog = ledger_.catalog();
  const bool needs_fit = is_wanted() && catalog.find(factors::kOwnKey) == nullptr;
  if (needs_fit == (catalog.find(factors::kFittedKey) != nullptr)) return std::nullopt;
  wire::CatalogChange change;
  change.set_seen(catalog.revision());
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(factors::kFittedKey);
  entry.set_removed(!needs_fit);
  return change;
}

void FactorKeeper::follow_table() {
  const wire::CatalogEntry* own = ledger_.catalog().find(factors::kOwnKey);
  const wire::CatalogEntry* entry =
      own != nullptr ? own : ledger_.catalog().find(factors::kFittedKey);
  if (!entry_.follow(is_wanted() ? entry : nullptr)) return;
  remover_.reset();
  has_given_up_ = false;
  if (!entry_.table() || entry_.table()->symbols().empty()) return;
  remover_.emplace(entry_.table(), to_version(entry->sealed()) + wire::step_of(ledger_.settings()),
                   ledger_.book().slot_names());
}

std::optional<Duration> FactorKeeper::wait(Instant now) {
  if (day_ == 0 || ledger_.lines().is_live()) return std::nullopt;
  follow_table();
  if (has_given_up_ || !entry_.table() || entry_.table()->day() >= day_ ||
      ledger_.catalog().find(factors::kOwnKey) != nullptr) {
    return std::nullopt;
  }
  if (now < day_sealed_at_ + kPatience) return day_sealed_at_ + kPatience - now;
  spdlog::warn("no publisher has fitted the factors for the day of version {}; going on", day_);
  has_given_up_ = true;
  return std::nullopt;
}

void FactorKeeper::apply(wire::Step& step, Instant now) {
  const std::int64_t day = step.usual().past_days().empty() ? 0 : step.usual().day();
  if (std::exchange(day_, day) != day) day_sealed_at_ = now;
  follow_table();
  if (remover_) remover_->apply(step);
}

}  // namespace comove
