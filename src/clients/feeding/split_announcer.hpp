#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/quote_source.hpp"
#include "cluster/cluster.hpp"

namespace comove::feeding {

/// Puts a source's splits into the log of its line, each ahead of the quotes that follow it. So no
/// restore keeps such a quote without its split, and a run that sends it again announces that too.
class SplitAnnouncer {
 public:
  /// `source` must outlive this.
  SplitAnnouncer(Cluster log, const QuoteSource& source) : log_(std::move(log)), source_(source) {}

  /// Returns once the splits up to these quotes are stored. `shift` is what is added to the
  /// source's times, and the quotes do not have it yet. Throws Error if one is refused.
  void announce_before(std::span<const Quote> quotes, Duration shift);

  /// The same at the source's end, for those that no quote of this run has followed.
  void announce_rest(Duration shift) { announce_until(UnixNanos::max(), shift); }

  /// Hashes of the newest few splits that the log lacks for good, since they lie among rows that
  /// earlier runs have sent. Each has been warned of.
  const std::vector<std::uint32_t>& missed() const { return missed_; }

 private:
  void announce_until(UnixNanos newest, Duration shift);

  Cluster log_;
  const QuoteSource& source_;
  std::size_t seen_ = 0;
  std::multimap<UnixNanos, ShareSplit> waiting_;
  std::optional<UnixNanos> first_sent_;
  std::vector<std::uint32_t> missed_;
};

}  // namespace comove::feeding
