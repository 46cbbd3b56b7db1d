#include "history/csv.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <iterator>

#include "base/csv.hpp"

namespace comove::history {
namespace {

void add_rows(const wire::Result& result, const Names& names, std::string& out) {
  const Instrument unnamed;
  int rank = 0;
  for (const wire::Group& group : result.groups()) {
    const std::string shared =
        fmt::format("{},{:%FT%T}Z,{},{},{},{},{},{:.4f},{:.2f}", result.version(),
                    fmt::gmtime(static_cast<std::time_t>(result.version())),
                    csv_cell(result.view()), ++rank, group.id(), group.since(),
                    group.members_size(), group.mean_correlation(), group.return_bp());
    const std::string rests_on = group.rests_on() != 0 ? std::to_string(group.rests_on()) : "";
    // A result of release 0.3.0 or earlier says it only of all its groups together.
    const bool warming_up = result.states_trends() ? group.warming_up() : result.warming_up();
    for (const std::string& member : group.members()) {
      const auto found = names.find(member);
      const Instrument& instrument = found != names.end() ? found->second : unnamed;
      fmt::format_to(std::back_inserter(out), "{},{},{},{},{},{},{}\r\n", shared, csv_cell(member),
                     csv_cell(instrument.name), csv_cell(instrument.sector),
                     std::ranges::find(group.quiet(), member) != group.quiet().end(), rests_on,
                     warming_up);
    }
  }
}

}  // namespace

std::string results_csv(std::span<const wire::Result> results, const Names& names) {
  std::string out =
      "\xEF\xBB\xBF"
      "version,time,view,rank,group,since,size,mean_correlation,return_bp,symbol,name,sector,"
      "quiet,rests_on,warming_up\r\n";
  for (const wire::Result& result : results) {
    add_rows(result, names, out);
  }
  return out;
}

}  // namespace comove::history
