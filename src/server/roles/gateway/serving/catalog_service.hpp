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
  /// A leader that has followers makes both so many times longer, as those send the same.
  static constexpr int kLeadersRest = 4;
  /// A larger copy goes in pieces, which a lane encodes. Each byte counts `weight` times.
  static constexpr std::size_t kPieceBytes = 256 << 10;

  struct Handlers {
    /// Takes the change and logs it, or returns false if this gateway does not lead.
    std::function<bool(wire::CatalogChange&)> propose;
    /// Null if no other gateway is known to lead.
    std::function<std::unique_ptr<Dialer>(Dialer::Handlers)> dial_leader;
    /// Whether this gateway has caught up with a leader.
    std::function<bool()> is_current;
    /// The newest version whose seal has been applied.
    std::function<Version()> sealed;
  };

  /// The references outlive this. `weight` is as for Catalog::has_room_for().
  CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                 std::size_t weight, Handlers handlers);

  void accept(std::unique_ptr<Link>&& link);

  /// Passes on the effect of a change that has just been applied.
  void publish(const Catalog::Effect& effect);

  /// Sends the entries that it has held back. Those before a seal bear on that version's results.
  void hurry();

  /// Logs a change of this gateway's own, or passes it to the leader if it can.
  void submit(wire::CatalogChange change) {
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
    Catalog::Entries entries;
    std::vector<std::string> prefixes;
    std::uint64_t revision = 0;
    /// While this is set, the rest belongs to the lane.
    bool is_encoding = false;
    std::string last_key;
    wire::Frame piece;
    bool is_last = false;

    void encode(std::size_t bytes);
  };

  struct Caller {
    std::unique_ptr<Link> link;
    std::shared_ptr<Audience> audience;
    /// What it has, from its Follow until it is greeted.
    std::optional<wire::CatalogFollow> waiting;
    bool greeted = false;
    /// Its news waits for the end of this.
    std::shared_ptr<Transfer> transfer;
    bool takes_pieces = false;
    /// It knows what to do if its entries are withheld.
    bool can_choose = false;
    bool wants_seals = false;
    Version told_sealed;
    wire::CatalogNews untold;
    std::size_t untold_bytes = 0;
    Instant told_at = Instant::min();
    Instant told_entries_at = Instant::min();
    /// The ids of its changes that have yet to be applied.
    absl::flat_hash_set<std::uint64_t> awaited;
  };

  void receive(Caller& caller, wire::CatalogMessage message);
  void follow(Caller& caller, const wire::CatalogFollow& request);
  void take(Caller& caller, wire::CatalogMessage& message);
  void greet(Caller& caller);
  void encode_piece(Caller& caller);
  void send_piece(const std::shared_ptr<Transfer>& transfer);
  bool lacks_seal(const Caller& caller) const;
  void tell(Caller& caller);
  void tell_those_due();
  void tell_soon(Caller& caller, const wire::CatalogOutcome& outcome);
  void tell_by(Instant time);
  static void fall_behind(Caller& caller);
  void forward(const wire::CatalogChange& change);

  Env& env_;
  const log::ReplicatedLog& log_;
  const Catalog& committed_;
  std::size_t piece_bytes_;
  Handlers handlers_;
  std::list<Caller> callers_;
  /// 1 or kLeadersRest.
  int rest_ = 1;
  Handle telling_;
  Instant telling_at_;
  std::unique_ptr<Dialer> leader_;
  Handle hang_up_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove
