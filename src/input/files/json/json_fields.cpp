#include "files/json/json_fields.hpp"

#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <deque>
#include <vector>

#include "base/error.hpp"

namespace comove {
namespace {

namespace ondemand = simdjson::ondemand;

/// A book may have thousands of levels, of which only the best can be a quote.
constexpr std::size_t kMaxItems = 8;
constexpr int kMaxDepth = 8;
constexpr std::size_t kMaxExponent = 19;

std::string_view trimmed(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t\r") + 1);
  return text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
}

bool is_container(std::string_view token) {
  return token.starts_with('{') || token.starts_with('[');
}

/// 1.7731533E9 as 1773153300. Empty unless the number is written so.
std::string without_exponent(std::string_view number) {
  const auto* const mark = std::ranges::find_if(number, [](char c) { return (c | ' ') == 'e'; });
  if (mark == number.end()) return {};
  std::string_view power{mark + 1, number.end()};
  if (power.starts_with('+')) power.remove_prefix(1);
  std::size_t exponent = 0;
  const auto [end, failure] = std::from_chars(power.begin(), power.end(), exponent);
  if (failure != std::errc{} || end != power.end() || exponent > kMaxExponent) return {};
  std::string digits{number.begin(), mark};
  const std::size_t point = std::min(digits.find('.'), digits.size());
  digits.erase(point, 1);
  if (digits.size() > point + exponent) return digits.insert(point + exponent, ".");
  return digits.append(point + exponent - digits.size(), '0');
}

}  // namespace

class JsonFields::Walker {
 public:
  void read(std::string_view line, const Lists* lists, const std::function<void(Record)>& take) {
    lists_ = lists;
    parse(line);
    record_.clear();
    give(0, take);
  }

 private:
  /// The message, or an item of a list of records. Those inside it follow it.
  struct Item {
    std::size_t first_field = 0;
    std::size_t end_field = 0;
    std::size_t end_item = 0;
  };

  void parse(std::string_view line) try {
    const std::size_t start = start_of(line);
    if (start == line.npos) throw Error("is no JSON object, or list of objects");
    count_ = 0;
    numbers_.clear();
    items_.assign(1, {});
    path_ = kPrefix;
    if (const std::string_view prefix = trimmed(line.substr(0, start)); !prefix.empty())
      add(prefix);
    path_.clear();
    padded_.assign(line.substr(start)).append(simdjson::SIMDJSON_PADDING, ' ');
    ondemand::document document =
        parser_.iterate(padded_.data(), line.size() - start, padded_.size());
    walk(document.get_value(), 0);
    if (!document.current_location().error()) throw Error("has more after its JSON object");
    items_[0] = {0, count_, items_.size()};
  } catch (const simdjson::simdjson_error&) {
    throw Error("is no whole JSON object");
  }

  void walk(ondemand::value value, int depth) {
    const std::string_view token = value.raw_json_token();
    if (token.starts_with('"')) return add(value.get_string());
    if (token.starts_with("null")) return add("");
    if (!is_container(token)) {
      std::string plain = without_exponent(trimmed(token));
      return add(plain.empty() ? trimmed(token) : numbers_.emplace_back(std::move(plain)));
    }
    if (depth == kMaxDepth) return;
    if (token.starts_with('[')) return walk_list(value.get_array(), depth);
    if (!path_.empty()) path_ += '.';
    const std::size_t stem = path_.size();
    for (ondemand::field field : value.get_object()) {
      path_.erase(stem) += field.unescaped_key().value();
      walk(field.value(), depth + 1);
    }
  }

  void walk_list(ondemand::array list, int depth) {
    const bool has_records = depth == 0 || (lists_ != nullptr && lists_->contains(path_));
    const std::size_t stem = path_.size();
    for (std::size_t place = 0; ondemand::value value : list) {
      path_.erase(stem);
      if (has_records && is_container(value.raw_json_token())) {
        const std::size_t item = items_.size();
        items_.push_back({count_});
        walk(value, depth + 1);
        items_[item] = {items_[item].first_field, count_, items_.size()};
      } else if (place < kMaxItems || lists_ == nullptr) {
        (path_ += '.') += std::to_string(place++);
        walk(value, depth + 1);
      }
    }
  }

  void add(std::string_view text) {
    if (count_ == fields_.size()) fields_.emplace_back();
    fields_[count_].path = path_;
    fields_[count_++].text = text;
  }

  /// `record_` has the fields around the item.
  void give(std::size_t at, const std::function<void(Record)>& take) {
    const Item& item = items_[at];
    const std::size_t around = record_.size();
    std::size_t field = item.first_field;
    for (std::size_t inner = at + 1; inner < item.end_item; inner = items_[inner].end_item) {
      while (field < items_[inner].first_field) record_.push_back(&fields_[field++]);
      field = items_[inner].end_field;
    }
    while (field < item.end_field) record_.push_back(&fields_[field++]);
    if (item.end_item == at + 1) take(record_);
    for (std::size_t inner = at + 1; inner < item.end_item; inner = items_[inner].end_item) {
      give(inner, take);
    }
    record_.resize(around);
  }

  ondemand::parser parser_;
  const Lists* lists_ = nullptr;
  std::string padded_;
  std::string path_;
  /// Only the first `count_` are this line's. The others keep their memory.
  std::vector<Field> fields_;
  std::size_t count_ = 0;
  std::deque<std::string> numbers_;
  std::vector<Item> items_;
  std::vector<const Field*> record_;
};

JsonFields::JsonFields() : walker_(std::make_unique<Walker>()) {}
JsonFields::~JsonFields() = default;

void JsonFields::read(std::string_view line, const Lists* lists,
                      const std::function<void(Record)>& take) {
  walker_->read(line, lists, take);
}

std::size_t JsonFields::start_of(std::string_view line) {
  const std::size_t start = line.find_first_not_of("0123456789-+:.TZ \t\r\n");
  if (start == line.npos || line[start] == '{') return start;
  const std::size_t item = line.find_first_not_of(" \t\r\n", start + 1);
  const bool is_list = line[start] == '[' && item != line.npos;
  return is_list && (line[item] == '{' || line[item] == ']') ? start : line.npos;
}

}  // namespace comove
