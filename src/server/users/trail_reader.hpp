#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "comove/record.pb.h"

namespace comove::users {

/// Makes the audit trail out of what Archive::catalog_changes() gives.
class TrailReader {
 public:
  /// Throws Error if it is malformed.
  void take(const wire::Record& record);

  /// Oldest first, without line ends.
  std::vector<std::string> lines() &&;
  /// A sentence for each part that the log no longer has.
  const std::vector<std::string>& gaps() const { return gaps_; }

 private:
  std::vector<std::string> lines_;
  std::vector<std::string> gaps_;
  /// A node that could not tell whether its lines were stored has sent them again.
  std::set<std::string> keys_;
  std::uint64_t revision_ = 0;
};

}  // namespace comove::users
