#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "log/archive/upload.hpp"
#include "log/storage/reader.hpp"

namespace comove::archive {

/// Takes this replica's turns at the archive. The replicas go round, and each steps in if those
/// before it are slow. Two at once do no harm, as the log takes only the first one's state.
class Archiver {
 public:
  struct Handlers {
    /// What each other replica last said that it holds. Empty if one has not been heard.
    std::function<std::optional<std::vector<wire::LogHoldings>>()> peers;
    /// As log::Applier::known().
    std::function<log::KnownEntries()> applied;
    /// Whether this replica has caught up.
    std::function<bool()> is_current;
    /// As log::HistoryRepairer::end_of_lasting_hole().
    std::function<Index(Index)> end_of_hole;
    /// As log::Listener::on_archived().
    std::function<void(const std::string&)> propose;
  };

  /// The references outlive this. The store has a state of the archive, which `blobs` is for.
  Archiver(Env& env, const log::Config& config, log::Store& store, log::Reader& reader,
           Handlers handlers, std::shared_ptr<Blobs> blobs);

  /// The store's state of the archive has changed. If it has none now, `blobs` is null.
  void note_change(std::shared_ptr<Blobs> blobs);

  /// Why its last turn failed, wholly or in part, and any damage that the log knows of.
  std::string trouble() const;

 private:
  /// A part that is being read from this replica.
  struct Gathering {
    Part part;
    Index last = 0;
    std::size_t room_bytes = 0;
    std::function<void(Part)> done;
  };

  void poll();
  Duration wait_for_turn() const;
  /// Sets where the archive's marked entries and its whole ones start, while that is open.
  void find_starts(wire::ArchiveState& state) const;
  void begin();
  void finish(const std::shared_ptr<Upload>& upload, const std::shared_ptr<Blobs>& blobs,
              const std::string& error);
  void begin_mending(const wire::ArchiveRun& leaf);
  void gather(const std::shared_ptr<Gathering>& gathering);
  /// Stands in for the damaged entries of `range`, if the log was founded without them.
  log::Entries mark_lost(log::Range range) const;
  void end_turn(const std::string& error);

  Env& env_;
  const log::Config& config_;
  log::Store& store_;
  log::Reader& reader_;
  Handlers handlers_;
  std::shared_ptr<Blobs> blobs_;
  Instant changed_at_;
  Instant retry_at_{};
  Instant began_at_;
  /// How long the last turn took that met no trouble.
  Duration last_turn_{};
  /// As in Upload.
  std::vector<wire::ArchiveRun> unconfirmed_;
  bool is_busy_ = false;
  std::shared_ptr<Upload> upload_;
  /// The state that a finished upload has left, until the log has that or another.
  std::string proposal_;
  std::string error_;
  Handle reading_;
  Handle timer_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::archive
