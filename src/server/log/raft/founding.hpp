#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "log/storage/store.hpp"

namespace comove::log {

/// Turns the list of several replicas in the cluster files into the log's first roster. Until that
/// is done a replica only sends and answers polls, and only with replicas that have the same list.
///
///     kProposed --all have answered--> kPromised --all have it on disk--> kFounded
///
/// A roster from any peer leads to kFounded at once, so a replica with an empty disk founds nothing
/// while another knows better.
///
/// Before any replica votes, then, every founder has the same list on its disk and no longer heeds
/// its file. Two lists cannot both be founded unless all the replicas that they share lose their
/// disks. The first step adds no safety: it keeps a mistaken file from binding anybody.
///
/// The last step also needs all to name the same log: the one that some disk holds, as after growth
/// or a move, or else a new one that the first replica has drawn. Replicas that hold different logs
/// never answer each other, and so found nothing.
class Founding {
 public:
  /// `store` outlives this. `lot` is random.
  Founding(Store& store, std::uint64_t lot) : store_(store), lot_(lot) {}

  /// Adds this replica's part to its answer to a poll.
  void describe(wire::LogAnswer& answer) const;

  /// Only until the log is founded.
  void hear(std::size_t peer, const wire::LogAnswer& answer);

  /// The peer may have restarted, and lost its disk.
  void forget(std::size_t peer) { answers_[peer].reset(); }

 private:
  /// Whether this replica's disk binds it to the list that it has.
  bool has_promised() const;
  /// Whether every peer has answered, and its last answer passes `test`.
  bool is_unanimous(const auto& test) const;
  /// The log that this replica would found. Its identity is 0 until that is known.
  wire::Lineage candidate() const;

  Store& store_;
  std::uint64_t lot_;
  std::array<std::optional<wire::LogAnswer>, wire::kMaxSeats> answers_;
};

}  // namespace comove::log
