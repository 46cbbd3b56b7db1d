#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/quote.hpp"
#include "client/feed_client.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// A feed line for ordinary programs: a FeedClient on a thread of its own, behind blocking calls.
/// Use it from one thread at a time, and not in a forked child.
///
///     Feed feed(cluster, {.line = "nyse"});
///     feed.send(Quote{time, feed.symbol("BRK.B"), bid, ask});
///     feed.finish();
///
/// Calls throw Error once the run is fenced or refused, or when they have waited for `patience`
/// with no acknowledgement. After 2 s without one, a warning says why.
class Feed {
 public:
  struct Totals {
    std::uint64_t sent = 0;
    std::uint64_t acked = 0;  ///< Durably stored.
    std::uint64_t refused = 0;
    std::uint64_t late = 0;  ///< Of those stored, how many came after their versions were sealed.
  };

  /// `handlers` are called on the feed's own thread, and must not call the feed.
  Feed(Cluster cluster, FeedOptions options, FeedClient::Handlers handlers = {},
       Duration patience = 120s);
  /// Without finish(), drops what is unacknowledged, and the line counts as missing.
  ~Feed();

  /// The number by which quotes name a symbol: 0, 1, 2... in order of first use.
  SymbolId symbol(std::string_view name);
  void forget_symbols();

  /// Waits until the line is open, and returns the last cursor that an earlier run stored, or empty
  /// text. A producer that continues its source from there leaves no gap and repeats nothing.
  std::string stored_cursor();

  /// Queues quotes as FeedClient::send() does. Blocks only while too many are unacknowledged.
  void send(std::span<const Quote> quotes, std::string_view cursor = {});
  void send(const Quote& quote, std::string_view cursor = {}) { send({&quote, 1}, cursor); }

  /// These are for twins, and are explained in FeedClient. The first waits until the line is
  /// open.
  std::uint64_t stored_number();
  /// The same, with a promise: the first quote sent will be the source's very next after it.
  std::uint64_t resume();
  /// Waits likewise, and returns the time that the line's earlier runs had reached, or 0.
  UnixNanos stored_time();
  /// Waits likewise, and returns how far the quotes of the line's earlier runs reach.
  wire::Floor stored_floor();
  /// Waits likewise, and returns the answer with which the line opened.
  const wire::Receipt& first_receipt();
  void send_numbered(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                     std::string_view cursor = {}, std::optional<Placing> placing = {});
  void send_numbered(const Quote& quote, std::uint64_t number, std::string_view cursor = {}) {
    send_numbered({&quote, 1}, {&number, 1}, cursor);
  }
  void note_gap();

  /// The cluster's time, however wrong this machine's clock is. At first, and after a step of that
  /// clock, it waits up to a second for a leader to tell it. Until one has, it is this machine's.
  UnixNanos now();

  /// These three tell of the source's time, and are explained in FeedClient.
  void heartbeat(UnixNanos time);
  void expect(UnixNanos time);
  void go_live();
  /// As in FeedClient.
  void state_prices(wire::PriceKind kind);

  /// Waits until a leader has the line open, and all that was sent is acknowledged. So is a last
  /// cursor that had a placing.
  Totals flush();

  /// Ends the line cleanly, and waits until that is durable.
  Totals end();

  /// The same. With `every_version` it then waits for the results, if it holds a token that may
  /// read them, and throws Error if they stand still for 30 s.
  Totals finish();

  Totals totals() const;

  /// Whether the run is over, cleanly or not. finish() then says which.
  bool has_ended() const;

 private:
  class Worker;
  Worker& worker() const;

  std::unique_ptr<Worker> worker_;
};

}  // namespace comove
