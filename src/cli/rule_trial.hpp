#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "exposure/rule_checker.hpp"

namespace comove::cli {

/// Checks one rule against the results of a replay, for each of some books.
class RuleTrial {
 public:
  /// `books_file` is empty, or a file of positions. Throws Error for a bad one or rule.
  RuleTrial(const std::string& rule, const std::string& books_file);

  /// Takes each step, and then the tape if that version is to have a result.
  void take(const wire::Step& step);
  void take(const Tape& tape);

  /// A line for each alert.
  std::string check(const wire::Result& result, std::span<const events::Event> events, bool json);

  /// Tells what was not checked, and names the symbols that no step has had, so that silence is not
  /// taken for safety.
  void warn_of_silence() const;

 private:
  struct Subject {
    wire::Rule rule;
    risk::CheckedBook book;
    wire::RuleState state;
  };

  /// A firm group as it was listed from each version on, and the last version that listed it.
  struct Listings {
    std::map<Version, wire::Group> from;
    Version last;
  };

  /// Events tell of earlier listings, and there is no log to read those from.
  void remember_groups(const wire::Result& result);
  const wire::Group* group_of(const events::Event& event) const;

  wire::Rule rule_;
  std::vector<std::uint64_t> watched_;
  std::vector<Subject> subjects_;
  /// The gross of each such symbol, and of all positions.
  absl::flat_hash_map<std::string_view, double> unmatched_;
  double gross_ = 0;
  /// Each book and version counts once. The second is by reason.
  std::size_t checks_ = 0;
  std::map<std::string_view, std::size_t> unchecked_;
  risk::LastMoves moves_;
  std::deque<risk::HistoryPtr> histories_;
  risk::RuleChecker checker_;
  /// By the id of their group.
  std::map<std::uint64_t, Listings> listings_;
};

}  // namespace comove::cli
