#include "http/view_rights.hpp"

#include <algorithm>

#include "documents/documents.hpp"

namespace comove::http {

users::Thing thing_of(const wire::ListView& list) {
  return {users::Thing::Kind::kView, list.owner(), {list.shares().begin(), list.shares().end()}};
}

std::optional<Version> readable_after(const users::Caller& who, std::string_view id,
                                      const wire::ListView* list) {
  users::Thing thing{users::Thing::Kind::kView};
  if (list != nullptr) {
    thing.owner = list->owner();
  } else if (const std::size_t mark = id.find(documents::kOwnerMark); mark < id.size()) {
    thing.owner = id.substr(mark + 1);
  }
  if (may(who, users::Action::kRead, thing)) return Version{};
  // The earliest of the caller's shares counts.
  std::optional<Version> after;
  for (int place = 0; list != nullptr && place < list->shares_size(); ++place) {
    thing.shares = {list->shares(place)};
    if (may(who, users::Action::kRead, thing)) {
      after = std::min(after.value_or(Version::max()), to_version(list->shared_after(place)));
    }
  }
  return after;
}

}  // namespace comove::http
