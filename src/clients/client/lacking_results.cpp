#include "client/lacking_results.hpp"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "system/system_env.hpp"

namespace comove {
namespace {

/// As long as results may stand still, since the gateways may be electing a leader.
constexpr Duration kPatience = 30s;

std::vector<std::pair<std::int64_t, std::int64_t>> gaps_of(const wire::Result& result) {
  std::vector<std::pair<std::int64_t, std::int64_t>> gaps{
      {result.empty_after(), result.gaps().empty() ? result.empty_until() : 0}};
  for (const wire::Gap& gap : result.gaps()) gaps.emplace_back(gap.after(), gap.until());
  return gaps;
}

/// The versions of a range that a view's results have jumped over.
class Jumps {
 public:
  Jumps(Version first, Version last) : first_(count(first)), last_(count(last)) {}

  /// Takes the results in order. Versions between two are jumped over unless a gap explains them.
  void add(const wire::Result& result) {
    reached_ = result.version();
    auto gaps = gaps_of(result);
    gaps.emplace_back(result.version() - result.step_s(), result.version());
    std::ranges::sort(gaps);
    std::int64_t covered = result.follows();
    for (const auto& [after, until] : gaps) {
      const std::int64_t from = std::max(covered + result.step_s(), first_);
      if (const std::int64_t to = std::min(after, last_); from <= to) {
        span_ = {span_ ? span_->first : from, to};
        versions_ += (to - from) / result.step_s() + 1;
      }
      covered = std::max(covered, until);
    }
  }

  bool has_reached_last() const { return reached_ >= last_; }

  void require_none(const std::string& view) const {
    if (!span_) return;
    throw Error(
        "the quotes are stored, but the cluster has jumped over {} of the versions {} to {} in "
        "view {}, so those have no result; `comove replay --cluster` computes them",
        versions_, span_->first, span_->second, view);
  }

 private:
  std::int64_t first_;
  std::int64_t last_;
  std::int64_t reached_ = 0;
  std::int64_t versions_ = 0;
  std::optional<std::pair<std::int64_t, std::int64_t>> span_;
};

}  // namespace

void require_no_jump(const Cluster& cluster, std::span<const std::string> views, Version first,
                     Version last, const std::function<void(Version, Version)>& on_gap) {
  if (first > last || last == Version{}) return;
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "feed", kPatience, Archive::Results::kGroupsFirst};
  archive.do_without_absent_gateways();
  for (const std::string& view : views) {
    Jumps jumps{first, last};
    const auto add = [&](wire::Result& result) {
      jumps.add(result);
      if (!on_gap) return;
      for (const auto& [after, until] : gaps_of(result))
        on_gap(to_version(after), to_version(until));
    };
    await_query(env, [&](Archive::Done done) {
      return archive.results(view, first, last, add, std::move(done));
    });
    if (!jumps.has_reached_last()) {
      await_query(env, [&](Archive::Done done) {
        return archive.first_result(view, last + 1s, add, std::move(done));
      });
    }
    jumps.require_none(view);
  }
}

}  // namespace comove
