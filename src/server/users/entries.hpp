// Named tokens and ended sessions, as the catalog holds them.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "users/rights.hpp"

namespace comove::users {

inline const std::string kTokenPrefix = prefix_of(KeyKind::kToken);
inline const std::string kEndedPrefix = prefix_of(KeyKind::kEnded);
/// Every named token starts so.
inline constexpr std::string_view kTokenMark = "comove_";
/// The bound on the name of a user or a team. The id of a view has room for its owner's.
inline constexpr std::size_t kMaxNameBytes = 90;
/// One more sign-out in a week ends all of that name's sessions, so nobody can fill the catalog.
inline constexpr std::size_t kMaxSignOuts = 4096;

/// It holds a hash, so neither the log nor a backup has the token.
std::string token_key(std::string_view secret);
/// Where the token is while a restore holds it.
inline std::string held_key(const Caller& holder) { return kHeldPrefix + holder.token_key; }

/// A Grant's bytes, and back.
std::string grant_of(const Caller& caller);
/// The same, packed so that a cookie has room for many teams.
std::string packed_grant_of(const Caller& caller);
std::optional<Caller> caller_in(const std::string& grant);

/// Throws Error, naming `what`, unless this can be the name of a team or a line.
void require_name(std::string_view what, std::string_view name);
/// "user:NAME". Throws Error, naming `what`, unless a user can have that name.
std::string user_named(std::string_view what, std::string_view name);

/// Those that have not expired, by name.
std::vector<Caller> named_tokens(const Catalog& catalog, UnixNanos now,
                                 std::string_view prefix = kTokenPrefix);

/// Adds a token for `holder` to the change, and returns its secret. Throws Error if its name is
/// taken.
std::string add_token(wire::CatalogChange& change, Caller holder, const Catalog& catalog);
/// It ends the token whether or not that is held by the time that the change is made.
void revoke_token(wire::CatalogChange& change, const Caller& holder);

/// An ending must outlast its sessions, so in these two `now` is not before the cluster's time.
void end_session(wire::CatalogChange& change, const Caller& caller, const Catalog& catalog,
                 UnixNanos now);
/// Ends each session that `name` has begun so far. An empty name means everyone's.
void end_sessions(wire::CatalogChange& change, std::string_view name, UnixNanos now);

/// Puts the caller's session after every ending that the catalog has, and before any other.
void date_session(Caller& caller, const Catalog& catalog);
bool has_ended(const Caller& caller, const Catalog& catalog);
/// Whether a session's token or user has surely been revoked. A restore ends sessions too, and may
/// lose a token, as does a sign-out of everyone.
bool was_revoked(const Caller& caller, const Catalog& catalog);

}  // namespace comove::users
