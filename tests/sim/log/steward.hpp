#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "sim/log/log_cluster.hpp"

namespace comove::log {

/// An operator who changes the membership at random, one command after another: three grow to five,
/// a member is replaced whether or not it runs, or a stand-in takes over from one that is scrapped.
/// Replaced machines may run on and be seated again. Each command writes a new cluster file, and
/// may then wait. At any moment a machine may be given any file that lists it, and be restarted.
///
/// It also knows how many disks the log promises to survive the loss of at each moment.
class Steward {
 public:
  explicit Steward(LogCluster& cluster)
      : cluster_(cluster), random_(cluster.world().random()), files_{cluster.file(0)} {}

  void start();
  /// Begins no further change, and returns whether the last one ends within `limit`.
  bool finish(Duration limit);

  /// Those that have not been scrapped.
  std::vector<std::size_t> machines() const;

  /// Whether the machine may now lose its disk.
  bool can_lose(std::size_t rank);

  /// A replacement gives up one copy of the old entries, as rot does. Three replicas cannot afford
  /// both and a lost disk too.
  bool can_rot() const { return !newcomer_ || allows_rot_during_changes; }
  void note_rot() { has_rot_ = true; }

  bool allows_rot_during_changes = false;
  /// The chance that it begins a change, about every 20 ms.
  double eagerness = 0.1;
  /// If set, a machine is scrapped while it has a seat only if this allows it too.
  std::function<bool(std::size_t rank)> can_spare;

 private:
  void work();
  void begin_change();
  void begin_replacement();
  void go_on();
  void scrap(std::size_t rank);
  void hand_out_a_file();
  std::size_t count_damaged(std::optional<std::size_t> except = {});
  std::size_t tolerance(bool replacing);

  LogCluster& cluster_;
  Random& random_;
  bool is_founded_ = false;
  bool may_begin_ = true;
  bool has_rot_ = false;
  std::set<std::size_t> scrapped_;
  /// The change under way: who joins, who leaves, and the roster if it is a stand-in's.
  std::optional<std::size_t> newcomer_;
  std::optional<std::size_t> leaver_;
  std::optional<wire::Roster> stand_in_;
  /// The command asks for nothing before this.
  Duration asks_from_{};
  /// Every version of the cluster file.
  std::vector<std::vector<Replica>> files_;
};

}  // namespace comove::log
