#pragma once

#include <cstddef>

#include "log/storage/store.hpp"

namespace comove::log {

/// Turns the list of replicas in the cluster files into the log's first roster. Until that is done
/// a replica only sends and answers polls, and only with replicas that have the same list.
///
///     kProposed --all have answered--> kPromised --all have it on disk--> kFounded
///
/// A roster from any peer leads to kFounded at once, so a replica with an empty disk founds nothing
/// while another knows better.
///
/// Before any replica votes, then, every founder has the same list on its disk and no longer heeds
/// its file. Two lists cannot both be founded unless all the replicas that they share lose their
/// disks. The first step adds no safety: it keeps a mistaken file from binding anybody.
class Founding {
 public:
  /// The references outlive this.
  Founding(const Config& config, Store& store) : config_(config), store_(store) {}

  /// Whether this replica's disk binds it to the list that it has.
  bool has_promised() const;

  /// Only until the log is founded.
  void hear(std::size_t peer, const wire::LogAnswer& answer);

 private:
  const Config& config_;
  Store& store_;
  Voters heard_;
  Voters promised_;
};

}  // namespace comove::log
