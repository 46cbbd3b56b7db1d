#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "client/clock_correction.hpp"
#include "client/feed_options.hpp"
#include "client/hedge.hpp"
#include "client/leader_link.hpp"
#include "client/outbox.hpp"
#include "client/pulse.hpp"
#include "cluster/cluster.hpp"
#include "runtime/env.hpp"

namespace comove {

/// One run of a feed line. Quotes are numbered from 1 in the order given, and each is stored once
/// whichever gateways fail. Handlers may call any method, but must not destroy the client.
///
/// The Outbox holds what is to be sent, the Pulse decides what a quiet line says, the LeaderLink
/// finds the ways to send it by, and the Hedge decides when one way is not enough. This class is
/// the conversation that joins them.
class FeedClient {
 public:
  /// Any may be empty.
  struct Handlers {
    /// Every quote up to this number is durable, except those reported as refused before. Also
    /// called whenever the line opens.
    std::function<void(std::uint64_t through)> on_acked;
    /// These numbers were not stored, for instance for being stamped in the future. After a long
    /// break a range may also hold some that were, and says how many.
    std::function<void(const wire::RefusedQuotes& quotes)> on_refused;
    /// The last call. With no error, the line has ended cleanly and everything is acknowledged.
    /// With one, the run was fenced by a newer one or refused by the gateways.
    std::function<void(const std::optional<std::string>& error)> on_end;
    /// Whether the caller has quotes that it has yet to send. While it has, the line neither says
    /// that it is idle nor vouches for its clock. A full client assumes so without asking.
    std::function<bool()> holds_quotes;
    /// clock_correction() may have changed.
    std::function<void()> on_clock;
  };

  /// Throws Error for an invalid line name, or a twin that stamps from a clock.
  FeedClient(Env& env, const Cluster& cluster, FeedOptions options, Handlers handlers);

  /// The number by which quotes name a symbol: 0, 1, 2... in order of first use. Throws Error for
  /// an invalid symbol.
  SymbolId symbol(std::string_view name) { return outbox_.symbols().number(name); }

  /// Voids every number that symbol() has given out, and frees their memory. A producer whose
  /// symbols keep changing calls it now and then.
  void forget_symbols() { outbox_.forget_symbols(); }

  /// Takes the quotes even when full: a caller that respects is_full() keeps the buffer bounded.
  /// A `cursor` says where the source stands after them, and is stored with all of them or not at
  /// all. Throws Error as check_send() does, and then takes nothing.
  void send(std::span<const Quote> quotes, std::string_view cursor = {}) {
    send_numbered(quotes, {}, cursor);
  }

  /// The same for a twin. The numbers are the source's: they rise from 1, and may leave gaps where
  /// it had no quote. Everything else here still counts the quotes of this client from 1. Any line
  /// may give a `placing` with its cursor, and one that is no twin's then gives no numbers.
  void send_numbered(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                     std::string_view cursor = {}, std::optional<Placing> placing = {});

  /// For a twin that has missed a part of its source: there may be quotes before the next that it
  /// sends. The line waits a little for another twin to bring them.
  void note_gap();

  /// For a twin that has sent nothing, once the line is open: its first quote will be the source's
  /// very next after stored_number(), so the numbers in between are no hole.
  void resume();

  /// For a twin: the last number that was stored when the line first opened, or 0.
  std::uint64_t stored_number() const { return stored_number_; }
  /// The line's time when it opened, or 0.
  UnixNanos stored_time() const { return stored_time_; }
  /// How far the quotes of the line's earlier runs reach.
  const wire::Floor& stored_floor() const { return stored_floor_; }
  /// The answer with which the line first opened, which also tells what its cursor owes. Null until
  /// then.
  const std::shared_ptr<const wire::Receipt>& first_receipt() const { return first_receipt_; }
  /// The log's, which outranks the cluster file's. 0 until the line has opened.
  std::chrono::seconds step() const { return step_; }

  /// The last cursor that an earlier run of the line stored, which is empty text if none did. It
  /// is known once the line has first opened, and from then on those runs can store nothing more.
  const std::optional<std::string>& stored_cursor() const { return stored_cursor_; }

  /// Vouches that no quote stamped before `time` is to come, so that windows up to it close at
  /// once.
  void heartbeat(UnixNanos time);

  /// For a caller that knows its quotes in advance: the next is stamped `time`. From the first such
  /// call on, a live line vouches for now(), but never beyond the time last announced.
  void expect(UnixNanos time);

  /// Ends the history: call it once the quotes sent have caught up with their source.
  void go_live();

  /// Says whether the quotes from here on are as traded or adjusted. The log keeps that for the
  /// line, in Floor::prices, and refuses a run that sends the other kind.
  void state_prices(wire::PriceKind kind) { outbox_.state_prices(kind); }

