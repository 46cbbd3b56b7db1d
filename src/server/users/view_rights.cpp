#include "users/view_rights.hpp"

#include <algorithm>

namespace comove::users {

Thing thing_of(const wire::ListView& list) {
  return {Thing::Kind::kView, list.owner(), {list.shares().begin(), list.shares().end()}};
}

std::optional<Version> readable_after(const Caller& who, std::string_view id,
                                      const wire::ListView* list) {
  Thing thing{Thing::Kind::kView};
  if (list != nullptr) {
    thing.owner = list->owner();
  } else if (const std::size_t mark = id.find(lists::kOwnerMark); mark < id.size()) {
    thing.owner = id.substr(mark + 1);
  }
  if (may(who, Action::kRead, thing)) return Version{};
  // The earliest of the caller's shares counts.
  std::optional<Version> after;
  for (int place = 0; list != nullptr && place < list->shares_size(); ++place) {
    thing.shares = {list->shares(place)};
    if (may(who, Action::kRead, thing)) {
      after = std::min(after.value_or(Version::max()), to_version(list->shared_after(place)));
    }
  }
  return after;
}

}  // namespace comove::users
