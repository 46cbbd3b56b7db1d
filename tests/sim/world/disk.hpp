#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"
#include "runtime/disk.hpp"

namespace comove::sim {

/// Thrown through the code under test when the power fails in the middle of a disk call.
struct PowerCut {};

/// Files by name, as a backup would hold them.
using DiskImage = std::map<std::string, std::string>;

/// A disk that keeps only its promises. On power loss each unsynced write is independently kept,
/// torn or lost, and only a prefix of the unsynced changes to names survives. A failed sync loses
/// the unsynced writes for good, though they still read back until the power goes.
class Disk final : public comove::Disk {
 public:
  struct Faults {
    /// Writes that would pass this many bytes in all fail.
    std::uint64_t capacity_bytes = std::uint64_t{1} << 40;
    bool syncs_fail = false;
    bool opens_fail = false;
    /// The same for this file alone.
    std::string unopenable;
    /// Asked at each read, of any file.
    std::function<bool()> read_fails;
    /// Syncs report success and do nothing. No system survives this: it is for testing checkers.
    bool syncs_lie = false;
    /// The power fails just before this many more changing calls have been made.
    std::optional<int> calls_until_power_cut;
    /// No file can be renamed to a name that this picks.
    std::function<bool(const std::string&)> refuses_name;
  };

  explicit Disk(Random& random) : random_(random) {}

  std::vector<std::string> list() override;
  std::unique_ptr<File> open(const std::string& name) override;
  std::unique_ptr<File> create(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  std::uint64_t free_bytes() override;

  /// What is certain to survive a power loss now.
  DiskImage durable_image() const;
  /// Replaces everything, as if restored from a backup. An empty image wipes the disk.
  void restore(const DiskImage& image);
  void lose_power();
  /// Makes everything that reads back durable, as a node does when it opens its folder.
  void settle();
  void flip_bit(const std::string& name, std::uint64_t bit);
  /// The same on the medium alone: it shows once the file has left the cache.
  void flip_bit_beneath_cache(const std::string& name, std::uint64_t bit);
  /// Every read of this file that includes the byte at `offset` fails from now on.
  void make_unreadable(const std::string& name, std::uint64_t offset);

  /// Calls of sync() and sync_names() so far.
  std::uint64_t syncs() const { return syncs_; }

  Faults faults;

 private:
  class OpenFile;
  /// A write, or with no data a truncation to `offset`.
  struct Change {
    std::uint64_t offset;
    std::optional<std::string> data;
    void apply(std::string& content) const;
  };
  struct Inode {
    std::string visible;
    std::string durable;
    std::vector<Change> unsynced;
    std::optional<std::uint64_t> unreadable_at;
    bool hides_damage = false;
    void sync();
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  void count_call();
  /// Counts a sync and says whether it takes effect. Throws if syncs fail.
  bool begin_sync();
  std::shared_ptr<Inode> find(const std::string& name) const;

  Random& random_;
  Names names_;
  /// The durable names, then the names after each unsynced change.
  std::vector<Names> history_{1};
  std::uint64_t syncs_ = 0;
};

}  // namespace comove::sim
