#include "users/trail_reader.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "catalog/audit.hpp"
#include "users/audit_trail.hpp"

namespace comove::users {

void TrailReader::take(const wire::Record& record) {
  wire::CatalogChange change;
  if (!change.ParseFromString(record.catalog())) throw Error("a gateway sent a malformed record");
  const bool is_end = change.time_ns() == 0;
  if (change.seen() > revision_) {
    const std::string until = is_end ? "now" : audit_time(to_time(change.time_ns()));
    gaps_.push_back(
        revision_ == 0
            ? fmt::format("retention or damage has cut the start of the trail, until {}", until)
            : fmt::format("the log has lost a part of the trail just before {}", until));
  }
  revision_ = std::max(revision_, change.seen() + (is_end ? 0 : 1));
  for (const wire::CatalogEntry& entry : change.writes()) {
    if (!entry.key().starts_with(kAuditPrefix) || !keys_.insert(entry.key()).second) continue;
    for (const auto line : absl::StrSplit(entry.value(), '\n', absl::SkipEmpty())) {
      lines_.emplace_back(line);
    }
  }
}

std::vector<std::string> TrailReader::lines() && {
  // A node holds its lines while it cannot reach the log. Each starts with its time.
  const auto time_in = [](std::string_view line) { return line.substr(0, line.find(',')); };
  std::ranges::stable_sort(lines_, {}, time_in);
  return std::move(lines_);
}

}  // namespace comove::users
