#include "files/json_fields.hpp"

#include <simdjson.h>

#include "base/error.hpp"

namespace comove {
namespace {

namespace ondemand = simdjson::ondemand;

/// A book may have thousands of levels, of which only the best can be a quote.
constexpr std::size_t kMaxItems = 8;
constexpr int kMaxDepth = 8;

std::string_view trimmed(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t\r") + 1);
  return text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
}

}  // namespace

class JsonFields::Walker {
 public:
  std::span<const Field> of(std::string_view line) try {
    const std::size_t start = start_of(line);
    if (start == line.npos) throw Error("is no JSON object");
    count_ = 0;
    path_ = kPrefix;
    if (const std::string_view prefix = trimmed(line.substr(0, start)); !prefix.empty())
      add(prefix);
    path_.clear();
    padded_.assign(line.substr(start)).append(simdjson::SIMDJSON_PADDING, ' ');
    ondemand::document document =
        parser_.iterate(padded_.data(), line.size() - start, padded_.size());
    walk(document.get_value(), 0);
    if (!document.current_location().error()) throw Error("has more after its JSON object");
    return {fields_.data(), count_};
  } catch (const simdjson::simdjson_error&) {
    throw Error("is no whole JSON object");
  }

 private:
  void walk(ondemand::value value, int depth) {
    const std::string_view token = value.raw_json_token();
    if (token.starts_with('"')) return add(value.get_string());
    if (!token.starts_with('{') && !token.starts_with('[')) {
      return add(token.starts_with("null") ? "" : trimmed(token));
    }
    if (depth == kMaxDepth) return;
    if (depth > 0) path_ += '.';
    const std::size_t stem = path_.size();
    if (token.starts_with('{')) {
      for (ondemand::field field : value.get_object()) {
        path_.erase(stem) += field.unescaped_key().value();
        walk(field.value(), depth + 1);
      }
      return;
    }
    for (std::size_t place = 0; ondemand::value item : value.get_array()) {
      if (place == kMaxItems) continue;
      path_.erase(stem) += std::to_string(place++);
      walk(item, depth + 1);
    }
  }

  void add(std::string_view text) {
    if (count_ == fields_.size()) fields_.emplace_back();
    fields_[count_].path = path_;
    fields_[count_++].text = text;
  }

  ondemand::parser parser_;
  std::string padded_;
  std::string path_;
  /// Only the first `count_` are this line's. The others keep their memory.
  std::vector<Field> fields_;
  std::size_t count_ = 0;
};

JsonFields::JsonFields() : walker_(std::make_unique<Walker>()) {}
JsonFields::~JsonFields() = default;

std::span<const JsonFields::Field> JsonFields::of(std::string_view line) {
  return walker_->of(line);
}

std::size_t JsonFields::start_of(std::string_view line) {
  const std::size_t start = line.find_first_not_of("0123456789-+:.TZ \t\r\n");
  return start != line.npos && line[start] == '{' ? start : line.npos;
}

}  // namespace comove
