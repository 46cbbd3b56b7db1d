#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "client/leader_link.hpp"
#include "cluster/cluster.hpp"
#include "market/symbol_table.hpp"
#include "runtime/env.hpp"

namespace comove {

struct FeedOptions {
  std::string line = "default";
  /// The line starts with history at full speed. It sends no heartbeat of its own until go_live().
  bool history = false;
  /// The client is full when this many quotes are unacknowledged. Each takes about 12 bytes.
  std::size_t max_unacked = 4'000'000;
  /// How long a quote may wait for others to share its batch.
  Duration linger = 2ms;
  /// The run is refused unless the cluster has this line already.
  bool existing = false;
};

/// One run of a feed line. Quotes are numbered from 1 in the order given, and each is stored once
/// whichever gateways fail. Handlers may call any method, but must not destroy the client.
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
  };

  /// Throws Error for an invalid line name.
  FeedClient(Env& env, const Cluster& cluster, FeedOptions options, Handlers handlers);

  /// The number by which quotes name a symbol: 0, 1, 2... in order of first use. Throws Error for
  /// an invalid symbol.
  SymbolId symbol(std::string_view name) { return symbols_.intern(name); }

  /// Takes the quotes even when full: a caller that respects is_full() keeps the buffer bounded.
  void send(std::span<const Quote> quotes);

  /// Says that no quote stamped before `time` is to come. A live line does this by itself, from
  /// the wall clock, as each window's grace runs out.
  void heartbeat(UnixNanos time);

  /// For a caller that knows its quotes in advance: the next is stamped `time`. Until the next such
  /// call, the line's own heartbeats wait if they would close that quote's window.
  void expect(UnixNanos time);

  /// Ends the history: call it once the quotes sent have caught up with the wall clock.
  void go_live();

  /// Ends the line cleanly. Nothing may be sent afterwards.
  void end();

  bool is_full() const { return sent_ - acked_ >= options_.max_unacked; }
  /// Whether a leader has the line open.
  bool is_open() const { return open_; }
  std::uint64_t sent() const { return sent_; }
  std::uint64_t acked() const { return acked_; }
  std::uint64_t refused() const { return refused_; }
  /// Why the line is not open or not moving, for a message to the user.
  const std::string& trouble() const { return trouble_; }

 private:
  struct Pending {
    std::uint64_t last = 0;  ///< The number of the last quote up to and including this batch.
    wire::Frame frame;
  };

  void receive(const wire::FeedMessage& message);
  void lose(const std::string& reason, bool denied);
  void open_in(std::uint64_t term);
  void take_receipt(const wire::Receipt& receipt);
  void flush(bool marks);
  void send_symbols();
  void drop_acked();
  void resend();
  void close_line(std::string reason);
  void pump();
  void arm_heartbeat();
  void send_due_heartbeat();
  void finish(const std::optional<std::string>& error);

  Env& env_;
  FeedOptions options_;
  Handlers handlers_;
  std::uint64_t run_;
  SymbolTable symbols_;
  LeaderLink link_;
  std::uint64_t term_ = 0;
  bool open_ = false;
  bool resumes_ = false;
  bool live_;
  bool ending_ = false;
  bool finished_ = false;
  bool held_back_ = false;  ///< It has been full since the last heartbeat was due.
  UnixNanos last_heartbeat_;
  std::optional<UnixNanos> due_heartbeat_;
  UnixNanos expected_ = UnixNanos::max();
  std::vector<Quote> filling_;
  std::deque<Pending> pending_;
  std::size_t next_pending_ = 0;  ///< The first that has not been sent to this leader.
  std::size_t symbols_sent_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t acked_ = 0;
  std::uint64_t refused_ = 0;
  Duration step_{};
  Duration grace_{};
  std::string trouble_ = "no gateway has answered";
  Handle linger_;
  Handle pump_;
  Handle heartbeat_;
};

}  // namespace comove
