#pragma once

#include <deque>
#include <string>
#include <vector>

#include "exposure/rule_checker.hpp"

namespace comove::cli {

/// Checks one rule against the results of a replay.
class RuleTrial {
 public:
  /// `book_file` is empty, or holds the body of a book's PUT. Throws Error for a bad one or rule.
  RuleTrial(const std::string& rule, const std::string& book_file);

  /// Takes the tape at each version, some time before its result.
  void take(const Tape& tape);

  /// A line for each alert.
  std::string check(const wire::Result& result, std::span<const events::Event> events, bool json);

 private:
  wire::Rule rule_;
  std::vector<std::uint64_t> watched_;
  risk::PositionsPtr book_;
  std::deque<risk::HistoryPtr> histories_;
  risk::RuleChecker checker_;
  wire::RuleState state_;
};

}  // namespace comove::cli
