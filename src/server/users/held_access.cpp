#include "users/held_access.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "catalog/active_format.hpp"
#include "catalog/book_entry.hpp"
#include "catalog/list_view.hpp"
#include "users/entries.hpp"
#include "wire/format.hpp"
#include "wire/log_identity.hpp"

namespace comove::users {
namespace {

/// An entry's value in two encoded messages. Both in a row are read as the whole.
struct Parts {
  std::string rest;
  std::string held;
  std::vector<std::string> shares;
};

template <typename Shared>
Parts without_shares(Shared rest) {
  Shared held;
  held.mutable_shares()->Swap(rest.mutable_shares());
  if constexpr (requires { rest.shared_after(); }) {
    held.mutable_shared_after()->Swap(rest.mutable_shared_after());
  }
  return {rest.SerializeAsString(),
          held.SerializeAsString(),
          {held.shares().begin(), held.shares().end()}};
}

template <typename Value>
Value parsed(const wire::CatalogEntry& entry) {
  Value value;
  return value.ParseFromString(entry.value()) ? value : Value{};
}

/// `held` is empty if the entry grants nothing.
Parts split(KeyKind kind, const wire::CatalogEntry& entry) {
  if (kind == KeyKind::kView) {
    const lists::Definition list = lists::definition_in(&entry);
    return list ? without_shares(*list) : Parts{};
  }
  if (kind == KeyKind::kBook) return without_shares(parsed<wire::Book>(entry));
  invariant(kind == KeyKind::kDestination, "each kind that a restore holds says which part");
  auto rest = parsed<wire::Destination>(entry);
  wire::Destination held;
  held.mutable_url()->swap(*rest.mutable_url());
  return {rest.SerializeAsString(), held.SerializeAsString()};
}

void write(wire::CatalogChange& change, const std::string& key, std::string value,
           std::int64_t expires_ns = 0) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  entry.set_value(std::move(value));
  entry.set_expires_ns(expires_ns);
}

void rewrite(wire::CatalogChange& change, const wire::CatalogEntry& entry, std::string value) {
  if (entry.key().starts_with(risk::kBookPrefix)) {
    wire::Book book;
    book.ParseFromString(value);
    risk::link_to(entry, book, change);
    value = book.SerializeAsString();
  }
  write(change, entry.key(), std::move(value));
}

void remove(wire::CatalogChange& change, const std::string& key) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  entry.set_removed(true);
}

/// Leaves room for the largest view.
bool is_full(const wire::CatalogChange& change) {
  constexpr int kMaxWrites = 256;
  return change.writes_size() >= kMaxWrites || change.ByteSizeLong() > Catalog::kMaxChangeBytes / 4;
}

/// Takes the entries of this kind from the key `next` on. Returns whether the change had room for
/// all of them, and otherwise sets `next`.
bool add_kind(wire::CatalogChange& change, const Catalog& catalog, const KeyRules& rules,
              std::string& next) {
  const auto all = catalog.starting_with(rules.prefix);
  const auto first =
      next.starts_with(rules.prefix) ? catalog.starting_with(next).begin() : all.begin();
  for (const auto& [key, entry] : std::ranges::subrange(first, all.end())) {
    if (is_full(change)) {
      next = key;
      return false;
    }
    if (rules.on_restore == OnRestore::kDrop) {
      remove(change, key);
    } else if (rules.kind == KeyKind::kToken) {
      remove(change, key);
      write(change, kHeldPrefix + key, entry.value(), entry.expires_ns());
    } else if (Parts parts = split(rules.kind, entry); !parts.held.empty()) {
      rewrite(change, entry, std::move(parts.rest));
      write(change, kHeldPrefix + key, std::move(parts.held));
    }
  }
  return true;
}

bool leaves_alone(const KeyRules& rules, Spared spared) {
  if (rules.on_restore != OnRestore::kHold) return rules.on_restore == OnRestore::kKeep;
  return rules.kind == KeyKind::kDestination ? spared.destinations : spared.access;
}

