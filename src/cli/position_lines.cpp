#include "cli/position_lines.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/collection.hpp"
#include "cli/growing_lines.hpp"
#include "cli/positions_table.hpp"
#include "files/bytes/csv.hpp"
#include "files/lists/cell_looks.hpp"
#include "files/lists/loose_csv.hpp"
#include "risk/json.hpp"
#include "wire/settings.hpp"

namespace comove::cli {

std::optional<PositionLine> parse_position_line(std::string_view line, std::size_t number) {
  if (number == 1 && line.starts_with("\ufeff")) line.remove_prefix(3);
  line = trimmed(line);
  if (line.find_first_not_of(',') == line.npos) return std::nullopt;
  // Most lines need none of the general reader's care.
  const bool is_bare = line.find_first_of("\"' \t") == std::string_view::npos;
  Row cells = is_bare ? Row(absl::StrSplit(absl::string_view{line.data(), line.size()}, ','))
                      : cells_of(line, ",");
  double value = 0;
  if (number == 1 && !(cells.size() == 3 && absl::SimpleAtod(cells[2], &value))) {
    if (cells.size() == 3 && positions::is_headed(cells[2], " value marketvalue ") &&
        heading_of(cells[0]) != Heading::kPlain) {
      return std::nullopt;
    }
    throw Error(
        "the columns must be book, symbol and value, which is a position's new value, in that "
        "order and between commas");
  }
  if (!is_utf8(line)) throw Error("it is not UTF-8 text");
  if (cells.size() != 3) {
    throw Error("it has {} cells, and not 3 as alpha,XOM,1250000 has", cells.size());
  }
  if (!absl::SimpleAtod(cells[2], &value)) {
    throw Error("the value {} is not a plain number, as -1250000.5 is", shown(cells[2]));
  }
  risk::require_position(cells[1], value);
  if (!wire::is_name(cells[0].substr(0, cells[0].find('@')))) {
    path_of("book", cells[0] = name_for(cells[0]));
  }
  return PositionLine{std::move(cells[0]), std::move(cells[1]), value};
}

ManyBooks read_position_lines(const std::string& path) {
  ManyBooks books;
  auto last = books.end();
  const auto take = [&](std::string_view line, std::size_t number) {
    try {
      std::optional<PositionLine> own = parse_position_line(line, number);
      if (!own) return;
      if (last == books.end() || last->first != own->book)
        last = books.try_emplace(own->book).first;
      last->second.emplace_back(std::move(own->symbol), own->value);
    } catch (const Error& error) {
      throw Error("line {} of {}: {}", number, path, error.what());
    }
  };
  GrowingLines lines(path, true);
  while (lines.read(take)) continue;
  if (!trimmed(lines.rest()).empty()) {
    throw Error("the last line of {} has no end, and may be cut short", path);
  }
  for (auto& [book, positions] : books) {
    std::ranges::sort(positions);
    const auto twice =
        std::ranges::adjacent_find(positions, {}, &std::pair<std::string, double>::first);
    if (twice != positions.end()) throw Error("{} has {} twice in {}", path, twice->first, book);
  }
  return books;
}

}  // namespace comove::cli
