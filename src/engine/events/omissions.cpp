#include "events/omissions.hpp"

#include <algorithm>
#include <array>

namespace comove::events {
namespace {

/// In the order of wire::Omissions::Cause.
constexpr std::array kCauses{Gap::Cause::kNoQuotes, Gap::Cause::kViewAbsent,
                             Gap::Cause::kJumpedOver, Gap::Cause::kNoGraph};

}  // namespace

std::vector<Gap> Omissions::told_by(const wire::Result& result, std::chrono::seconds step) {
  const Lineage lineage = Lineage::of(result);
  std::vector<Gap> gaps;
  for (Version next = lineage.follows + step; next < lineage.version;
       next = gaps.back().to + step) {
    gaps.push_back(lineage.gap_from(next, step));
  }
  if (result.no_quotes() || result.graph_missing()) {
    gaps.push_back({lineage.version, lineage.version,
                    result.no_quotes() ? Gap::Cause::kNoQuotes : Gap::Cause::kNoGraph});
  }
  return gaps;
}

std::vector<Gap> Omissions::listed_in(const wire::Omissions& listed) {
  std::vector<Gap> gaps;
  for (const wire::Omissions::Run& run : listed.runs()) {
    if (!wire::Omissions::Cause_IsValid(run.cause())) continue;
    gaps.push_back({to_version(run.from()), to_version(run.to()), kCauses.at(run.cause())});
  }
  return gaps;
}

void Omissions::add(std::span<const Gap> gaps, std::chrono::seconds step) {
  for (Gap gap : gaps) {
    const auto is_apart = [&](const Gap& other) {
      return other.cause != gap.cause && (other.to < gap.from || gap.to < other.from);
    };
    auto first = std::ranges::lower_bound(gaps_, gap.from - step, {}, &Gap::to);
    auto end = std::ranges::upper_bound(gaps_, gap.to + step, {}, &Gap::from);
    if (first != end && is_apart(*first) && first->to < gap.from) ++first;
    if (first != end && is_apart(end[-1])) --end;
    if (first != end) {
      gap.from = std::min(gap.from, first->from);
      gap.to = std::max(gap.to, end[-1].to);
    }
    gaps_.insert(gaps_.erase(first, end), gap);
  }
  if (gaps_.size() > kMaxGaps) gaps_.erase(gaps_.begin(), gaps_.end() - kMaxGaps);
}

void Omissions::save(wire::Omissions& listed) const {
  for (const Gap& gap : gaps_) {
    wire::Omissions::Run& run = *listed.add_runs();
    run.set_from(count(gap.from));
    run.set_to(count(gap.to));
    run.set_cause(static_cast<wire::Omissions::Cause>(std::ranges::find(kCauses, gap.cause) -
                                                      kCauses.begin()));
  }
}

std::span<const Gap> Omissions::after(Version version) const {
  return {std::ranges::upper_bound(gaps_, version, {}, &Gap::to), gaps_.end()};
}

}  // namespace comove::events
