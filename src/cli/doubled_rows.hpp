#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/quote.hpp"

namespace comove::cli {

/// Finds the quotes that two logs have stored of one line. A line may repeat a quote, so each is
/// kept as often as the log that has it most often does.
class DoubledRows {
 public:
  /// Call it for every log, before any quote.
  void add_owner_of(const std::string& line) {
    if (!owned_.insert(line).second) shared_.insert(line);
  }

  bool is_shared(const std::string& line) const { return shared_.contains(line); }

  void begin_log() {
    for (auto& [hash, count] : counts_) count.own = 0;
  }

  /// Whether an earlier log has had this quote of a shared line.
  bool repeats(std::string_view line, std::string_view symbol, const Quote& quote);

  std::uint64_t repeated() const { return repeated_; }

 private:
  struct Count {
    std::uint32_t most = 0;
    std::uint32_t own = 0;
  };

  std::set<std::string> owned_;
  std::set<std::string> shared_;
  std::unordered_map<std::uint64_t, Count> counts_;
  std::uint64_t repeated_ = 0;
};

}  // namespace comove::cli
