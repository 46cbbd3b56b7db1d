#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "comove/spells.pb.h"
#include "history/history.hpp"

namespace comove::history {

/// The index has files for each view and each period of this many steps.
inline constexpr int kPeriodSteps = 1024;

inline Version period_of(Version version, std::chrono::seconds step) {
  return wire::floor_version(version, kPeriodSteps * step);
}

/// One view's files of the index, as they stand for one search.
struct ViewFiles {
  /// Null if there is no disk.
  Disk* disk = nullptr;
  std::string view;
  /// Seeds each file's checksum. So one of another format, view, cluster or history of the log
  /// looks damaged, and is made again.
  std::string seed;
  wire::IndexPlace place;
  /// Retention has touched the periods that start before this, so they have no files.
  Version whole_from = Version::max();

  /// These block. The first gives false if there is no such file, or `read` does or throws Error.
  bool load(Version period, std::string_view kind, const std::function<bool(File&)>& read) const;
  void save(Version period, std::string_view kind, std::string_view bytes) const;
};

/// The folder of the index, which is only a cache of what the log's results say.
class IndexFiles {
 public:
  IndexFiles(Env& env, const Cluster& cluster, std::string_view name,
             const publisher::Outlook& publisher, History& history, Disk* disk);

  /// Calls `opened`, or else `failed` if the log cannot be read.
  void open(const Subject& subject, const std::function<void(const ViewFiles&)>& opened,
            const Reply& failed);

  /// Calls `index` each minute for each of the cluster's own views, with its last whole period and
  /// all since.
  [[nodiscard]] Handle keep_up(std::function<void(const Range&)> index);

 private:
  /// Asks whether the log still has `place_`, and moves that to its end.
  void check_place();
  void take_place(const wire::Summary& summary);
  void release(const std::optional<Error>& error);

  Env& env_;
  const Cluster& cluster_;
  const publisher::Outlook& publisher_;
  History& history_;
  Disk* disk_;
  std::string name_;
  wire::IndexPlace place_;
  std::vector<Archive::Done> waiting_;
  /// Made for the first search.
  std::optional<Archive> archive_;
  Handle reading_;
};

}  // namespace comove::history
