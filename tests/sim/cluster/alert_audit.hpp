#pragma once

#include <map>
#include <string>
#include <vector>

#include "comove/result.pb.h"
#include "risk/books/book.hpp"

namespace comove::sim {

/// What the users of one book and of some rules on share and moves have done and seen.
struct AlertHistory {
  struct Rule {
    wire::Rule terms;
    std::int64_t after = 0;
  };

  /// The positions that applied at that version.
  const risk::Values& book_at(std::int64_t version) const;

  /// By the version after which they apply.
  std::map<std::int64_t, risk::Values> book;
  std::map<std::string, Rule> rules;
  std::vector<wire::Alert> recorded;
  /// By destination, the JSON of each alert that it has taken.
  std::map<std::string, std::vector<std::string>> taken;
};

/// Each version must be passed, alerted or told as missed, and each breach must end once.
/// Returns the breaches of that, given the log's results up to some time before the history ends.
std::vector<std::string> audit_alerts(const AlertHistory& history,
                                      const std::vector<wire::Result>& results, Version until);

}  // namespace comove::sim
