#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "comove/risk.pb.h"
#include "events/outline.hpp"
#include "exposure/causes.hpp"
#include "exposure/exposure.hpp"
#include "exposure/recent_gains.hpp"
#include "exposure/verdict.hpp"

namespace comove::risk {

/// An alert of that rule, with no id.
wire::Alert alert_of(const wire::Rule& rule, wire::Alert::Kind kind, Version version);

/// Whether what the rule limits is a figure of a book.
bool is_about_book(const wire::Rule& rule);
/// Whether it stands for one such rule on each book that its owner may read.
inline bool covers_each_book(const wire::Rule& rule) {
  return is_about_book(rule) && rule.book().empty();
}
/// Whether it cannot be checked without the market's returns.
bool needs_history(const wire::Rule& rule);

/// What would keep the rule from being checked in any view like that of the result. `history` may
/// be null.
std::optional<Reason> misfit_of(const wire::Rule& rule, const wire::Result& result,
                                const ReturnHistory* history);

/// A rule's book at the version that is checked.
struct CheckedBook {
  /// Null if the rule names none.
  PositionsPtr positions;
  /// The rest is for a rule on gains. Only the versions after this one count.
  Version counts_after;
  /// From the version that past_needed() has named. Null if it named none, or the book has not
  /// changed since.
  const BookPast* past = nullptr;
};

/// Checks rules against the results of one view. What it finds depends only on the results, the
/// market, the book and the rule's state, so another checker can go on from any of those states.
class RuleChecker {
 public:
  /// An alert names at most so many of its group's members.
  explicit RuleChecker(std::size_t most_members = SIZE_MAX) : most_members_(most_members) {}

  /// Gives an event's group as an earlier result listed it, or null if that is not known.
  using GroupFinder = std::function<const wire::Group*(const events::Event&)>;
  void find_groups_by(GroupFinder finder) { find_group_ = std::move(finder); }

  /// As GroupRisks::move_to(). The events are borrowed too.
  void move_to(const wire::Result& result, std::span<const events::Event> events,
               HistoryPtr history, GroupRisks::Factors factors = nullptr);

  /// Whether the rule's check has to go over the whole window, as its book is new here.
  bool needs_start(const wire::Rule& rule) const;
  /// Does that for many books, by their ids, in a fraction of the time.
  void start(const std::map<std::string, PositionsPtr>& books);

  /// The version from which the rule's book must be known, for its check at the history's.
  std::optional<Version> past_needed(const wire::Rule& rule, const ReturnHistory& history,
                                     std::chrono::seconds step, Version counts_after) const;

  /// From now on no state grows past about so many bytes.
  void limit_states(std::size_t bytes) { state_bytes_ = bytes; }

  /// `watched` are the keys of the rule's symbols. For a rule that covers each book and names none,
  /// it only tells whether the market lets its books be checked.
  Verdict check(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                const CheckedBook& book, wire::RuleState& state);

 private:
  using Alerts = Verdict::Alerts;

  /// For a deviation by the window.
  bool has_too_few_steps(const wire::Rule& rule) const;
  /// Why this version's market lets no rule with those terms be checked, whatever its book.
  std::optional<Reason> obstacle_to(const wire::Rule& rule) const;
  /// By rank, whether the rule is about the group.
  std::vector<bool> concerned(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                              const PositionsPtr& book);
  /// By rank, what the rule sets a limit to.
  std::vector<double> values(const wire::Rule& rule, const PositionsPtr& book);
  /// The group of that rank, with all its members for names.
  Breach breach_by(int rank);
  std::uint32_t largest_position(int rank, const Positions& book);
  wire::Alert alert_on(const wire::Rule& rule, wire::Alert::Kind kind, int rank);
  Alerts end_causes(const wire::Rule& rule, wire::RuleState& state) const;

  Verdict check_limit(const wire::Rule& rule, const std::vector<bool>& concerned,
                      const PositionsPtr& book, wire::RuleState& state);
  Verdict check_crowds(const wire::Rule& rule, const std::vector<bool>& concerned,
                       wire::RuleState& state);
  Verdict check_gain(const wire::Rule& rule, const CheckedBook& book, wire::RuleState& state);
  void blame(std::vector<RecentGains::Name> names, wire::Alert& alert);
  /// What is known of the members of an event's group.
  struct Listing {
    std::string names;
    std::vector<std::uint64_t> keys;
  };
  /// Null if nothing is.
  const Listing* listing_of(std::size_t event);
  Verdict check_events(const wire::Rule& rule, std::span<const std::uint64_t> watched,
                       const PositionsPtr& book, wire::RuleState& state);

  std::size_t most_members_;
  std::size_t state_bytes_ = SIZE_MAX;
  const wire::Result* result_ = nullptr;
  Version version_;
  std::span<const events::Event> events_;
  HistoryPtr history_;
  GroupRisks groups_;
  /// By rank, as Breach::members. Each is empty until it is needed.
  std::vector<std::vector<std::uint32_t>> members_;
  /// The same, as an alert names them.
  std::vector<std::string> names_;
  /// By the id of a book that many rules may name: whether each group holds one of its names.
  absl::flat_hash_map<std::string, std::vector<bool>> held_groups_;
  /// By id, the books that recent results have needed.
  absl::node_hash_map<std::string, GainSeries> books_;
  /// By the id of their book.
  absl::node_hash_map<std::string, RecentGains> gains_;
  GroupFinder find_group_;
  /// By the place of their event, once they are needed.
  std::map<std::size_t, std::optional<Listing>> listings_;
};

}  // namespace comove::risk
