#include "roles/gateway/serving/step_share.hpp"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

namespace comove {
namespace {

constexpr std::size_t kSources = 2;

}  // namespace

StepShare::StepShare(const log::Status& status, const wire::Roster& roster, std::string_view self)
    : leads_(status.leading) {
  if (!status.leader || std::cmp_greater_equal(*status.leader, roster.seats_size())) return;
  const std::string& leader = roster.seats(static_cast<int>(*status.leader)).name();
  for (const std::string& voter : status.voters) {
    if (voter == leader || std::ranges::count(status.unheard, voter) > 0) continue;
    if (voter == self) place_ = followers_;
    ++followers_;
  }
}

bool StepShare::has(std::string_view reader, bool takes_ahead) const {
  if (leads_) return takes_ahead || followers_ < kSources;
  if (!place_) return true;
  const std::size_t first = std::hash<std::string_view>{}(reader) % followers_;
  return (first + *place_) % followers_ < kSources - (takes_ahead ? 1 : 0);
}

}  // namespace comove
