#include "risk/checking/listings.hpp"

#include <algorithm>

namespace comove::risk {
namespace {

/// Each shard asks for the same, at about the same time.
constexpr Duration kKeptTime = 10s;

}  // namespace

bool Listings::fetch(const std::string& view, const events::Event& event) {
  const Instant now = env_.now();
  if (now >= tidied_at_ + kKeptTime) {
    tidied_at_ = now;
    std::erase_if(reads_, [&](const auto& each) { return now > each.second.used_at + kKeptTime; });
  }
  const auto [place, is_new] = reads_.try_emplace({view, event.listed_at}, Read{now});
  Read& read = place->second;
  read.used_at = now;
  if (is_new) {
    const auto take = [&read](wire::Result& result) { read.result = std::move(result); };
    read.query = archive_.first_result(view, event.listed_at, take, [this, &read](const auto&) {
      read.is_done = true;
      on_read_();
    });
  }
  return read.is_done || now >= read.asked_at + kPatience;
}

const wire::Group* Listings::find(const std::string& view, const events::Event& event) const {
  const auto read = reads_.find({view, event.listed_at});
  if (read == reads_.end() || read->second.result.version() != count(event.listed_at)) {
    return nullptr;
  }
  const auto& groups = read->second.result.groups();
  const auto found = std::ranges::find(groups, event.group.id, &wire::Group::id);
  return found != groups.end() ? &*found : nullptr;
}

}  // namespace comove::risk
