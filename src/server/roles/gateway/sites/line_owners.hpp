// A line belongs for life to the log that first took it, since only that knows how far it is
// stored. Nothing of a line passes between logs. They only divide the names, ahead of any use, so
// that none has to ask another when a line opens:
//
//  1. A site claims the entries that its cluster file gives it, and the main log logs that. From
//     then on the main log takes no new line that matches one.
//  2. Each other site is told of them. It logs that, takes no new line that they match more closely
//     than its own, and answers with the names of those that it has had.
//  3. The site is told which of the names were taken before. It logs that, and may take any other,
//     also while it is cut off. This is its consent.
//
// Any word may narrow what a log takes. Only a word that is proven current may widen it:
//
//  - The main log starts a higher *round* whenever the entries in force change, and when it is
//    restored. It takes only reports that answer the present round.
//  - A site draws a *serial* whenever its entries change, and when it is restored. It first gives
//  up
//    the consent that it may no longer have, and takes only consent that bears this serial.
//  - A restored main log takes no new line and gives no consent until its sites have reported.
//  - The main log's cluster file stands in for the report of a site that it has no record of.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "comove/site.pb.h"
#include "roles/gateway/state/ledger.hpp"
#include "wire/log_identity.hpp"

namespace comove {

struct Ownership {
  enum Kind : std::uint8_t { kOwn, kUnknown, kForeign };
  Kind kind = kOwn;
  std::string reason;  ///< For the producer, unless the line is this log's own.
};

/// Whether the log with this ledger may start a run of the line. `cluster` is seen from that log.
Ownership ownership_of(const std::string& line, const Ledger& ledger, const Cluster& cluster);

/// The feed lines that this log has had and not handed over, in order.
std::vector<std::string> own_lines(const Ledger& ledger);

/// For `status`: which new lines this log holds back, and what for. Empty if none.
std::string describe_waiting_lines(const Ledger& ledger, const Cluster& cluster);

/// In the main log: a line that it has taken while a site that had it was out of reach, or nothing.
std::string describe_shared_line(const Ledger& ledger);

/// The record without a site: at a site what it was told, and in the main log its round.
const wire::LineClaims& standing_of(const Ledger& ledger);

/// What a site tells the main log.
wire::LineClaims own_claims(const Ledger& ledger, const Cluster& cluster);

/// What the main log tells a site. There is nothing while it has yet to log a new round.
std::optional<wire::LineClaims> claims_beside(const std::string& site_line, const Ledger& ledger,
                                              const Cluster& cluster);

/// Whether the entries in force in the main log are no longer those of its round.
bool needs_round(const Ledger& ledger, const Cluster& cluster);

/// The main log's standing in a round beyond both its own and `after`.
wire::LineClaims next_round(const Ledger& ledger, const Cluster& cluster, std::uint64_t entropy,
                            std::uint64_t after = 0);

/// The lines of the sites that may have claimed more than a restored main log knows.
std::vector<std::string> sites_to_await(const Ledger& ledger, const Cluster& cluster);

/// What the main log keeps of a site's report. Names stay, also if the site has forgotten them.
wire::LineClaims with_earlier_names(wire::LineClaims report, const Ledger& ledger);

/// A site's standing under a new leader. `restored_as` is 0 unless the site has been restored.
wire::LineClaims standing_at_start(const Ledger& ledger, const Cluster& cluster,
                                   wire::LogIdentity restored_as, std::uint64_t entropy);

/// A site's standing once the main log has told it that.
wire::LineClaims standing_after(const wire::LineClaims& told, const Ledger& ledger);

/// The line that stands for a site has no source. Its cursor is this from when an operator has said
/// that the site will not come back.
inline constexpr std::string_view kGoneCursor = "gone";

/// Until then it keeps its entries, retired or not, since it may be taking lines behind a cut.
bool is_gone(const Ledger& ledger, const std::string& site_line);

/// A receipt names this log to a site that is gone.
inline constexpr wire::LogIdentity kGoneLog = 1;

/// Whether the last that a site has logged from the main log is that it is gone.
bool was_told_gone(const Ledger& ledger);

/// A line that another log has had too, of a site that has logged that it is gone. Empty if none.
std::string line_in_two_logs(const Ledger& ledger);

/// Throws Error unless all names are valid and in order.
void require_valid(const wire::LineClaims& claims);

}  // namespace comove
