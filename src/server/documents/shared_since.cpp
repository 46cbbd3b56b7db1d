#include "documents/shared_since.hpp"

#include <charconv>
#include <cstdint>
#include <utility>

namespace comove::documents {

std::optional<std::string> with_groups_since(std::string_view json, Version first) {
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

}  // namespace comove::documents
