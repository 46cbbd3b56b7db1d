#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/callers.hpp"
#include "runtime/dialer.hpp"

namespace comove {

/// What is asked of a judge's fronts.
enum class Duty {
  /// The leader sends it each step ahead of the commit. It chooses at once.
  kFirst,
  /// It prepares as well, and chooses if no result has come after a moment.
  kSpare,
  /// It prepares nothing, and chooses only if both of those fail.
  kStandby,
};

/// A judge's place among the others, so that however many there are, only two hold the whole graph
/// and only two prepare. A wrong view of the others costs time or work, but never a right answer.
///
/// Each judge dials its *seniors*, which come before it in the cluster file. It keeps a rear while
/// fewer than two of them answer, and otherwise takes its leads from them.
class Panel {
 public:
  /// How often the seniors are counted.
  static constexpr Duration kReviewPeriod = 500ms;

  struct Handlers {
    /// A senior's leads, with the searchers that it has heard on that graph. May throw Error.
    std::function<void(std::size_t senior, const wire::Cliques&)> on_leads;
    /// The seniors have been counted, so keeps_rear() may have changed.
    std::function<void()> on_review;
    /// Whether this judge can reach the log. If not, it does not count as anybody's senior.
    std::function<bool()> is_connected;
  };

  Panel(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers);

  bool is_judge(const std::string& name) const { return judges_.contains(name); }
  /// As Role::accept, for a judge.
  void admit(std::unique_ptr<Link>&& link, const std::string& name);

  bool keeps_rear() const { return keeps_rear_; }
  Duty duty() const;

  /// Call it for each live step, before duty() is asked about that step.
  void note_step(bool is_ahead);
  /// Corrects what note_step() was told.
  void note_first(bool is_first);
  /// Call it when this judge has proposed groups. If it is first without a rear, it tells its
  /// seniors so, and one of them stands by.
  void note_draft();

  /// Whether any junior might use leads.
  bool has_juniors() const { return juniors_.size() > 0; }
  void share_leads(wire::Cliques leads, std::uint32_t searchers);

 private:
  std::size_t count_seniors() const;
  void review();

  Env& env_;
  Handlers handlers_;
  std::set<std::string> judges_;
  std::vector<std::unique_ptr<Dialer>> seniors_;
  Callers juniors_;
  bool keeps_rear_;
  bool is_first_ = false;
  /// Whether the seniors have been told so since the last step.
  bool has_claimed_ = false;
  /// For how many more steps a junior counts as first.
  int junior_is_first_for_ = 0;
  Handle review_;
};

}  // namespace comove
