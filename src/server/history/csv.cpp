#include "history/csv.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <iterator>
#include <regex>

#include "base/csv.hpp"
#include "documents/documents.hpp"
#include "wire/members.hpp"
#include "wire/sides.hpp"

namespace comove::history {
namespace {

/// With its comma.
std::string_view side_cell(const wire::Result& result, const wire::Group& group,
                           std::size_t member) {
  if (!result.residual()) return ",";
  return wire::is_falling(group, member) ? ",falling" : ",rising";
}

void add_rows(const wire::Result& result, const Names& names, bool has_sides, std::string& out) {
  const Instrument unnamed;
  int rank = 0;
  for (const wire::Group& group : result.groups()) {
    const std::string shared =
        fmt::format("{},{:%FT%T}Z,{},{},{},{},{},{:.4f},{:.2f}", result.version(),
                    fmt::gmtime(static_cast<std::time_t>(result.version())),
                    text_cell(documents::name_of(result.view())), ++rank, group.id(), group.since(),
                    wire::size_of(group), group.mean_correlation(), group.return_bp());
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

// A spreadsheet converts what looks like a number, a date, a time or a truth value, even in
// quotes. Only a short whole number comes back as it was.
std::string text_cell(std::string_view text) {
  constexpr std::size_t kLongestConverted = 64;
  static const std::regex converted{
      R"('*(?![1-9]\d{0,10}$)(true|false|(?=.*\d)([\d .,:/%$()+-]|\de[+-]?\d|\d ?[ap]m$|)"
      R"((jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))"
      R"((uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?)+))",
      std::regex::icase};
  std::string cell = csv_cell(text);
  const bool may_match = text.find_first_of("0123456789") != std::string_view::npos ||
                         text.ends_with('e') || text.ends_with('E');
  if (!may_match || text.size() > kLongestConverted ||
      !std::regex_match(text.begin(), text.end(), converted)) {
    return cell;
  }
  if (!cell.starts_with('"')) return fmt::format("\"'{}\"", cell);
  // What starts like a formula has its apostrophe already.
  return cell.size() == text.size() + 2 ? cell.insert(1, "'") : cell;
}

std::string results_csv(std::span<const wire::Result> results, const Names& names) {
  std::string out =
      "\xEF\xBB\xBF"
      "version,time,view,rank,group,since,size,mean_correlation,return_bp,symbol,name,sector,"
      "quiet,rests_on,warming_up,usual_correlation";
  const bool has_sides = std::ranges::any_of(results, &wire::Result::residual);
  out += has_sides ? ",side\r\n" : "\r\n";
  for (const wire::Result& result : results) {
    add_rows(result, names, has_sides, out);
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
