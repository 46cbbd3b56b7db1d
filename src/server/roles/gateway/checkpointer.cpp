#include "roles/gateway/checkpointer.hpp"

#include <utility>

namespace comove {

bool Checkpointer::save(log::Index index, const Ledger& ledger, std::vector<log::Mark> keep_from) {
  if (copy_) return false;
  lane_->post([this, &copy = copy_.emplace(ledger)] { encoded_ = copy.checkpoint(); },
              [this, index, keep_from = std::move(keep_from)] {
                copy_.reset();
                log_.save_checkpoint(index, std::move(encoded_), keep_from);
              });
  return true;
}

}  // namespace comove
