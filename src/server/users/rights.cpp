#include "users/rights.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.hpp"
#include "base/text.hpp"
#include "catalog/share.hpp"
#include "users/shares.hpp"

namespace comove::users {
namespace {

constexpr auto kRightNames = std::to_array<std::string_view>(
    {"read", "create", "read_all_books", "export", "feed", "operate", "manage_all_views"});
constexpr std::string_view kTeam = "team:";
constexpr std::string_view kEveryone = "everyone";
constexpr std::size_t kMaxShareBytes = 160;

bool has_kind(std::string_view whom) {
  return whom.starts_with("user:") || whom.starts_with("token:") || whom.starts_with(kTeam);
}

bool may_manage(const Caller& caller, const Thing& thing) {
  const bool is_open_to_administrator =
      thing.kind == Thing::Kind::kView ||
      (thing.kind == Thing::Kind::kBook && caller.rights.contains(Right::kReadAllBooks));
  if (is_open_to_administrator && caller.rights.contains(Right::kManageAllViews) &&
      caller.rights.contains(Right::kCreate)) {
    return true;
  }
  return thing.owner == caller.name || std::ranges::any_of(thing.shares, [&](const auto& share) {
           return share.starts_with(kManageMark) && is_among(caller, whom_of(share));
         });
}

bool may_read(const Caller& caller, const Thing& thing) {
  if (thing.kind == Thing::Kind::kCluster) return true;
  if (caller.is_in_doubt) return false;
  if (thing.kind == Thing::Kind::kBook && caller.rights.contains(Right::kReadAllBooks)) return true;
  return may_manage(caller, thing) || std::ranges::any_of(thing.shares, [&](const auto& share) {
           return is_among(caller, whom_of(share));
         });
}

bool may_feed(const Caller& caller, const Thing& thing) {
  return caller.lines.empty() || thing.kind != Thing::Kind::kLine ||
         std::ranges::count(caller.lines, thing.owner) > 0;
}

}  // namespace

std::string_view to_string(Right right) { return kRightNames.at(static_cast<std::size_t>(right)); }

Right parse_right(std::string_view name) {
  const auto* found = std::ranges::find(kRightNames, name);
  if (found == kRightNames.end()) {
    throw Error("there is no right \"{}\"; the rights are {}", name, fmt::join(kRightNames, ", "));
  }
  return static_cast<Right>(found - kRightNames.begin());
}

bool may(const Caller& caller, Action action, const Thing& thing) {
  if (caller.is_unlimited) return true;
  if (caller.name.empty()) return false;
  const auto has = [&](Right right) { return caller.rights.contains(right); };
  switch (action) {
    case Action::kAskStatus:
      return true;
    case Action::kRead:
      return has(Right::kRead) && may_read(caller, thing);
    case Action::kCreate:
      return has(Right::kCreate) && !caller.is_in_doubt;
    case Action::kManage:
      return has(Right::kCreate) && !caller.is_in_doubt && may_manage(caller, thing);
    case Action::kExport:
      return has(Right::kExport) && !caller.is_in_doubt;
    case Action::kFeed:
      return has(Right::kFeed) && may_feed(caller, thing);
    case Action::kOperate:
      return has(Right::kOperate) && !caller.is_in_doubt;
    case Action::kActAsNode:
      return false;
  }
  return false;
}

bool cannot_tell(const Caller& caller, Action action, const Thing& thing) {
  Caller confirmed = caller;
  confirmed.is_in_doubt = false;
  return !may(caller, action, thing) && may(confirmed, action, thing);
}

std::string_view refusal_of(Action action) {
  switch (action) {
    case Action::kAskStatus:
      return "this needs one of the cluster's tokens";
    case Action::kRead:
      return "reading needs the cluster's view token, or the right read";
    case Action::kCreate:
      return "this needs the right create; `comove tokens create` makes a token that has it";
    case Action::kManage:
      return "this needs the right create, and to be the owner or have a share to manage it";
    case Action::kExport:
      return "reading quotes needs the cluster's view token, or the right export";
    case Action::kFeed:
      return "sending quotes needs the cluster's feed token, or the right feed for that line";
    case Action::kOperate:
      return "this needs the right operate; with the node token, `comove tokens create` makes a "
             "token that has it";
    case Action::kActAsNode:
      break;
  }
  return "this needs the cluster's node token";
}

bool is_among(const Caller& caller, std::string_view whom) {
  if (whom.starts_with(kTeam)) {
    return std::ranges::count(caller.teams, whom.substr(kTeam.size())) > 0;
  }
  return (whom == kEveryone && !caller.is_former) || whom == caller.name;
}

void require_share(std::string_view share) {
  const std::string_view whom = whom_of(share);
  const bool is_named = has_kind(whom) && whom.find(':') + 1 < whom.size();
  if (share.size() > kMaxShareBytes || !is_printable(share) || (!is_named && whom != kEveryone)) {
    throw Error(
        "a share is user:NAME, token:NAME, team:NAME or everyone, in at most {} bytes; put manage: "
        "before it to allow changes",
        kMaxShareBytes);
  }
  const bool has_several =
      shares_in(share).size() > 1 || (!whom.starts_with(kTeam) && whom.find(',') < whom.size());
  if (has_several || whom.ends_with(' ') || whom[whom.find(':') + 1] == ' ') {
    throw Error("\"{}\" names nobody; give each share by itself, with no space round the name",
                share);
  }
}

std::vector<std::string> shares_in(std::string_view text) {
  constexpr std::string_view kBetween = ",; ";
  std::vector<std::string> shares;
  std::size_t end = 0;
  for (std::size_t at = 0; (at = text.find_first_not_of(kBetween, end)) < text.size();) {
    const std::size_t gap =
        std::exchange(end, std::min(text.find_first_of(kBetween, at), text.size()));
    const std::string_view word = text.substr(at, end - at);
    // A team may be called "not everyone".
    const bool is_everyone = whom_of(word) == kEveryone && text[gap] != ' ';
    if (shares.empty() || has_kind(whom_of(word)) || is_everyone) {
      shares.emplace_back(word);
    } else {
      shares.back() += text.substr(gap, end - gap);
    }
  }
  return shares;
}

}  // namespace comove::users
