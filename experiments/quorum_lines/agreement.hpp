#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "plan.hpp"
#include "quorum.pb.h"

namespace comove::quorum {

/// What a replica has synced of one version.
struct Holding {
  /// In each line, the batch that passes the version, or the last batch if none does.
  Cut cut;
  bool all_passed = false;
};

/// One replica's share in choosing one version's cut: single-decree Paxos, with no I/O.
///
/// Ballot 0 has no proposer. Its only possible value is the first batch of each line that passes
/// the version, which every replica finds for itself. Higher ballots are for a version that some
/// line fails to pass. They belong to the replicas in turn, and may run at the same time.
///
/// A replica accepts only a cut that it has synced, so a chosen cut is on a majority of the disks.
class Agreement {
 public:
  Agreement(Version version, std::uint32_t rank);

  /// Our own vote, which has to be stored before anyone hears of it.
  const Vote& own() const { return own_; }
  void restore(const Vote& stored) { own_ = stored; }

  void hear(const Vote& vote);
  void hear(const Proposal& proposal);

  /// Promises and accepts what it now can. Returns whether own() has changed.
  bool vote(const Holding& holding);

  /// Starts a ballot above all that we have heard of.
  Proposal prepare();

  /// Once for each of our ballots, when a majority has promised. No cut ends before `previous`.
  std::optional<Proposal> propose(const Cut& previous);

  std::optional<Cut> chosen() const;

 private:
  Vote own_;
  std::array<Vote, kReplicas> heard_;
  /// The highest that we have heard.
  Proposal asked_;
  /// Our own, until it has its cut.
  std::optional<Proposal> prepared_;
};

}  // namespace comove::quorum
