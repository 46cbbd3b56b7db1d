#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.hpp"
#include "log/replicated_log.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// A gateway's conversations with the nodes that follow and change the catalog. Each is told only
/// the entries that it follows, and the outcomes of its own changes (journal/catalog-news.md).
class CatalogService {
 public:
  /// A follower that has more than this unread is sent the whole catalog once it has drained.
  static constexpr std::size_t kMaxBacklogBytes = Catalog::kMaxBytes + (8 << 20);
  /// A follower is sent entries at most this often, unless it waits for an answer or a seal comes.
  static constexpr Duration kEntriesPeriod = 10ms;
  /// And this often, that only entries which it does not follow have changed.
  static constexpr Duration kRevisionPeriod = 100ms;
  /// A larger copy goes in pieces, so that it never holds up the loop.
  static constexpr std::size_t kPieceBytes = 256 << 10;

  struct Handlers {
    /// Logs the change, or returns false if this gateway does not lead.
    std::function<bool(const wire::CatalogChange&)> propose;
    /// Null if no other gateway is known to lead.
    std::function<std::unique_ptr<Dialer>(Dialer::Handlers)> dial_leader;
    /// Whether this gateway has caught up with a leader.
    std::function<bool()> is_current;
    /// The newest version whose seal has been applied.
    std::function<Version()> sealed;
  };

  /// The references outlive this.
  CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                 Handlers handlers);

  void accept(std::unique_ptr<Link>&& link);

  /// Passes on the effect of a change that has just been applied.
  void publish(const wire::CatalogUpdate& update);

  /// Sends the entries that it has held back. Those before a seal bear on that version's results.
  void hurry();

  /// Logs a change of this gateway's own, or passes it to the leader if it can.
  void submit(const wire::CatalogChange& change) {
    if (!handlers_.propose(change)) forward(change);
  }

  /// The catalog has been replaced by a checkpoint's.
  void restart();

  /// Call it often.
  void tick();

 private:
  /// What the callers that follow the same entries have in common.
  struct Audience {
    std::vector<std::string> prefixes;
    /// Its part of the change that is being published, encoded. Empty if it has none.
    std::optional<std::string> part;
  };

  /// A whole copy that is on its way.
  struct Transfer {
    Catalog catalog;
    std::string last_key;
  };

  struct Caller {
    std::unique_ptr<Link> link;
    std::shared_ptr<Audience> audience;
    /// What it has, from its Follow until it is greeted.
    std::optional<wire::CatalogFollow> waiting;
    bool greeted = false;
    /// Its news waits for the end of this.
    std::optional<Transfer> transfer;
    bool takes_pieces = false;
    bool wants_seals = false;
    Version told_sealed;
    wire::CatalogNews untold;
    std::size_t untold_bytes = 0;
    Instant told_at = Instant::min();
    Instant told_entries_at = Instant::min();
    /// The ids of its changes that have yet to be applied.
    absl::flat_hash_set<std::uint64_t> awaited;
  };

  void receive(Caller& caller, const wire::CatalogMessage& message);
  void follow(Caller& caller, const wire::CatalogFollow& request);
  void take(Caller& caller, const wire::CatalogMessage& message);
  void greet(Caller& caller);
  void send_pieces_soon();
  void send_piece(Caller& caller);
  bool lacks_seal(const Caller& caller) const;
  void tell(Caller& caller);
  void tell_those_due();
  void tell_by(Instant time);
  static void fall_behind(Caller& caller);
  void forward(const wire::CatalogChange& change);

  Env& env_;
  const log::ReplicatedLog& log_;
  const Catalog& committed_;
  Handlers handlers_;
  std::list<Caller> callers_;
  Handle telling_;
  Instant telling_at_;
  Handle transferring_;
  std::unique_ptr<Dialer> leader_;
  Handle hang_up_;
};

}  // namespace comove
