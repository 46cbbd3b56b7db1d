#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "comove/spells.pb.h"
#include "runtime/disk.hpp"
#include "wire/versions.hpp"

namespace comove::history {

/// The index is made for each view and each period of this many steps.
inline constexpr int kPeriodSteps = 1024;
/// So many periods share a file. Otherwise a month of a thousand views would take millions.
inline constexpr int kVolumePeriods = 64;

inline Version period_of(Version version, std::chrono::seconds step) {
  return wire::floor_version(version, kPeriodSteps * step);
}

struct ViewFiles;

/// The files of the index. Each starts with a table of its periods, which are appended in any
/// order. Nothing is synced, since what is torn is made again. Calls block, and any lane may make
/// them.
class Volumes {
 public:
  /// Gives a part of one period's bytes, or less at their end.
  using Reader = std::function<std::string(std::uint64_t offset, std::size_t bytes)>;
  /// For the first version of each volume, a bit for each period that it has.
  using Held = std::map<Version, std::uint64_t>;

  explicit Volumes(Disk& disk) : disk_(disk) {}

  wire::IndexPlace saved_place();

  /// False if the period is not there, or if `read` says so or throws Error.
  bool load(const ViewFiles& files, Version period, std::string_view kind,
            const std::function<bool(const Reader&)>& read);
  /// If the index then takes more than its share of the disk, the oldest volumes go.
  void save(const ViewFiles& files, Version period, std::string_view kind, std::string_view bytes);

  /// Of the volumes that have any versions from `from` to `to`.
  Held held(const ViewFiles& files, std::string_view kind, Version from, Version to);
  /// Volumes before this have had to go, and are not stored again.
  Version floor();

 private:
  /// These need the mutex. The first learns the folder, a little at each call.
  void survey();
  void set_size(const std::string& name, std::uint64_t bytes);
  void make_room();

  Disk& disk_;
  std::mutex mutex_;
  std::uint64_t saved_check_ = 0;
  /// By name, and so the oldest first. Empty until the first survey.
  std::optional<std::map<std::string, std::uint64_t>> sizes_;
  std::vector<std::string> unmeasured_;
  std::uint64_t bytes_ = 0;
  Version floor_;
};

/// One view's files of the index, as they stand for one job.
struct ViewFiles {
  /// Null if there is no disk.
  Volumes* volumes = nullptr;
  std::string view;
  std::chrono::seconds step{1};
  /// With the period, it seeds each checksum. So what is of another format, view, cluster or
  /// history of the log looks damaged, and is made again.
  std::string seed;
  /// The files hold while the log has this place. A later check has found a later one.
  wire::IndexPlace place;
  std::uint64_t check = 0;
  /// Retention has touched the periods that start before this, so they have no files.
  Version whole_from;

  std::chrono::seconds period_length() const { return kPeriodSteps * step; }
  Version volume_of(Version version) const {
    return wire::floor_version(version, kVolumePeriods * period_length());
  }
  /// The period's place in its volume.
  int slot_of(Version period) const {
    return static_cast<int>((period - volume_of(period)) / period_length());
  }
  std::string seed_of(Version period) const { return seed + ' ' + std::to_string(count(period)); }

  /// As those of Volumes.
  bool load(Version period, std::string_view kind,
            const std::function<bool(const Volumes::Reader&)>& read) const {
    return volumes != nullptr && period >= whole_from && volumes->load(*this, period, kind, read);
  }
  void save(Version period, std::string_view kind, std::string_view bytes) const {
    if (volumes != nullptr && period >= whole_from) volumes->save(*this, period, kind, bytes);
  }
};

}  // namespace comove::history
