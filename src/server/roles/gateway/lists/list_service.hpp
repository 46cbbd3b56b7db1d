#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "roles/gateway/leader.hpp"
#include "roles/gateway/lists/list_relay.hpp"
#include "roles/gateway/lists/placer.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// A gateway's conversations with the nodes that follow list views and propose their results.
class ListService {
 public:
  /// A caller that has more than this unread loses its link, and starts again.
  static constexpr std::size_t kMaxBacklogBytes = 2 * Catalog::kMaxBytes;
  /// Proposals are logged together, at most this often.
  static constexpr Duration kBatchPeriod = 1ms;
  /// Judges are told this often which results have come.
  static constexpr Duration kTellPeriod = 4ms;

  struct Handlers {
    /// Null if no other gateway is known to lead.
    std::function<std::unique_ptr<Dialer>(Dialer::Handlers)> dial_leader;
    /// Whether this gateway has caught up with a leader.
    std::function<bool()> is_current;
  };

  ListService(Env& env, log::ReplicatedLog& log, const Ledger& committed, Handlers handlers)
      : env_(env),
        log_(log),
        committed_(committed),
        handlers_(std::move(handlers)),
        relay_(env, committed.lists(), [this] { return !recall_ && handlers_.is_current(); }) {}

  void accept(std::unique_ptr<Link>&& link);

  /// Null when this gateway no longer leads.
  void set_leader(Leader* leader, std::uint64_t term);

  /// Passes on a record of results that has just been applied.
  void publish(const std::string& serialized) { relay_.publish(serialized); }

  /// The ledger has been replaced by a checkpoint.
  void restart();

  /// Call it often, with the log's term.
  void tick(std::uint64_t term);

 private:
  struct Caller {
    Caller(std::unique_ptr<Link>&& own, ListRelay& relay)
        : link(std::move(own)), follower(relay, *link) {}

    std::unique_ptr<Link> link;
    ListRelay::Follower follower;
    bool is_judge = false;
  };

  /// A judge's message, and those of its results that followed their views' last when it came.
  struct Offer {
    std::unique_ptr<const std::string> bytes;
    std::string_view judge;
    std::vector<std::string_view> results;
  };

  void receive(Caller& caller, wire::ListMessage& message);
  bool take_offer(const Caller& caller, wire::Message& message);
  void tell_soon(const wire::ListResult& taken);
  void log_soon();
  void log_offers();
  void forward(wire::ListMessage& message);
  void tell_term(const Caller& caller, std::int64_t pulsed_at_ns = 0) const;

  Env& env_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  Handlers handlers_;
  /// Nobody is greeted until it is done.
  std::optional<RunRecall> recall_;
  ListRelay relay_;
  std::list<Caller> callers_;

  Leader* leader_ = nullptr;
  std::uint64_t term_ = 0;
  std::optional<Placer> placer_;
  std::deque<Offer> offers_;
  std::size_t waiting_bytes_ = 0;
  Instant logged_at_;
  Handle logging_;
  /// Of the newest version.
  wire::ListLogged untold_;
  Handle telling_;

  /// It is dialled when first needed, and kept for the term.
  std::unique_ptr<Dialer> to_leader_;
};

}  // namespace comove
