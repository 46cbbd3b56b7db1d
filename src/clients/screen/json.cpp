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
  const char* const end = std::to_chars(digits.begin(), digits.end(), number...).ptr;
  text.append(digits.data(), end - digits.data());
}

/// With fifteen digits, which hide the last bit that Boost's parser can get wrong.
void append_real(std::string& text, double number) {
  // Nearly all have been rounded to four decimals or fewer, and these are quick to write.
  constexpr std::int64_t kScale = 10'000;
  const double units = std::round(std::abs(number) * kScale);
  if (!(units < 1e14) || std::abs(std::abs(number) * kScale - units) > units * 3e-16) {
    return append_number(text, number, std::chars_format::general, 15);
  }
  std::array<char, 32> digits;
  char* end = digits.data();
  if (std::signbit(number)) *end++ = '-';
  const auto whole = static_cast<std::int64_t>(units);
  end = std::to_chars(end, digits.data() + 24, whole / kScale).ptr;
  if (whole % kScale != 0) {
    char* const point = end;
    end = std::to_chars(point, point + 5, kScale + whole % kScale).ptr;
    *point = '.';
    while (end[-1] == '0') --end;
  }
  text.append(digits.data(), end - digits.data());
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
      return append_real(text, value.get_double());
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
  double scale = 1;
  for (; decimals > 0; --decimals) scale *= 10;
  // Adding zero turns -0 into 0.
  return std::round(value * scale) / scale + 0.0;
}

}  // namespace comove::screen
