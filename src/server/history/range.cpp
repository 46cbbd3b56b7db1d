#include "history/range.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "documents/documents.hpp"
#include "screen/json.hpp"

namespace comove::history {

using events::Gap;

std::vector<Gap> find_gaps(const Range& range, std::span<const events::Lineage> results) {
  std::vector<Gap> gaps;
  const Version end = range.floor(range.to);
  Version next = range.floor(range.from + range.step - 1s);
  const auto cover = [&](Version to, Gap::Cause cause) {
    if (next <= std::min(to, end)) {
      gaps.push_back({next, std::min(to, end), cause});
      next = gaps.back().to + range.step;
    }
  };
  const auto cover_before = [&](const events::Lineage& result) {
    while (next < result.version && next <= end) {
      const Gap gap = result.gap_from(next, range.step);
      cover(gap.to, gap.cause);
    }
  };
  for (const events::Lineage& result : results) {
    cover_before(result);
    next = std::max(next, result.version + range.step);
  }
  if (range.last != Version{}) cover(range.last, Gap::Cause::kNotKept);
  if (range.ending) cover_before(*range.ending);
  cover(end, range.in_force ? Gap::Cause::kNotYet : Gap::Cause::kViewAbsent);
  return gaps;
}

void explain_by_step(const wire::Step& step, const Subject& subject, Gap& forgotten,
                     std::vector<Gap>& gaps) {
  const auto cover = [&](std::int64_t until, Gap::Cause cause) {
    const Version to = std::min(to_version(until), forgotten.to);
    if (forgotten.from > to) return;
    gaps.push_back({std::exchange(forgotten.from, to + subject.step), to, cause});
  };
  if (step.previous() != 0) cover(step.previous(), Gap::Cause::kNotKept);
  if (!subject.is_list && wire::find_view(step.settings(), subject.view) == nullptr) {
    cover(step.version(), Gap::Cause::kViewAbsent);
  }
  cover(step.version() - subject.step.count(), Gap::Cause::kNoQuotes);
  cover(step.version(), step.no_quotes() ? Gap::Cause::kNoQuotes : Gap::Cause::kJumpedOver);
}

std::vector<Gap> join_gaps(std::vector<Gap> gaps, std::chrono::seconds step) {
  std::ranges::sort(gaps, {}, &Gap::from);
  std::vector<Gap> joined;
  for (const Gap& gap : gaps) {
    if (!joined.empty() && joined.back().cause == gap.cause &&
        joined.back().to + step == gap.from) {
      joined.back().to = gap.to;
    } else {
      joined.push_back(gap);
    }
  }
  return joined;
}

std::string describe_gap(const Gap& gap, const std::string& view) {
  const auto because = [&](std::string_view why) {
    return fmt::format("view {} has no result for version {}: {}", view, count(gap.from), why);
  };
  switch (gap.cause) {
    case Gap::Cause::kNoQuotes:
      return because("the log has no quotes for then");
    case Gap::Cause::kViewAbsent:
      return because("the view was not in force");
    case Gap::Cause::kJumpedOver:
      return because("it was never computed; comove replay --cluster can compute it");
    case Gap::Cause::kNoGraph:
      return because("it has only groups, and no whole graph; groups_first=true gives those");
    case Gap::Cause::kNotKept:
      return because(
          "retention has deleted that part of the log, or it was lost; /v1/range says what is "
          "left");
    default:
      return because("the results have not reached it yet");
  }
}

void add_gap(boost::json::array& gaps, Version from, Version to, std::string_view cause,
             std::chrono::seconds step) {
  if (from > to) return;
  if (gaps.empty() || gaps.back().at("cause").as_string() != cause ||
      gaps.back().at("to") != count(from - step)) {
    gaps.emplace_back(boost::json::object{{"from", count(from)}, {"to", 0}, {"cause", cause}});
  }
  gaps.back().at("to") = count(to);
}

boost::json::array hidden_gaps(const Range& range) {
  boost::json::array gaps;
  if (range.hidden_from) {
    add_gap(gaps, range.floor(*range.hidden_from + range.step - 1s),
            std::min(range.floor(range.to), range.from - range.step),
            documents::history_cause(Gap::Cause::kViewAbsent), range.step);
  }
  return gaps;
}

std::string range_json(const Range& range, std::span<const Gap> gaps, const char* key,
                       boost::json::array items) {
  boost::json::array all = hidden_gaps(range);
  for (const Gap& gap : gaps) {
    add_gap(all, gap.from, gap.to, documents::history_cause(gap.cause), range.step);
  }
  return range_json(range, std::move(all), key, std::move(items));
}

std::string range_json(const Range& range, boost::json::array gaps, const char* key,
                       boost::json::array items) {
  boost::json::object answer{{"view", documents::name_of(range.view)},
                             {"from", count(range.hidden_from.value_or(range.from))},
                             {"to", count(range.to)}};
  answer["gaps"] = std::move(gaps);
  answer[key] = std::move(items);
  return screen::compact(answer);
}

}  // namespace comove::history
