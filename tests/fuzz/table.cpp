// Every row of a table has the wanted cells, as UTF-8.

#include "files/lists/table.hpp"

#include <google/protobuf/stubs/common.h>

#include "fuzz/support/input.hpp"

namespace comove::fuzz {

void run(Input& input) {
  const std::vector<TableColumn> columns{{{"symbol", "ticker"}}, {{"sector"}, false}};
  for (const TableRow& row : parse_table("table", input.ConsumeRemainingBytesAsString(), columns)) {
    invariant(row.cells.size() == columns.size(), "a row has a cell for each column");
    for (const std::string& cell : row.cells) {
      invariant(google::protobuf::internal::IsStructurallyValidUTF8(cell), "a cell is UTF-8");
    }
  }
}

}  // namespace comove::fuzz
