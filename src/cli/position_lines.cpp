#include "cli/position_lines.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/collection.hpp"
#include "cli/growing_lines.hpp"
#include "cli/positions_table.hpp"
#include "cli/saved_text.hpp"
#include "files/bytes/csv.hpp"
#include "files/lists/cell_looks.hpp"
#include "files/lists/loose_csv.hpp"
#include "risk/json.hpp"
#include "wire/settings.hpp"

namespace comove::cli {

namespace {

Row split(std::string_view line) {
  if (line.starts_with("\ufeff")) line.remove_prefix(3);
  line = trimmed(line);
  if (line.find_first_not_of(',') == line.npos) return {};
  // Most lines need none of the general reader's care.
  const bool is_bare = line.find_first_of("\"' \t") == std::string_view::npos;
  return is_bare ? Row(absl::StrSplit(absl::string_view{line.data(), line.size()}, ','))
                 : cells_of(line, ",");
}

/// A closing bracket may end it too.
bool only_parts_words(std::string_view label) {
  constexpr std::string_view kParting = R"( "&'(),/:;[\]`{}?)";
  if (label.ends_with(')') && label.find('(') != label.npos) label.remove_suffix(1);
  return label.find_first_of("!#$%*+<=>@^|~") == label.npos && label.find_first_of(kParting) != 0 &&
         label.find_last_of(kParting) + 1 != label.size();
}

}  // namespace

bool PositionLineParser::is_heading(std::string_view line, std::size_t number) {
  if (has_begun_ && number > 1) return false;
  const Row cells = split(line);
  has_begun_ = !cells.empty();
  double value = 0;
  if (cells.empty() || (cells.size() == 3 && absl::SimpleAtod(cells[2], &value))) return false;
  if (cells.size() == 3 && positions::is_headed(cells[2], " value marketvalue ") &&
      heading_of(cells[0]) != Heading::kPlain) {
    return true;
  }
  throw Error(
      "line {}: the columns must be book, symbol and value, which is a position's new value, in "
      "that order and between commas",
      number);
}

void PositionLineParser::find_book(const std::string& label, PositionLine& line) {
  const bool is_name = wire::is_name(label.substr(0, label.find('@')));
  line.book = is_name ? label : name_for(label);
  if (!is_name) {
    path_of("book", line.book);
    if (!only_parts_words(in_ascii(label))) {
      throw Error("there is no book {}; if that is {}, write it so", shown(label), line.book);
    }
  }
  std::string& holder = labels_.try_emplace(line.book, label).first->second;
  if (holder == label) return;
  line.doubt =
      fmt::format("{} and {} would both be the book {}", shown(holder), shown(label), line.book);
  if (!is_name) throw Error("{}", line.doubt);
  holder = label;
}

std::optional<PositionLine> PositionLineParser::parse(std::string_view line) {
  if (line.size() > GrowingLines::kLongestLine) throw Error("it is too long to be a position");
  Row cells = split(line);
  if (cells.empty()) return std::nullopt;
  double value = 0;
  if (!is_utf8(line)) throw Error("it is not UTF-8 text");
  if (cells.size() != 3) {
    throw Error("it has {} cells, and not 3 as alpha,XOM,1250000 has", cells.size());
  }
  if (!absl::SimpleAtod(cells[2], &value)) {
    throw Error("the value {} is not a plain number, as -1250000.5 is", shown(cells[2]));
  }
  risk::require_position(cells[1], value);
  PositionLine position{.symbol = std::move(cells[1]), .value = value};
  find_book(cells[0], position);
  return position;
}

ManyBooks read_position_lines(const std::string& path) {
  ManyBooks books;
  PositionLineParser parser;
  auto last = books.end();
  const auto take = [&](std::string_view line, std::size_t number) {
    if (parser.is_heading(line, number)) return;
    try {
      std::optional<PositionLine> own = parser.parse(line);
      if (!own) return;
      if (!own->doubt.empty()) throw Error("{}", own->doubt);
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
