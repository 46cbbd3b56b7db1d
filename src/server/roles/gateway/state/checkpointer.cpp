#include "roles/gateway/state/checkpointer.hpp"

#include <algorithm>
#include <utility>

namespace comove {

bool Checkpointer::save(log::Index index, const Ledger& ledger, std::vector<log::Mark> keep_from) {
  if (calls_to_pass_ > 0) {
    --calls_to_pass_;
    return false;
  }
  if (copy_ || !ledger.fits_checkpoint()) return false;
  // The quotes of the steps that are kept stay too, and before the first step all do.
  if (ledger.sealed() == Version{}) keep_from.push_back({kStepStream, 0});
  if (const auto steps = std::ranges::find(keep_from, kStepStream, &log::Mark::stream);
      steps != keep_from.end()) {
    keep_from.push_back({.key = steps->key});
  }
  lane_->post([this, &copy = copy_.emplace(ledger)] { encoded_ = copy.checkpoint(); },
              [this, index, keep_from = std::move(keep_from)] {
                copy_.reset();
                calls_to_pass_ = std::min(encoded_.size() / kBytesForACall, kMostPassed);
                log_.save_checkpoint(index, std::move(encoded_), keep_from);
              });
  return true;
}

}  // namespace comove