std::vector<std::string> shares_held(KeyKind kind, const wire::CatalogEntry& held) {
  return kind == KeyKind::kView ? without_shares(parsed<wire::ListView>(held)).shares
                                : split(kind, held).shares;
}

}  // namespace

bool awaits_hold(const Catalog& catalog, const wire::Lineage& log) {
  const wire::CatalogEntry* done = catalog.find(Catalog::kRestoredKey);
  return log.has_restore() &&
         (done == nullptr || done->value() != wire::format_identity(log.identity()));
}

bool add_hold(wire::CatalogChange& change, const Catalog& catalog, const wire::Lineage& log,
              UnixNanos now, Spared spared) {
  // Until the end, the entry says where this restore goes on.
  const std::string mark = wire::format_identity(log.identity()) + ' ';
  const wire::CatalogEntry* last = catalog.find(Catalog::kRestoredKey);
  std::string next =
      last != nullptr && last->value().starts_with(mark) ? last->value().substr(mark.size()) : "";
  const KeyRules* begun = rules_of(next);
  const bool is_last = std::ranges::all_of(key_rules(), [&](KeyRules rules) {
    if (begun != nullptr && rules.kind < begun->kind) return true;
    // Reinstating all in a drill must not page anybody.
    const bool pages =
        rules.kind == KeyKind::kDestination || rules.kind == KeyKind::kHeldDestination;
    if (pages && log.restore().is_drill()) rules.on_restore = OnRestore::kDrop;
    return leaves_alone(rules, spared) || add_kind(change, catalog, rules, next);
  });
  if (is_last && !spared.access) end_sessions(change, "", now);
  write(change, std::string(Catalog::kRestoredKey),
        is_last ? wire::format_identity(log.identity()) : mark + next);
  return is_last;
}

std::vector<Caller> held_tokens(const Catalog& catalog, UnixNanos now) {
  return named_tokens(catalog, now, prefix_of(KeyKind::kHeldTokens));
}

std::vector<HeldPart> held_parts(const Catalog& catalog, KeyKind kind) {
  const std::string prefix = prefix_of(kind);
  std::vector<HeldPart> all;
  for (const auto& [key, entry] : catalog.starting_with(prefix)) {
    if (const wire::CatalogEntry* held = catalog.held_of(key)) {
      all.push_back({kind, key.substr(prefix.size()), shares_held(kind, *held)});
    }
  }
  return all;
}

bool has_part(const Catalog& catalog, KeyKind kind, std::string_view id) {
  const wire::CatalogEntry* entry = catalog.find(prefix_of(kind).append(id));
  return entry != nullptr && !split(kind, *entry).held.empty();
}

void reinstate(wire::CatalogChange& change, const Caller& holder, const Catalog& catalog) {
  const wire::CatalogEntry& held = *catalog.find(held_key(holder));
  catalog.require_unchanged(change, held.key());
  remove(change, held.key());
  write(change, holder.token_key, held.value(), held.expires_ns());
}

void reinstate(wire::CatalogChange& change, const HeldPart& held, const Catalog& catalog) {
  const wire::CatalogEntry& entry = *catalog.find(prefix_of(held.kind) + held.id);
  catalog.require_unchanged(change, entry.key());
  remove(change, kHeldPrefix + entry.key());
  std::string part = catalog.held_of(entry.key())->value();
  // A view loses its held shares as it changes, but a book's owner may have traded in private.
  if (held.kind == KeyKind::kBook && active_format(catalog) >= wire::kFormat8) {
    auto shared = parsed<wire::Book>(*catalog.held_of(entry.key()));
    shared.clear_shared_after();
    shared.mutable_shared_after()->Resize(shared.shares_size(), risk::kWithThisEntry);
    part = shared.SerializeAsString();
  }
  rewrite(change, entry, entry.value() + part);
}

}  // namespace comove::users
