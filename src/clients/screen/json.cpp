#include "screen/json.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cmath>
#include <iterator>

namespace comove::screen {
namespace {

namespace json = boost::json;

void append(const json::value& value, std::string& out) {
  const char* separator = "";
  if (const json::object* object = value.if_object()) {
    out += '{';
    for (const auto& field : *object) {
      out.append(std::exchange(separator, ",")).append(json::serialize(field.key())) += ':';
      append(field.value(), out);
    }
    out += '}';
  } else if (const json::array* array = value.if_array()) {
    out += '[';
    for (const json::value& item : *array) append(item, out += std::exchange(separator, ","));
    out += ']';
  } else if (value.is_double()) {
    // Fifteen digits hide the last bit, which Boost's parser can get wrong.
    fmt::format_to(std::back_inserter(out), "{:.15g}", value.get_double());
  } else {
    out += json::serialize(value);
  }
}

}  // namespace

std::string compact(const json::value& value) {
  std::string out;
  append(value, out);
  return out;
}

json::value rounded(double value, int decimals) {
  if (!std::isfinite(value)) return nullptr;
  const double scale = std::pow(10.0, decimals);
  // Adding zero turns -0 into 0.
  return std::round(value * scale) / scale + 0.0;
}

}  // namespace comove::screen
