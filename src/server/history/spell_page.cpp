#include "history/spell_page.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "documents/documents.hpp"
#include "screen/json.hpp"

namespace comove::history {
namespace {

using events::Gap;

/// The versions of the range that are in no run, the newest first.
std::vector<Run> holes_in(const Range& range, const std::vector<Run>& runs) {
  std::vector<Run> holes;
  const Version first = range.floor(range.from + range.step - 1s);
  Version to = range.floor(range.to);
  for (const Run& run : runs) {
    if (const Version from = std::max(first, run.to + range.step); from <= to) {
      holes.push_back({from, to});
    }
    to = std::min(to, run.from - range.step);
  }
  if (first <= to) holes.push_back({first, to});
  return holes;
}

/// `holes` are those that `gaps` explain, which are in order.
std::vector<Spell> split(const std::vector<Spell>& spells, const std::vector<Run>& holes,
                         const std::vector<Gap>& gaps, std::chrono::seconds step) {
  const auto is_silent = [&](const Run& hole) {
    const auto gap = std::ranges::lower_bound(gaps, hole.from, {}, &Gap::from);
    return gap != gaps.end() && gap->cause == Gap::Cause::kNoQuotes && gap->to == hole.to;
  };
  std::vector<Spell> parts;
  // A spell that was cut at an end of the range may begin or end in a hole.
  const auto keep = [&](const Spell& part) {
    if (part.from <= part.to) parts.push_back(part);
  };
  auto hole = holes.begin();
  for (Spell rest : spells) {
    for (; hole != holes.end() && hole->to >= rest.from; ++hole) {
      if (hole->from > rest.to || is_silent(*hole)) continue;
      keep({rest.group, hole->to + step, std::exchange(rest.to, hole->from - step)});
    }
    keep(rest);
  }
  return parts;
}

void end_at(SpellPage& page, Version earlier, const std::vector<Run>& runs,
            std::chrono::seconds step) {
  page.earlier = earlier;
  std::erase_if(page.spells, [&](const Spell& spell) { return spell.to <= earlier; });
  if (page.spells.empty() || page.spells.back().from > earlier) return;
  const auto reaches_past = [&](const Run& run) { return run.to > earlier; };
  const Run& oldest = *std::prev(std::ranges::partition_point(runs, reaches_past));
  page.spells.back().from = std::max(oldest.from, earlier + step);
}

}  // namespace

void describe_page(History& history, const Range& range, SpellPage page, std::size_t limit,
                   const Reply& reply) {
  Range covered = range;
  if (page.earlier) {
    covered = {range, *page.earlier + range.step, range.to};
  } else if (range.from == Version{}) {
    // All history begins with the first result.
    covered.from = std::min(range.to, page.runs.empty() ? range.to : page.runs.back().from);
  }
  std::vector<Run> holes = holes_in(covered, page.runs);
  const auto send = [=, page = std::move(page)](const std::vector<Gap>& gaps,
                                                std::size_t explained) mutable {
    if (explained < holes.size()) end_at(page, holes[explained].to, page.runs, range.step);
    holes.resize(explained);
    page.spells = split(page.spells, holes, gaps, range.step);
    if (page.spells.size() > limit) end_at(page, page.spells[limit].to, page.runs, range.step);
    if (page.earlier) covered = {range, *page.earlier + range.step, range.to};
    boost::json::array all = hidden_gaps(covered);
    for (const Gap& gap : gaps) {
      add_gap(all, std::max(gap.from, covered.from), gap.to, documents::history_cause(gap.cause),
              range.step);
    }
    boost::json::object fields{{"view", documents::name_of(range.view)},
                               {"from", count(covered.hidden_from.value_or(covered.from))},
                               {"to", count(range.to)},
                               {"earlier", nullptr}};
    if (page.earlier) fields["earlier"] = count(*page.earlier);
    fields["gaps"] = std::move(all);
    fields["spells"] = screen::array_of(page.spells, [](const Spell& spell) {
      return boost::json::object{
          {"from", count(spell.from)}, {"to", count(spell.to)}, {"group", spell.group}};
    });
    reply({.text = screen::compact(fields)});
  };
  history.explain_holes(range, std::move(holes), send, reply);
}

}  // namespace comove::history
