// A line belongs for life to the log that first took it, since only that knows how far it is
// stored. Nothing of a line passes between logs. They only divide the names, ahead of any use, so
// that none has to ask another when a line opens:
//
//  1. A site claims the entries that its cluster file gives it, and the main log logs that. From
//     then on the main log takes no new line that matches one.
//  2. Each other site is told of them. It logs that, takes no new line that they match more closely
//     than its own, and answers with the names of those that it has had.
//  3. The site is told which of the names were taken before. It logs that, and may take any other,
//     also while it is cut off.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/cluster.hpp"
#include "comove/site.pb.h"
#include "roles/gateway/ledger.hpp"
#include "wire/log_identity.hpp"

namespace comove {

struct Ownership {
  enum Kind : std::uint8_t { kOwn, kUnknown, kForeign };
  Kind kind = kOwn;
  std::string reason;  ///< For the producer, unless the line is this log's own.
};

/// Whether the log with this ledger may start a run of the line. `cluster` is seen from that log.
Ownership ownership_of(const std::string& line, const Ledger& ledger, const Cluster& cluster);

/// What a site tells the main log.
wire::LineClaims own_claims(const Ledger& ledger, const Cluster& cluster);

/// What the main log tells a site whose own claims it has.
wire::LineClaims claims_beside(const std::string& site_line, const Ledger& ledger);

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
