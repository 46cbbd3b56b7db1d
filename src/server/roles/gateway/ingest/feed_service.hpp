#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/error.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// A gateway's conversations with producers. Batches go to the Leader, and receipts come only from
/// the committed ledger. A follower passes messages both ways for a producer that asks, which gives
/// that producer a second way to the leader.
class FeedService {
 public:
  /// Further connections are refused. At the leader, a producer with a spare way has two.
  static constexpr std::size_t kMaxProducers = 512;

  /// Dials the leader as a producer would. Returns null unless another gateway is known to lead.
  using DialLeader = std::function<std::unique_ptr<Dialer>(Dialer::Handlers)>;

  FeedService(Env& env, log::ReplicatedLog& log, const Ledger& committed, const ClusterClock& clock,
              DialLeader dial_leader)
      : env_(env),
        log_(log),
        committed_(committed),
        clock_(clock),
        dial_leader_(std::move(dial_leader)) {}

  /// Only a caller that `is_node` may retire a site.
  void accept(std::unique_ptr<Link>&& link, bool is_node);

  /// While this gives any text, a new run must wait, and its producer is told that reason.
  void set_obstacle(std::function<std::string()> obstacle) { obstacle_ = std::move(obstacle); }

  /// Closes every line, and tells the producers. `leader` is null unless this gateway leads.
  void set_leader(Leader* leader, std::uint64_t term);

  /// Another gateway leads `term`. If that is news, forwarded connections are joined to it, since
  /// their producers may have no other way of hearing of it.
  void follow(std::uint64_t term);

  /// Opens the lines that have waited for an obstacle, if they now may.
  void open_waiting();

  /// Pauses or resumes each producer, as the leader has room.
  void regulate();

  /// Sends a receipt by each connection whose line has moved in the committed ledger, unless all
  /// that it has carried is acknowledged already. A spare way thus costs nothing until it is used.
  /// Also sends the refusals that have become due.
  void acknowledge();

  /// Whether any producer has a line open here.
  bool has_runs() const;

  /// Sets `clock_error_ms` of the status's lines.
  void describe_clocks(wire::NodeStatus& status) const;

  void notify_all(const std::string& text);

 private:
  struct Arrival {
    std::uint64_t through = 0;
    Instant at;
  };
  /// It may rest on a run that is never committed, and a producer that is told stops for good. So
  /// it waits for the runs before it, and lapses with the leadership.
  struct Refusal {
    std::string reason;
    std::uint64_t run_serial = 0;
  };
  /// A cursor that came with places and no quotes.
  struct LoneCursor {
    std::uint64_t serial = 0;
    std::uint64_t due_at = 0;  ///< It is durable once so many of the ledger's cursors are.
  };
  struct Producer {
    std::unique_ptr<Link> link;
    bool is_node = false;
    std::optional<wire::OpenLine> waiting;
    std::string told_obstacle;
    std::optional<Leader::Session> session;
    LoneCursor lone_cursor;
    std::optional<Refusal> refusal;           ///< Until it is sent.
    std::optional<wire::Receipt> receipt;     ///< The last one sent in this session.
    std::optional<Arrival> timed;             ///< One batch at a time is timed to its receipt.
    std::unique_ptr<Dialer> upstream;         ///< To the leader, while forwarding.
    std::uint64_t offered = 0;                ///< The last quote that has come by this connection.
    std::uint64_t excused_late = 0;           ///< The run's late quotes from before a twin joined.
    std::optional<wire::SplitReceipt> split;  ///< Until it is sent.
    /// How far ahead of the cluster's its clock is by its own word, and its last stamp was.
    std::int64_t clock_error_ms = 0;
    std::int64_t stamp_lead_ms = 0;
    Instant stamped_at;
    bool paused = false;
    /// That of its last OpenLine, in any term. The next may be behind batches for the last leader.
    std::string line;
    /// When its link was last looked at, if that had input waiting.
    std::optional<Instant> unread_at;
    /// Since when it has been paused and told nothing, and the newest version then.
    Instant held_since;
    Version held_at;
  };

  /// Whether any connection has this run open.
  bool is_connected(const Leader::Session& run) const;
  void receive(Producer& producer, wire::Message& outer);
  void open(Producer& producer);
  void open_waiting(Producer& producer);
  void refuse(Producer& producer, const Error& error) const;
  void send_refusal_if_due(Producer& producer) const;
  void forward(Producer& producer);
  void take(Producer& producer, wire::Batch& batch);
  void tell_time(Producer& producer, const wire::ClockCheck& check) const;
  void answer_split(Producer& producer) const;
  void regulate(Producer& producer);
  void acknowledge(Producer& producer);
  void acknowledge_twin(Producer& producer, const wire::LineState& line);
  void time_unread(Producer& producer) const;
  void reassure(Producer& producer) const;
  void send_receipt(Producer& producer, const wire::LineState& line, wire::Receipt receipt);
  void announce(Producer& producer) const;

  Env& env_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  const ClusterClock& clock_;
  DialLeader dial_leader_;
  std::function<std::string()> obstacle_;
  Leader* leader_ = nullptr;
  std::uint64_t term_ = 0;
  std::uint64_t followed_term_ = 0;
  std::list<Producer> producers_;
};

}  // namespace comove
