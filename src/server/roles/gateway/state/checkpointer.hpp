#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Gives the log its checkpoints. The loop only copies the ledger, and a lane encodes the copy.
class Checkpointer {
 public:
  /// One call is passed up for each so many bytes of the last checkpoint, up to the second figure.
  static constexpr std::size_t kBytesForACall = 3 << 20;
  static constexpr std::size_t kMostPassed = 4;

  Checkpointer(Env& env, log::ReplicatedLog& log) : log_(log), lane_(env.make_lane("checkpoint")) {}

  /// `ledger` has applied the log up to `index`. Returns false, and does nothing, while the last
  /// checkpoint is still being encoded, or the ledger has yet to shrink to its budget. It also
  /// passes up a few calls after a large checkpoint, which costs more than replaying them would.
  bool save(log::Index index, const Ledger& ledger, std::vector<log::Mark> keep_from);

 private:
  log::ReplicatedLog& log_;
  std::optional<Ledger> copy_;
  std::string encoded_;
  std::size_t calls_to_pass_ = 0;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
