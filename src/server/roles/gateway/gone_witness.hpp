#pragma once

#include <optional>
#include <string>

#include "client/archive.hpp"
#include "log/replicated_log.hpp"

namespace comove {

/// A gateway that was called gone may only have been cut off, and have committed entries that the
/// others went on without. Once it has heard of that, this keeps showing them where its log ends,
/// so that they tell of any loss.
class GoneWitness {
 public:
  /// The references outlive this. `node` is this gateway's name.
  GoneWitness(Env& env, const Cluster& cluster, log::ReplicatedLog& log, std::string node)
      : env_(env), cluster_(cluster), log_(log), node_(std::move(node)) {}

  void poll(const log::Status& status);

 private:
  Env& env_;
  const Cluster& cluster_;
  log::ReplicatedLog& log_;
  std::string node_;
  Instant next_at_ = Instant::min();
  std::optional<Archive> others_;
  Handle asking_;
};

}  // namespace comove
