#include "history/names.hpp"

#include "files/table.hpp"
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
      {.headings = {"sector", "gicssector", "industry"}, .required = false}};
  for (TableRow& row : parse_table("the names file", csv, columns)) {
    names[row.cells[0]] = {std::move(row.cells[1]), std::move(row.cells[2])};
  }
  return names;
}

std::string names_json(const Names& names) {
  boost::json::object document;
  document["instruments"] = screen::array_of(names, [](const auto& entry) {
    return boost::json::object{
        {"symbol", entry.first}, {"name", entry.second.name}, {"sector", entry.second.sector}};
  });
  return screen::compact(document);
}

}  // namespace comove::history
