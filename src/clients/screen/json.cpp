#include "screen/json.hpp"

#include <array>
#include <boost/json/serializer.hpp>
#include <charconv>
#include <cmath>
#include <utility>

namespace comove::screen {
namespace {

namespace json = boost::json;

/// Writes one document. It keeps a serializer, since making one costs more than a short text does.
class Writer {
 public:
  void write(const json::value& value) {
    const char* separator = "";
    if (const json::object* object = value.if_object()) {
      text += '{';
      for (const auto& field : *object) {
        text += std::exchange(separator, ",");
        serialize(field.key());
        text += ':';
        write(field.value());
      }
      text += '}';
    } else if (const json::array* array = value.if_array()) {
      text += '[';
      for (const json::value& item : *array) {
        text += std::exchange(separator, ",");
        write(item);
      }
      text += ']';
    } else if (value.is_double()) {
      // Fifteen digits hide the last bit, which Boost's parser can get wrong.
      std::array<char, 32> digits;
      const auto written = std::to_chars(digits.begin(), digits.end(), value.get_double(),
                                         std::chars_format::general, 15);
      text.append(digits.begin(), written.ptr);
    } else {
      serialize(&value);
    }
  }

  std::string text;

 private:
  void serialize(auto what) {
    std::array<char, 256> piece;
    for (serializer_.reset(what); !serializer_.done();) {
      text += serializer_.read(piece.data(), piece.size());
    }
  }

  json::serializer serializer_;
};

}  // namespace

std::string compact(const json::value& value) {
  Writer writer;
  writer.write(value);
  return std::move(writer.text);
}

json::value rounded(double value, int decimals) {
  if (!std::isfinite(value)) return nullptr;
  const double scale = std::pow(10.0, decimals);
  // Adding zero turns -0 into 0.
  return std::round(value * scale) / scale + 0.0;
}

}  // namespace comove::screen
