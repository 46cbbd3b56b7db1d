#pragma once

#include <span>
#include <stop_token>
#include <vector>

#include "base/quote_source.hpp"
#include "client/feed.hpp"
#include "feeding/ledger.hpp"

namespace comove::feeding {

/// When a source's quotes are sent.
struct Schedule {
  /// Added to every time.
  std::chrono::seconds shift{};
  /// Quotes that are earlier than this once shifted are left out.
  UnixNanos not_before = UnixNanos::min();
  /// Whether a quote waits for its time on the wall clock. Otherwise all are history.
  bool live = true;
};

/// Handlers that enter a feed's acknowledgements and refusals in `ledger`.
FeedClient::Handlers handlers_for(Ledger& ledger);

/// Sends a source down a feed line: what is past at full speed, as history, and the rest as it
/// falls due, a millisecond at a time. The load is open-loop: a slow cluster does not slow the
/// schedule, and shows as latency.
class Pacer {
 public:
  /// `cluster` is dialled at once. `source` and `ledger` must outlive this.
  Pacer(const Cluster& cluster, const std::string& line, QuoteSource& source, Schedule schedule,
        Ledger& ledger);

  /// Returns when the source has ended or a stop is requested, and the line has ended cleanly.
  /// Throws Error as Feed does.
  void run(const std::stop_token& stop);

 private:
  /// The quotes that are next, shifted. Empty at the end.
  std::span<const Quote> peek();
  /// Sends those of peek() that are before `limit`, which must be some.
  void send_before(UnixNanos limit, bool live);
  void send_history(UnixNanos limit, const std::stop_token& stop);
  void catch_up(const std::stop_token& stop);
  void send_live(const std::stop_token& stop);

  QuoteSource& source_;
  Schedule schedule_;
  Ledger& ledger_;
  Feed feed_;
  std::vector<Quote> block_;
  std::size_t taken_ = 0;
  std::size_t symbols_named_ = 0;
  bool ended_ = false;
};

}  // namespace comove::feeding
