#include "history/csv.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <iterator>

#include "documents/documents.hpp"
#include "documents/spreadsheet.hpp"
#include "wire/members.hpp"
#include "wire/sides.hpp"

namespace comove::history {
namespace {

using documents::text_cell;

/// With its comma.
std::string_view side_cell(const wire::Result& result, const wire::Group& group,
                           std::size_t member) {
  if (!result.residual()) return ",";
  return wire::is_falling(group, member) ? ",falling" : ",rising";
}

void add_rows(const wire::Result& result, const Names& names, bool has_sides, Version first,
              std::string& out) {
  const Instrument unnamed;
  int rank = 0;
  for (const wire::Group& group : result.groups()) {
    const std::string shared =
        fmt::format("{},{:%FT%T}Z,{},{},{},{},{},{:.4f},{:.2f}", result.version(),
                    fmt::gmtime(static_cast<std::time_t>(result.version())),
                    text_cell(documents::name_of(result.view())), ++rank, group.id(),
                    std::max(group.since(), count(first)), wire::size_of(group),
                    group.mean_correlation(), group.return_bp());
    const std::string rests_on = group.rests_on() != 0 ? std::to_string(group.rests_on()) : "";
    const std::string usual = group.has_usual_correlation_e3()
                                  ? fmt::format("{:.3f}", group.usual_correlation_e3() / 1000.0)
                                  : "";
    // A result of release 0.3.0 or earlier says it only of all its groups together.
    const bool warming_up = result.states_trends() ? group.warming_up() : result.warming_up();
    for (std::size_t at = 0; const std::string_view member : wire::members_of(group)) {
      const auto found = names.find(member);
      const Instrument& instrument = found != names.end() ? found->second : unnamed;
      fmt::format_to(std::back_inserter(out), "{},{},{},{},{},{},{},{}{}\r\n", shared,
                     text_cell(member), text_cell(instrument.name), text_cell(instrument.sector),
                     std::ranges::find(group.quiet(), member) != group.quiet().end(), rests_on,
                     warming_up, usual, has_sides ? side_cell(result, group, at++) : "");
    }
  }
}

}  // namespace

std::string results_csv(std::span<const wire::Result> results, const Names& names, Version first) {
  std::string out =
      "\xEF\xBB\xBF"
      "version,time,view,rank,group,since,size,mean_correlation,return_bp,symbol,name,sector,"
      "quiet,rests_on,warming_up,usual_correlation";
  const bool has_sides = std::ranges::any_of(results, &wire::Result::residual);
  out += has_sides ? ",side\r\n" : "\r\n";
  for (const wire::Result& result : results) {
    add_rows(result, names, has_sides, first, out);
  }
  return out;
}

std::string gaps_text(std::span<const events::Gap> gaps) {
  std::string text;
  for (const events::Gap& gap : gaps) {
    const std::string to = gap.to != gap.from ? fmt::format("-{}", count(gap.to)) : "";
    text += fmt::format("{}{}{} {}", text.empty() ? "" : ", ", count(gap.from), to,
                        documents::history_cause(gap.cause));
  }
  return text;
}

}  // namespace comove::history
