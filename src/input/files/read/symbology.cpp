#include "files/read/symbology.hpp"

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/bytes/input.hpp"
#include "files/lists/table.hpp"
#include "files/read/time_text.hpp"

namespace comove {
namespace {

std::int64_t day_number(UnixNanos time) {
  return std::chrono::floor<std::chrono::days>(time).time_since_epoch().count();
}

}  // namespace

std::shared_ptr<const Symbology> Symbology::load(const std::filesystem::path& input,
                                                 const std::string& name) {
  Input files{std::filesystem::is_regular_file(name) ? std::filesystem::path{name} : input};
  while (files.next_file()) {
    if (files.name() != name) continue;
    std::string text;
    for (auto bytes = files.read(); !bytes.empty(); bytes = files.read()) text += bytes;
    auto symbology = std::make_shared<Symbology>();
    for (TableRow& row :
         parse_table(name, text, {{{"date"}}, {{"instrumentid"}}, {{"rawsymbol"}}})) {
      try {
        const std::int64_t day = day_number(parse_date(row.cells[0], DateOrder::kUnknown));
        symbology->symbols_[{day, row.cells[1]}] = std::move(row.cells[2]);
      } catch (const Error& error) {
        throw Error("{}:{}: {}", name, row.line, error.what());
      }
    }
    return symbology;
  }
  return nullptr;
}

std::string_view Symbology::symbol(std::string_view id, UnixNanos time) const {
  const auto found = symbols_.find({day_number(time), std::string{id}});
  if (found == symbols_.end()) {
    throw Error("{} does not list the id {} on this day; use the list that came with this file",
                kFileName, shown(id));
  }
  return found->second;
}

}  // namespace comove
