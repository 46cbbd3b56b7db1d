#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "log/archive/runs.hpp"
#include "log/storage/reader.hpp"

namespace comove::archive {

/// Answers a selection from the archive up to the replica's base, and from the replica after it.
/// Only lanes of its own wait for the store, so no other read does.
class JoinedReader {
 public:
  JoinedReader(Env& env, log::Store& store, log::Reader& reader)
      : env_(env), store_(store), reader_(reader) {}

  /// The store's state of the archive has changed.
  void note_change(std::shared_ptr<Blobs> blobs);

  /// As log::Reader::select().
  [[nodiscard]] Handle select(log::Selection selection, std::function<void(log::Found)> callback);
  /// As log::ReplicatedLog::seek().
  [[nodiscard]] Handle seek(const log::Mark& mark, log::ReplicatedLog::SeekCallback callback);

 private:
  using Runs = std::shared_ptr<const wire::ArchiveRuns>;
  struct Query {
    log::Selection rest;
    std::function<void(log::Found)> callback;
    Handle waiting;
  };
  struct Worker {
    std::size_t jobs = 0;
    /// Made when first needed.
    std::unique_ptr<Lane> lane;
  };

  /// Where the selection starts in the archive. Beyond the base if it needs nothing from there.
  log::Index start_of(const log::Selection& selection) const;
  log::Index seek_replica(const log::Mark& mark) const;
  /// `released_`, unless it ends before the base.
  Runs runs_before_base() const;
  /// Runs `work` on a lane, with runs that reach the base. `done` gets its answer, or an error.
  [[nodiscard]] Handle search(std::function<Read(Blobs&, const wire::ArchiveRuns&)> work,
                              std::function<void(Read)> done);
  /// The same for any work. It is left undone if the handle has been dropped.
  [[nodiscard]] Handle post(std::function<Read()> work, std::function<void(Read)> done);
  void advance(const std::shared_ptr<Query>& query);
  void read_replica(const std::shared_ptr<Query>& query);
  void read_archive(const std::shared_ptr<Query>& query, const log::Selection& part);

  Env& env_;
  log::Store& store_;
  log::Reader& reader_;
  std::shared_ptr<Blobs> blobs_;
  /// The runs of what the replica may have deleted. They show without the store that a read needs
  /// nothing from it, as for a new view, and they lead to what is cached.
  Runs released_;
  Handle fetching_released_;
  /// The oldest archived entry of each stream for which just that has been asked.
  std::map<std::string, log::Entry> oldest_;
  std::array<Worker, 4> workers_;
};

}  // namespace comove::archive
