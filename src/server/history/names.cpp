#include "history/names.hpp"

#include "files/table.hpp"
#include "screen/encode.hpp"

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
  using screen::json_string;
  return fmt::format(R"({{"instruments":{}}})", screen::json_array(names, [](const auto& entry) {
                       return fmt::format(R"({{"symbol":{},"name":{},"sector":{}}})",
                                          json_string(entry.first), json_string(entry.second.name),
                                          json_string(entry.second.sector));
                     }));
}

}  // namespace comove::history
