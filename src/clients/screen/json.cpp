#include "screen/json.hpp"

#include <array>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>
#include <utility>

namespace comove::screen {
namespace {

namespace json = boost::json;

void append_number(std::string& text, auto... number) {
  std::array<char, 32> digits;
  text.append(digits.begin(), std::to_chars(digits.begin(), digits.end(), number...).ptr);
}

}  // namespace

std::size_t count_escapes(std::string_view text) {
  const auto needs_one = [](unsigned char c) {
    return (c < ' ' ? 1 : 0) | (c == '"' ? 1 : 0) | (c == '\\' ? 1 : 0);
  };
  // The compiler uses vectors for a loop of a fixed length with no branches.
  constexpr std::size_t kBlock = 64;
  std::size_t escapes = 0;
  for (; text.size() >= kBlock; text.remove_prefix(kBlock)) {
    std::uint8_t found = 0;
    for (std::size_t at = 0; at < kBlock; ++at) found += needs_one(text[at]);
    escapes += found;
  }
  for (const char c : text) escapes += needs_one(c);
  return escapes;
}

void append_quoted(std::string& text, std::string_view string) {
  if (count_escapes(string) > 0) {
    text += json::serialize(json::string_view{string});
  } else {
    text += '"';
    text += string;
    text += '"';
  }
}

void append(std::string& text, const json::value& value) {
  const char* separator = "";
  switch (value.kind()) {
    case json::kind::object:
      text += '{';
      for (const auto& field : value.get_object()) {
        text += std::exchange(separator, ",");
        append_quoted(text, field.key());
        text += ':';
        append(text, field.value());
      }
      text += '}';
      break;
    case json::kind::array:
      text += '[';
      for (const json::value& item : value.get_array()) {
        text += std::exchange(separator, ",");
        append(text, item);
      }
      text += ']';
      break;
    case json::kind::string:
      return append_quoted(text, value.get_string());
    case json::kind::double_:
      // Fifteen digits hide the last bit, which Boost's parser can get wrong.
      return append_number(text, value.get_double(), std::chars_format::general, 15);
    case json::kind::int64:
      return append_number(text, value.get_int64());
    case json::kind::uint64:
      return append_number(text, value.get_uint64());
    case json::kind::bool_:
      text += value.get_bool() ? "true" : "false";
      break;
    case json::kind::null:
      text += "null";
  }
}

std::string compact(const json::value& value) {
  std::string text;
  append(text, value);
  return text;
}

json::value rounded(double value, int decimals) {
  if (!std::isfinite(value)) return nullptr;
  const double scale = std::pow(10.0, decimals);
  // Adding zero turns -0 into 0.
  return std::round(value * scale) / scale + 0.0;
}

}  // namespace comove::screen
