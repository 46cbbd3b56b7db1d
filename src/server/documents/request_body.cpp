#include "documents/request_body.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/parser.hpp>

#include "base/error.hpp"

namespace comove::documents {
namespace {

namespace json = boost::json;

/// Of valid JSON.
std::size_t count_written_keys(std::string_view text) {
  std::size_t keys = 0;
  bool is_quoted = false;
  for (std::size_t at = 0; at < text.size(); at += text[at] == '\\' ? 2 : 1) {
    if (text[at] == '"') is_quoted = !is_quoted;
    if (text[at] == ':' && !is_quoted) ++keys;
  }
  return keys;
}

std::size_t count_keys(const json::value& value) {
  std::size_t keys = 0;
  if (value.is_object()) {
    for (const auto& field : value.get_object()) keys += 1 + count_keys(field.value());
  } else if (value.is_array()) {
    for (const json::value& item : value.get_array()) keys += count_keys(item);
  }
  return keys;
}

}  // namespace

RequestBody::RequestBody(std::string_view text, std::string_view what,
                         std::initializer_list<std::string_view> fields, std::string_view example) {
  // Windows starts a saved file with a byte-order mark.
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  json::error_code error;
  json::parser parser;
  const std::size_t sound_bytes = parser.write(text, error);
  if (error) {
    throw Error("the body stops being JSON at byte {}; it must be an object, such as {}",
                sound_bytes + 1, example);
  }
  json::value body = parser.release();
  if (!body.is_object()) throw Error("the body must be a JSON object, such as {}", example);
  // The parser keeps only the last, which would lose a position in silence.
  if (count_keys(body) != count_written_keys(text)) {
    throw Error("the body has a field or a symbol twice; give each once");
  }
  fields_ = std::move(body.get_object());
  for (const auto& field : fields_) {
    const std::string_view key = field.key();
    if (std::ranges::count(fields, key) == 0) {
      throw Error("{} has no field \"{}\"; it takes {}", what, key, fmt::join(fields, ", "));
    }
  }
}

std::string RequestBody::text(std::string_view key) const {
  const json::value* value = find(key);
  if (value == nullptr) return {};
  if (!value->is_string() || value->get_string().empty()) {
    throw Error("{} must be a string that is not empty", key);
  }
  return std::string{value->get_string()};
}

std::optional<std::vector<std::string>> RequestBody::texts(std::string_view key) const {
  const json::value* value = find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_array() || !std::ranges::all_of(value->get_array(), &json::value::is_string)) {
    throw Error("{} must be a list of strings", key);
  }
  std::vector<std::string> texts;
  for (const json::value& text : value->get_array()) texts.emplace_back(text.get_string());
  return texts;
}

}  // namespace comove::documents
