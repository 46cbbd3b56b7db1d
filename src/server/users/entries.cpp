#include "users/entries.hpp"

#include <absl/strings/escaping.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/text.hpp"
#include "cluster/credentials.hpp"
#include "comove/users.pb.h"
#include "users/keyring.hpp"

namespace comove::users {
namespace {

constexpr std::size_t kTokenBytes = 24;
/// An ending outlasts its sessions by this much, for nodes whose clocks are behind.
constexpr Duration kClockMargin = 24h;
constexpr std::string_view kAllSessions = "*";

std::string ended_key(std::string_view name, std::string_view session) {
  return fmt::format("{}{}/{}", kEndedPrefix, name, session);
}

/// Those that end all of the caller's sessions. Each may be null.
std::array<const wire::CatalogEntry*, 2> endings_of(const Caller& caller, const Catalog& catalog) {
  return {catalog.find(ended_key(caller.name, kAllSessions)),
          catalog.find(ended_key("", kAllSessions))};
}

/// Clocks may be set back, and a restore sets revisions back, so either order is enough.
bool began_before(const Caller& caller, const wire::CatalogEntry* entry) {
  return entry != nullptr &&
         (caller.revision < entry->revision() || count(caller.since) <= entry->written_ns());
}

/// The bytes are signed, so a node has packed them.
std::string unpack(const std::string& packed) {
  std::string bytes(ZSTD_getFrameContentSize(packed.data(), packed.size()), '\0');
  const std::size_t size =
      ZSTD_decompress(bytes.data(), bytes.size(), packed.data(), packed.size());
  invariant(size == bytes.size(), "a signed grant unpacks");
  return bytes;
}

void add_ending(wire::CatalogChange& change, const std::string& key, UnixNanos now) {
  if (std::ranges::count(change.writes(), key, &wire::CatalogEntry::key) > 0) return;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(key);
  // There is only one ending of everyone's sessions, so it can stay, and needs no clock.
  if (key == ended_key("", kAllSessions)) return;
  entry.set_expires_ns(count(now + kMaxSessionLength + kClockMargin));
}

}  // namespace

std::string token_key(std::string_view secret) {
  return kTokenPrefix + absl::BytesToHexString(sha256(secret));
}

std::string grant_of(const Caller& caller) {
  wire::Grant grant;
  grant.set_name(caller.name);
  grant.mutable_teams()->Assign(caller.teams.begin(), caller.teams.end());
  for (const Right right : caller.rights) grant.add_rights(std::string(to_string(right)));
  grant.mutable_lines()->Assign(caller.lines.begin(), caller.lines.end());
  grant.set_token(caller.token);
  grant.set_token_key(caller.token_key);
  grant.set_session(caller.session);
  grant.set_since_ns(count(caller.since));
  grant.set_until_ns(count(caller.until));
  grant.set_revision(caller.revision);
  return grant.SerializeAsString();
}

std::string packed_grant_of(const Caller& caller) {
  const std::string plain = grant_of(caller);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1));
  wire::Grant grant;
  grant.set_packed(packed);
  return packed.size() < plain.size() ? grant.SerializeAsString() : plain;
}

std::optional<Caller> caller_in(const std::string& grant) try {
  wire::Grant read;
  if (!read.ParseFromString(grant)) return std::nullopt;
  if (!read.packed().empty()) return caller_in(unpack(read.packed()));
  Caller caller{.name = read.name(),
                .teams = {read.teams().begin(), read.teams().end()},
                .lines = {read.lines().begin(), read.lines().end()},
                .token = read.token(),
                .token_key = read.token_key(),
                .session = read.session(),
                .since = to_time(read.since_ns()),
                .revision = read.revision(),
                .until = to_time(read.until_ns())};
  for (const std::string& right : read.rights()) caller.rights.insert(parse_right(right));
  return caller;
} catch (const Error&) {
  return std::nullopt;  // A later release has made it, with a right that this one does not know.
}