  /// Ends the line cleanly. Nothing may be sent afterwards.
  void end();

  /// The cluster's time, or this machine's until a leader has told it.
  UnixNanos now() const;
  /// What now() adds to this machine's clock. Empty while a leader has yet to tell, as after a step
  /// of that clock.
  std::optional<Duration> clock_correction() const;
  /// For another thread to keep a copy of. Empty if the leader is too old to tell the time.
  std::optional<ClockCorrection> correction() const;

  bool is_full() const { return sent() - acked() >= options_.max_unacked; }
  /// Whether a leader has the line open.
  bool is_open() const { return status_ == Status::kOpen; }
  std::uint64_t sent() const { return outbox_.added(); }
  std::uint64_t acked() const { return outbox_.acknowledged(); }
  std::uint64_t refused() const { return refused_; }
  /// How many of the acknowledged quotes came after their versions were sealed. Twins are not told.
  std::uint64_t late() const { return late_ - earlier_late_; }
  /// Counts the cursors, from 1, up to the last that came with a placing and no quotes, and has
  /// been dealt with for good.
  std::uint64_t settled_cursor() const { return settled_cursor_; }
  /// How often the leader has said that the line waits only for slower ones, which are moving.
  std::uint64_t holds() const { return holds_; }
  /// Why the line is not open or not moving, for a message to the user.
  const std::string& trouble() const { return trouble_; }

 private:
  /// Where the run stands with the gateways. A change of leader leads back to kSeeking or kOpening.
  enum class Status {
    kSeeking,   ///< There is no way to a leader.
    kOpening,   ///< A leader has been sent OpenLine.
    kOpen,      ///< It has answered, by one way or another.
    kFinished,  ///< The end is durable, or the run was fenced or refused. This is final.
  };
  /// Where the caller stands with its source. It only moves down this list.
  enum class Phase { kHistory, kLive, kEnding };

  /// The line as it is open by one way. The leader stores what comes first, and drops copies.
  struct Route {
    bool is_forwarded = false;
    Outbox::Position position;
    bool is_full = false;
  };

  bool has_opened() const { return stored_cursor_.has_value(); }
  void enter(Status status, std::string trouble);
  void open_by(LeaderLink::Way way, const wire::Leadership& leadership);
  void close_way(LeaderLink::Way way);
  void lose(const std::string& reason, bool denied);
  void receive(LeaderLink::Way way, const wire::FeedMessage& message);
  void take_receipt(LeaderLink::Way way, const wire::Receipt& receipt);
  void acknowledge(const wire::Receipt& receipt);
  void finish(const std::optional<std::string>& error);

  /// The direct one if it is open. There must be some way.
  LeaderLink::Way main_way() const;
  std::vector<LeaderLink::Way> ways_in_use() const;
  void pump();
  void compare_ways();
  void pump_again_at(Instant time);
  /// The clock that the line vouches for.
  UnixNanos clock() const { return options_.clock_stamped ? env_.wall_clock() : now(); }
  void check_clock();
  void beat();
  void vouch_if_due(UnixNanos clock);
  void say_idle();

  Env& env_;
  FeedOptions options_;
  Handlers handlers_;
  std::uint64_t run_;
  Status status_ = Status::kSeeking;
  Phase phase_;
  std::string trouble_ = "no gateway has answered";
  std::optional<std::string> stored_cursor_;
  std::uint64_t stored_number_ = 0;
  UnixNanos stored_time_;
  wire::Floor stored_floor_;
  std::shared_ptr<const wire::Receipt> first_receipt_;
  std::chrono::seconds step_{};
  std::uint64_t refused_ = 0;
  std::uint64_t late_ = 0;
  std::uint64_t earlier_late_ = 0;
  std::uint64_t holds_ = 0;
  std::uint64_t settled_cursor_ = 0;
  /// What the caller has been told is in the log up to here: the stored cursor and number, and all
  /// that was acknowledged. Numbers cannot show a loss, since another twin may have passed them.
  wire::LogPlace seen_;

  Outbox outbox_;
  Pulse pulse_;
  ClockCorrection correction_;
  bool tells_time_ = false;
  Hedge hedge_;
  LeaderLink link_;
  std::uint64_t term_ = 0;
  std::map<LeaderLink::Way, Route> routes_;
  /// No receipt of this term by that way may be for less, though one by another may have overtaken
  /// it. These outlast a route, since the answer to its OpenLine can come after the next has begun.
  std::map<LeaderLink::Way, std::uint64_t> floors_;

  Handle linger_timer_;
  Instant pump_at_;
  Handle pump_timer_;
  Handle beat_timer_;
};

}  // namespace comove
