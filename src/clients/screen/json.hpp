#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <functional>
#include <string>
#include <string_view>

namespace comove::screen {

/// `value` on one line. It differs from boost::json::serialize only in its numbers: that writes
/// 0.4 as 4E-1, and people read these messages.
std::string compact(const boost::json::value& value);
/// The same, at the end of `text`.
void append(std::string& text, const boost::json::value& value);
void append_quoted(std::string& text, std::string_view string);

/// How many of its bytes would need an escape in a JSON string.
std::size_t count_escapes(std::string_view text);

/// `value` rounded to `decimals`. JSON has no NaN or infinity: they are null.
boost::json::value rounded(double value, int decimals);

/// An array of what `convert` makes of each item.
template <typename Items, typename Convert = std::identity>
boost::json::array array_of(const Items& items, Convert convert = {}) {
  boost::json::array array;
  for (const auto& item : items) array.emplace_back(std::invoke(convert, item));
  return array;
}

/// Writes an object's fields straight to the end of a text, each with a comma after it. That takes
/// a fraction of the time of building the object first. Keys need no escapes.
class FieldWriter {
 public:
  explicit FieldWriter(std::string& text) : text_(text) {}

  /// Begins a field. The caller writes its value and its comma.
  std::string& key(std::string_view name) { return ((text_ += '"') += name) += "\":"; }

  void add(std::string_view name, const boost::json::value& value) {
    append(key(name), value);
    text_ += ',';
  }
  void add_text(std::string_view name, std::string_view value) {
    append_quoted(key(name), value);
    text_ += ',';
  }
  void add_texts(std::string_view name, const auto& values) {
    open(name, '[');
    for (const std::string_view value : values) {
      append_quoted(text_, value);
      text_ += ',';
    }
    close(']');
  }

  /// A field that is a list or an object.
  void open(std::string_view name, char bracket) { key(name) += bracket; }
  void close(char bracket) {
    if (text_.back() == ',') text_.pop_back();
    (text_ += bracket) += ',';
  }

 private:
  std::string& text_;
};

}  // namespace comove::screen