void require_name(std::string_view what, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes || !is_printable(name)) {
    throw Error("{} must be text of 1 to {} bytes", what, kMaxNameBytes);
  }
  if (name.starts_with(' ') || name.ends_with(' ')) {
    throw Error("{} must not begin or end with a space", what);
  }
}

std::string user_named(std::string_view what, std::string_view name) {
  require_name(what, name);
  // A view's id holds its owner's name, and lists of ids are parted by commas.
  if (name.find(',') != std::string_view::npos) throw Error("{} must have no comma", what);
  return fmt::format("user:{}", name);
}

std::vector<Caller> named_tokens(const Catalog& catalog, UnixNanos now, std::string_view prefix) {
  std::vector<Caller> tokens;
  for (const auto& [key, entry] : catalog.starting_with(prefix)) {
    auto holder = caller_in(entry.value());
    if (holder && holder->until > now) tokens.push_back(std::move(*holder));
  }
  std::ranges::sort(tokens, {}, &Caller::token);
  return tokens;
}

std::string add_token(wire::CatalogChange& change, Caller holder, const Catalog& catalog) {
  if (std::ranges::count(named_tokens(catalog, holder.since), holder.token, &Caller::token) > 0) {
    throw Error("there is a token {} already; revoke it, or choose another name", holder.token);
  }
  wire::CatalogChange::Condition& unchanged = *change.add_conditions();
  unchanged.set_key(kTokenPrefix);
  unchanged.set_is_prefix(true);
  unchanged.set_revision(catalog.revision());
  std::string secret = std::string(kTokenMark) + random_hex(kTokenBytes);
  holder.token_key = token_key(secret);
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(holder.token_key);
  entry.set_value(grant_of(holder));
  entry.set_expires_ns(count(holder.until));
  return secret;
}

void revoke_token(wire::CatalogChange& change, const Caller& holder) {
  for (const std::string& key : {holder.token_key, held_key(holder)}) {
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(key);
    entry.set_removed(true);
  }
}

void end_session(wire::CatalogChange& change, const Caller& caller, const Catalog& catalog,
                 UnixNanos now) {
  const auto earlier = catalog.starting_with(ended_key(caller.name, ""));
  // An operator must always have room to end a user's sessions.
  if (std::cmp_greater_equal(std::ranges::distance(earlier), kMaxSignOuts) ||
      catalog.charged_to(Room::kSignOuts) > budget_of(Room::kSignOuts) / 2) {
    return end_sessions(change, caller.name, now);
  }
  add_ending(change, ended_key(caller.name, caller.session), now);
}

void end_sessions(wire::CatalogChange& change, std::string_view name, UnixNanos now) {
  add_ending(change, ended_key(name, kAllSessions), now);
}

void date_session(Caller& caller, const Catalog& catalog) {
  caller.revision = catalog.revision();
  caller.since = {};
  for (const wire::CatalogEntry* ending : endings_of(caller, catalog)) {
    if (ending != nullptr) caller.since = std::max(caller.since, to_time(ending->written_ns() + 1));
  }
}

bool has_ended(const Caller& caller, const Catalog& catalog) {
  if (!caller.token.empty() && catalog.find(caller.token_key) == nullptr) return true;
  if (caller.session.empty()) return false;
  const auto ends = [&](const wire::CatalogEntry* ending) { return began_before(caller, ending); };
  return catalog.find(ended_key(caller.name, caller.session)) != nullptr ||
         std::ranges::any_of(endings_of(caller, catalog), ends);
}

bool was_revoked(const Caller& caller, const Catalog& catalog) {
  if (began_before(caller, catalog.find(ended_key(caller.name, kAllSessions)))) return true;
  if (caller.token.empty() || catalog.find(caller.token_key) != nullptr ||
      catalog.find(held_key(caller)) != nullptr || caller.revision > catalog.revision()) {
    return false;
  }
  // The token of a session that began after the backup may simply have been lost.
  const wire::CatalogEntry* restore = catalog.find(Catalog::kRestoredKey);
  return !began_before(caller, restore) || caller.revision < restore->revision();
}

}  // namespace comove::users
