#include "documents/shared_since.hpp"

#include <charconv>
#include <cstdint>
#include <utility>

namespace comove::documents {
namespace {

/// Just past the object that begins at `at`, and has no other in it.
std::size_t end_of_object(std::string_view json, std::size_t at) {
  for (bool is_text = false; is_text || json.at(at) != '}'; ++at) {
    if (json.at(at) == '"') is_text = !is_text;
    if (json.at(at) == '\\') ++at;
  }
  return at + 1;
}

std::optional<std::string> without_earlier_events(std::string_view json, Version first) {
  constexpr std::string_view kListedAt = R"(,"listed_at":)";
  std::string edited;
  std::size_t copied = 0;
  for (std::size_t at = 0; (at = json.find(kListedAt, at)) < json.size();) {
    at += kListedAt.size();
    std::int64_t listed_at = 0;
    std::from_chars(json.data() + at, json.data() + json.size(), listed_at);
    if (listed_at >= count(first)) continue;
    const std::size_t begin = json.rfind('{', at);
    edited.append(json.substr(copied, begin - copied));
    copied = end_of_object(json, begin);
    if (json.at(copied) == ',') {
      ++copied;
    } else if (edited.ends_with(',')) {
      edited.pop_back();
    }
  }
  if (copied == 0) return std::nullopt;
  return std::move(edited.append(json.substr(copied)));
}

std::optional<std::string> with_later_since(std::string_view json, Version first) {
  // No string has these bytes, since its quotes are escaped.
  constexpr std::string_view kId = R"("id":)";
  constexpr std::string_view kSince = R"(,"since":)";
  std::string edited;
  std::size_t copied = 0;
  for (std::size_t at = 0; (at = json.find(kSince, at)) < json.size();) {
    // An alert has a `since` too, but not just after its id.
    const bool is_of_group =
        json.substr(0, json.find_last_not_of("0123456789", at - 1) + 1).ends_with(kId);
    at += kSince.size();
    std::int64_t since = 0;
    const char* const end = std::from_chars(json.data() + at, json.data() + json.size(), since).ptr;
    if (!is_of_group || since >= count(first)) continue;
    edited.append(json.substr(copied, at - copied)).append(std::to_string(count(first)));
    copied = end - json.data();
  }
  if (copied == 0) return std::nullopt;
  return std::move(edited.append(json.substr(copied)));
}

}  // namespace

std::optional<std::string> with_groups_since(std::string_view json, Version first) {
  std::optional<std::string> dated = with_later_since(json, first);
  std::optional<std::string> cut = without_earlier_events(dated ? *dated : json, first);
  return cut ? std::move(cut) : std::move(dated);
}

}  // namespace comove::documents
