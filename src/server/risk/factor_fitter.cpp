#include "risk/factor_fitter.hpp"

#include <utility>

#include "factors/fit.hpp"

namespace comove::risk {
namespace {

constexpr Duration kRetry = 1s;

}  // namespace

bool FactorFitter::is_due() {
  logged_.follow(catalog_.copy().find(factors::kFittedKey));
  return past_ && logged_.table() && logged_.table()->day() < past_->before();
}

void FactorFitter::review(usual::PastPtr past) {
  past_ = std::move(past);
  if (is_busy_ || !is_due()) return;
  is_busy_ = true;
  if (fitted_from_.lock() == past_) return write();
  if (!lane_) lane_ = env_.make_lane("factors");
  const auto table = std::make_shared<std::string>();
  lane_->post([table, from = past_] { *table = factors::fit(*from).SerializeAsString(); },
              [this, table, from = past_] {
                table_ = std::move(*table);
                fitted_from_ = from;
                is_busy_ = false;
                review(past_);
              });
}

void FactorFitter::write() {
  wire::CatalogChange change;
  catalog_.copy().require_unchanged(change, factors::kFittedKey);
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(factors::kFittedKey);
  entry.set_value(table_);
  writing_ = catalog_.change(std::move(change), [this](const wire::CatalogOutcome& outcome) {
    const bool is_decided = outcome.verdict() != wire::CatalogOutcome::UNKNOWN;
    writing_ = env_.after(is_decided ? 0s : kRetry, [this] {
      is_busy_ = false;
      review(past_);
    });
  });
}

}  // namespace comove::risk
