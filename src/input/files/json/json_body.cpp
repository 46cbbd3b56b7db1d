#include "files/json/json_body.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <vector>

#include "files/bytes/csv.hpp"
#include "files/read/headings.hpp"

namespace comove {
namespace {

using Record = JsonFields::Record;

bool is_number(std::string_view part) {
  return !part.empty() && std::ranges::all_of(part, absl::ascii_isdigit);
}

/// Removes the first part of a path, and returns it without its dot. Nothing at the last part.
std::optional<std::string_view> take_part(std::string_view& path) {
  const std::size_t dot = path.find('.');
  if (dot == path.npos) return {};
  const std::string_view part = path.substr(0, dot);
  path.remove_prefix(dot + 1);
  return part;
}

/// With `item` for each number but a last one.
std::string renumbered(std::string_view path, std::string_view item) {
  std::string text;
  while (const auto part = take_part(path)) {
    is_number(*part) ? text.append(item) : text.append(*part).append(".");
  }
  return text.append(path);
}

std::string in_first_item(std::string_view path) { return renumbered(path, "0."); }

/// "", "a." and "a.0." for a.0.b.
std::vector<std::string_view> stems_of(std::string_view path) {
  std::vector<std::string_view> stems{""};
  for (std::string_view rest = path; take_part(rest);) {
    stems.push_back(path.substr(0, path.size() - rest.size()));
  }
  return stems;
}

/// The field that a flag names, by its path or by the end of that.
std::optional<std::string> find_named(Record record, const std::string& flag) {
  if (flag.empty()) return {};
  if (std::ranges::count(record, flag, &JsonFields::Field::path) != 0) return in_first_item(flag);
  const std::string wanted = "." + absl::AsciiStrToLower(renumbered(flag, ""));
  std::optional<std::string> found;
  for (const JsonFields::Field* field : record) {
    if (("." + absl::AsciiStrToLower(renumbered(field->path, ""))).ends_with(wanted) &&
        (!found || field->path.size() < found->size())) {
      found = in_first_item(field->path);
    }
  }
  return found;
}

bool has_time_or_symbol(Record record, std::string_view stem, const ReadOptions& options) {
  const auto has = [&](const std::string& flag, Keys usual) {
    if (!flag.empty()) return find_named(record, flag).value_or("").starts_with(stem);
    return std::ranges::any_of(record, [&](const JsonFields::Field* field) {
      const std::string path = in_first_item(field->path);
      return path.starts_with(stem) && is_among(heading_key(path.substr(stem.size())), {usual});
    });
  };
  return has(options.time_column, headings::kTime) || has(options.symbol_column, headings::kSymbol);
}

std::optional<std::string> stem_of_named(Record record, const ReadOptions& options) {
  std::optional<std::string> price = find_named(record, options.price_column);
  const bool is_trade = price && !may_be_level(*price);
  if (!price) price = find_named(record, options.bid_column);
  if (!price) price = find_named(record, options.ask_column);
  if (!price) return {};
  std::vector<std::string_view> stems = stems_of(*price);
  if (is_trade && !is_number(price->substr(stems.back().size()))) return std::string{stems.back()};
  while (stems.size() > 1 && !has_time_or_symbol(record, stems.back(), options)) stems.pop_back();
  return std::string{stems.back()};
}

/// The outermost object with a price, if there is just one.
std::optional<std::string> stem_of_usual(Record record, const ReadOptions& options) {
  using namespace headings;
  std::set<std::pair<std::size_t, std::string>> found;
  for (const JsonFields::Field* field : record) {
    const std::string path = in_first_item(field->path);
    for (std::size_t depth = 0; const std::string_view stem : stems_of(path)) {
      const std::string rest = path.substr(stem.size());
      const bool is_letter = rest == "p" || rest == "c";
      const bool is_side = is_among(heading_key(rest), {kBid, kAsk});
      const bool is_level = is_side && renumbered(stem, "") != stem;
      if ((is_side || is_letter || is_among(heading_key(rest), {kAdjusted, kPrice})) &&
          !found.contains({depth, std::string{stem}}) &&
          (!(is_letter || is_level || may_be_level(stem)) ||
           has_time_or_symbol(record, stem, options))) {
        found.emplace(depth, stem);
      }
      ++depth;
    }
  }
  if (found.empty() ||
      (found.size() > 1 && std::next(found.begin())->first == found.begin()->first))
    return {};
  return found.begin()->second;
}

}  // namespace

bool may_be_level(std::string_view path) {
  const std::string key = heading_key(path);
  return std::ranges::any_of(std::array{"bid", "ask", "level"},
                             [&](const char* word) { return key.find(word) != key.npos; });
}

std::string_view last_name_of(std::string_view path) { return path.substr(path.rfind('.') + 1); }

JsonBody::JsonBody(std::string_view numbered) : numbered_(numbered) {
  while (const auto part = take_part(numbered)) {
    if (is_number(*part)) continue;
    // What is one object here may be a list of them in the next message.
    lists_.emplace(stem_.append(*part));
    stem_ += '.';
  }
}

std::optional<JsonBody> JsonBody::find(Record record, const ReadOptions& options) {
  const bool is_named = !(options.price_column + options.bid_column + options.ask_column).empty();
  const auto stem = is_named ? stem_of_named(record, options) : stem_of_usual(record, options);
  return stem ? std::optional{JsonBody{*stem}} : std::nullopt;
}

std::size_t JsonBody::shared_with(std::string_view path) const {
  std::size_t size = 0;
  for (const std::string_view stem : stems_of(stem_)) {
    // A number by itself would be taken for a column's.
    if (path.starts_with(stem) && !is_number(path.substr(stem.size(), 1))) size = stem.size();
  }
  return size;
}

std::string JsonBody::in_each_item(std::string_view path) const {
  std::string text;
  std::string_view body = numbered_;
  while (const auto part = take_part(body)) {
    std::string_view rest = path;
    const auto own = take_part(rest);
    if (is_number(*part)) {
      if (own && is_number(*own)) path = rest;
    } else if (own == part) {
      text.append(*part).append(".");
      path = rest;
    } else {
      break;
    }
  }
  return text.append(path);
}

}  // namespace comove
