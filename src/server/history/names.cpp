#include "history/names.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/error.hpp"
#include "files/lists/table.hpp"
#include "screen/json.hpp"

namespace comove::history {

Names parse_names(std::string_view csv) {
  Names names;
  if (csv.empty()) {
    return names;
  }
  const std::vector<TableColumn> columns{
      {.headings = {"symbol", "ticker"}},
      {.headings = {"name", "security", "company", "companyname"}, .required = false},
      {.headings = {"sector", "gicssector", "industry"}, .required = false},
      {.headings = {"aliases", "alias"}, .required = false}};
  // The symbol that each symbol or alias stands for.
  std::map<std::string, std::string> meanings;
  for (TableRow& row : parse_table("the names file", csv, columns)) {
    const std::string& symbol = row.cells[0];
    Instrument& instrument =
        names[symbol] = {std::move(row.cells[1]), std::move(row.cells[2]), names[symbol].aliases};
    const auto claim = [&](const std::string& name) {
      const std::string& meant = meanings.try_emplace(name, symbol).first->second;
      if (meant != symbol) {
        throw Error("the names file, line {}: {} stands for both {} and {}; remove one", row.line,
                    name, meant, symbol);
      }
    };
    claim(symbol);
    for (const auto alias : absl::StrSplit(row.cells[3], '|', absl::SkipWhitespace())) {
      claim(instrument.aliases.emplace_back(absl::StripAsciiWhitespace(alias)));
    }
  }
  return names;
}

std::string names_json(const Names& names) {
  boost::json::object document;
  document["instruments"] = screen::array_of(names, [](const auto& entry) {
    boost::json::object fields{
        {"symbol", entry.first}, {"name", entry.second.name}, {"sector", entry.second.sector}};
    if (!entry.second.aliases.empty()) fields["aliases"] = screen::array_of(entry.second.aliases);
    return fields;
  });
  return screen::compact(document);
}

}  // namespace comove::history
