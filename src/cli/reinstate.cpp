#include "cli/reinstate.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "users/entries.hpp"
#include "users/held_access.hpp"

namespace comove::cli {
namespace {

std::string describe(const users::Caller& holder) {
  return fmt::format("token {}, which acts as {}", holder.token, holder.name);
}

std::string describe(const users::HeldShares& held) {
  return fmt::format("the shares of view {}, with {}", held.view, fmt::join(held.shares, ", "));
}

}  // namespace

std::vector<std::string> held_prefixes() {
  return {users::kTokenPrefix, users::kHeldPrefix, lists::kViewPrefix};
}

void reinstate(const Reinstatement& wanted, CatalogSession& session, UnixNanos now) {
  // The session's copy moves on with each change.
  const Catalog catalog = session.copy();
  const auto choose = [&](auto held, const std::vector<std::string>& names, auto name_of,
                          auto works) {
    for (const std::string& name : names) {
      if (std::ranges::count(held, name, name_of) > 0) continue;
      if (!works(name)) throw Error("{} is not held; `comove tokens` lists what is", name);
      fmt::print("{} is not held, and works as it is.\n", name);
    }
    std::erase_if(held, [&](const auto& each) {
      return !wanted.all && std::ranges::count(names, each.*name_of) == 0;
    });
    return held;
  };
  const auto is_token = [&](const std::string& name) {
    return std::ranges::count(users::named_tokens(catalog, now), name, &users::Caller::token) > 0;
  };
  const auto is_shared = [&](const std::string& name) {
    const lists::Definition view = lists::find_view(catalog, name);
    return view && !view->shares().empty();
  };
  const auto tokens =
      choose(users::held_tokens(catalog, now), wanted.tokens, &users::Caller::token, is_token);
  const auto views =
      choose(users::held_shares(catalog), wanted.views, &users::HeldShares::view, is_shared);
  const auto give_back = [&](const auto& held) {
    wire::CatalogChange change;
    users::reinstate(change, held, catalog);
    session.change(change, "reinstated " + describe(held));
    fmt::print("Reinstated {}.\n", describe(held));
  };
  // A reader that waits for its token would give up on a view that is still held.
  std::ranges::for_each(views, give_back);
  std::ranges::for_each(tokens, give_back);
  if (wanted.all && tokens.empty() && views.empty()) fmt::print("Nothing is held.\n");
}

std::string describe_held(const Catalog& catalog, UnixNanos now) {
  std::string lines;
  for (const auto& held : users::held_tokens(catalog, now)) lines += "  " + describe(held) + "\n";
  for (const auto& held : users::held_shares(catalog)) lines += "  " + describe(held) + "\n";
  if (lines.empty()) return {};
  return "These may have been ended after the backup that was restored, so they are held:\n" +
         lines + "Each works again after `comove tokens reinstate`.\n";
}

}  // namespace comove::cli
