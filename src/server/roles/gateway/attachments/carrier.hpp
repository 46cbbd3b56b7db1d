#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/attachments.hpp"
#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "roles/gateway/attachments/files.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Books and pages of alerts are attachments, which stay in the change that logged them. So that
/// they hold up no deletion, and room never needs a new entry, this copies the needed ones to the
/// AttachmentFiles before their part of the log goes. What it lacks there, as after a refill or
/// damage, it fetches from the other gateways.
class AttachmentCarrier {
 public:
  /// The references outlive this.
  AttachmentCarrier(Env& env, const Cluster& cluster, std::string name, log::ReplicatedLog& log,
                    const Ledger& committed);

  /// As log::Listener::has_carried().
  bool has_carried(log::Index first, log::Index last);

  /// The log's oldest attachment, unless every gateway has lost that. For a checkpoint.
  log::Mark keep_from() const;

  /// The ledger has been replaced by a checkpoint.
  void restart();
  /// Call it often, while the ledger is current.
  void poll();
  /// It may lack attachments that another gateway has.
  bool is_copying() const;

  /// Runs `work` on the files, and then `done` with its error unless the handle has been dropped.
  [[nodiscard]] Handle use_files(std::function<void(AttachmentFiles&)> work,
                                 std::function<void(const std::string& error)> done);

 private:
  /// The copying of one stretch of the log.
  struct Pass {
    log::Index first = 0;
    log::Index last = 0;
    bool is_done = false;
    Handle waiting;
  };

  /// The first revision that the log has. With an archive it is 0.
  std::uint64_t first_revision() const;
  bool has_archive() const;
  /// The first revision whose past is kept. An archive keeps what the log had as it started.
  std::uint64_t kept_from() const;
  bool has_any_before_the_log() const;
  /// Copies the pass's entries from that one on.
  void carry(log::Index next);
  void take(log::Index next, const log::ReadResult& read);
  void retry(log::Index next, const std::string& error);
  void list_again();
  bool may_lack_any() const;
  void ask_for_list(const std::string& gateway);
  void check_files();
  void fetch(std::set<AttachmentPlace> lacking);
  void store_fetched();

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;

  Pass pass_;
  /// The changes before this revision have been carried.
  std::uint64_t carried_before_ = 0;
  std::optional<Instant> damaged_since_;

  bool has_files_;
  /// The gateways that have said what they have carried, since this one may last have missed some.
  /// The others are asked in turn before each check.
  std::set<std::string> listers_;
  int next_seat_ = 0;
  /// It has looked what it lacks, since the ledger was last replaced.
  bool has_checked_ = false;
  Instant check_at_{};
  /// Those of their lists, and the damaged ones, which have yet to be fetched. Most are earlier
  /// ones than the catalog's.
  std::set<AttachmentPlace> listed_;
  std::set<AttachmentPlace> lacking_;
  /// No gateway had these when they were last asked for.
  std::set<AttachmentPlace> lost_;
  AttachmentBytes fetched_;
  std::optional<Archive> lister_;
  std::optional<Attachments> reader_;
  /// The listing, check or storing that is in progress.
  Handle upkeep_;

  /// Belongs to the lane.
  std::optional<AttachmentFiles> files_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
