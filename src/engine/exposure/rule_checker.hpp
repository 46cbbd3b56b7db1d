#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "comove/risk.pb.h"
#include "events/outline.hpp"
#include "exposure/exposure.hpp"

namespace comove::risk {

/// A cause must be gone for this many steps before it fires again, as groups' edges flicker.
inline constexpr std::int64_t kRearmSteps = 30;

/// An alert of that rule, with no id.
wire::Alert alert_of(const wire::Rule& rule, wire::Alert::Kind kind, Version version);

/// Whether the rule could never fire in a view like that of the result.
bool is_window_too_short(const wire::Rule& rule, const wire::Result& result);

/// Checks rules against the results of one view. What it finds depends only on the result, the book
/// and the rule's state, so another checker can go on from any of those states.
class RuleChecker {
 public:
  /// As GroupRisks::move_to(). The events are borrowed too. A rule on loss needs the history.
  void move_to(const wire::Result& result, std::span<const events::Event> events,
               HistoryPtr history);

  /// `watched` are the keys of the rule's symbols. `book` is null if the rule names none.
  std::vector<wire::Alert> check(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                                 const PositionsPtr& book, wire::RuleState& state);

 private:
  /// By rank, whether the rule is about the group.
  std::vector<bool> concerned(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                              const PositionsPtr& book);
  /// By rank, what the rule sets a limit to.
  std::vector<double> values(const wire::Rule& rule, const PositionsPtr& book);
  std::vector<wire::Alert> check_limit(const wire::Rule& rule, const std::vector<bool>& concerned,
                                       const PositionsPtr& book, wire::RuleState& state);
  std::vector<wire::Alert> check_events(const wire::Rule& rule, const std::vector<bool>& concerned,
                                        wire::RuleState& state) const;

  const wire::Result* result_ = nullptr;
  std::span<const events::Event> events_;
  HistoryPtr history_;
  GroupRisks groups_;
  /// By id, the books that this result has needed, and those that only the last one has.
  std::map<std::string, GainSeries> books_;
  std::map<std::string, GainSeries> former_books_;
};

}  // namespace comove::risk
