#include "cli/reinstate.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "users/entries.hpp"
#include "users/held_access.hpp"

namespace comove::cli {
namespace {

struct HeldKind {
  KeyKind kind;
  std::string_view noun;
  std::vector<std::string> Reinstatement::*wanted;
};
constexpr std::array kHeldKinds{
    HeldKind{KeyKind::kView, "view", &Reinstatement::views},
    HeldKind{KeyKind::kBook, "book", &Reinstatement::books},
    HeldKind{KeyKind::kDestination, "destination", &Reinstatement::destinations}};

std::string describe(const users::Caller& holder) {
  return fmt::format("token {}, which acts as {}", holder.token, holder.name);
}

std::string describe(const users::HeldPart& held) {
  const std::string_view noun = std::ranges::find(kHeldKinds, held.kind, &HeldKind::kind)->noun;
  if (held.shares.empty()) return fmt::format("{} {}", noun, held.id);
  return fmt::format("the shares of {} {}, with {}", noun, held.id, fmt::join(held.shares, ", "));
}

/// Many in each change. They are read from the session's copy as their turn comes, since trades
/// rewrite a book's entry meanwhile.
void give_back(const std::vector<users::HeldPart>& parts, CatalogSession& session) {
  constexpr std::size_t kChangeBytes = 64 << 10;
  constexpr int kMostConflicts = 20;
  int conflicts = 0;
  for (auto first = parts.begin(); first != parts.end();) {
    wire::CatalogChange change;
    std::vector<std::string> done;
    auto next = first;
    for (; next != parts.end() && change.ByteSizeLong() < kChangeBytes; ++next) {
      // Its owner may have stated its shares anew, or dropped it.
      if (session.copy().held_of(prefix_of(next->kind) + next->id) == nullptr) continue;
      if (!done.empty()) session.audit_in(change, "reinstated " + done.back());
      users::reinstate(change, *next, session.copy());
      done.push_back(describe(*next));
    }
    if (!done.empty() && !session.try_change(std::move(change), "reinstated " + done.back())) {
      if (++conflicts == kMostConflicts) throw Error("that was changed meanwhile; run this again");
      continue;
    }
    for (const std::string& each : done) fmt::print("Reinstated {}.\n", each);
    first = next;
    conflicts = 0;
  }
}

}  // namespace

std::vector<std::string> held_prefixes() {
  std::vector<std::string> prefixes{kHeldPrefix};
  for (const KeyRules& rules : key_rules()) {
    if (rules.on_restore == OnRestore::kHold) prefixes.emplace_back(rules.prefix);
  }
  return prefixes;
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
  const auto tokens =
      choose(users::held_tokens(catalog, now), wanted.tokens, &users::Caller::token, is_token);
  std::vector<users::HeldPart> parts;
  for (const HeldKind& each : kHeldKinds) {
    const auto works = [&](const auto& id) { return users::has_part(catalog, each.kind, id); };
    std::ranges::move(choose(users::held_parts(catalog, each.kind), wanted.*each.wanted,
                             &users::HeldPart::id, works),
                      std::back_inserter(parts));
  }
  // A reader that waits for its token would give up on a view that is still held.
  give_back(parts, session);
  for (const users::Caller& token : tokens) {
    wire::CatalogChange change;
    users::reinstate(change, token, catalog);
    session.change(change, "reinstated " + describe(token));
    fmt::print("Reinstated {}.\n", describe(token));
  }
  if (wanted.all && tokens.empty() && parts.empty()) fmt::print("Nothing is held.\n");
}

std::string describe_held(const Catalog& catalog, UnixNanos now) {
  std::string lines;
  for (const auto& held : users::held_tokens(catalog, now)) lines += "  " + describe(held) + "\n";
  for (const HeldKind& each : kHeldKinds) {
    for (const auto& held : users::held_parts(catalog, each.kind)) {
      lines += "  " + describe(held) + "\n";
    }
  }
  if (lines.empty()) return {};
  return "These may have been ended after the backup that was restored, so they are held:\n" +
         lines + "Each works again after `comove tokens reinstate`.\n";
}

}  // namespace comove::cli
