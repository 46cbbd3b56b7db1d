#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "comove/spells.pb.h"
#include "history/history.hpp"
#include "history/volumes.hpp"

namespace comove::history {

/// The folder of the index, which is only a cache of what the log's results say.
class IndexFiles {
 public:
  IndexFiles(Env& env, const Cluster& cluster, std::string_view name,
             const publisher::Outlook& publisher, History& history, Disk* disk);

  /// Calls `opened`, or else `failed` if the log cannot be read.
  void open(const Subject& subject, const std::function<void(const ViewFiles&)>& opened,
            const Reply& failed);

  /// Calls `done` once the log has been asked whether it still has what the files were made from.
  /// Until the next pause of the loop, files_of() then holds for all that was heard before this
  /// call, unless epoch() has grown since that was heard.
  void check(Archive::Done done);
  /// They do not know what retention has deleted.
  ViewFiles files_of(const std::string& view, std::chrono::seconds step);
  /// Grows whenever the log may have lost its tail.
  std::uint64_t epoch() {
    return history_.rewinds() + (archive_ ? archive_->changes_of_history() : 0);
  }

  const Cluster& cluster() const { return cluster_; }
  const std::string& name() const { return name_; }
  const publisher::Outlook& publisher() const { return publisher_; }
  /// Null without a disk.
  Volumes* volumes() { return volumes_ ? &*volumes_ : nullptr; }

  /// Calls `index` every few seconds for each of the cluster's own views that has new results, with
  /// those and the whole period before them.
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
  std::optional<Volumes> volumes_;
  std::string name_;
  wire::IndexPlace place_;
  std::uint64_t checks_ = 0;
  /// For the check that is under way, and for the next.
  std::vector<Archive::Done> checking_;
  std::vector<Archive::Done> waiting_;
  /// Made for the first search.
  std::optional<Archive> archive_;
  Handle reading_;
};

}  // namespace comove::history
