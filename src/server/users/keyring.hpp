#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/cluster.hpp"
#include "users/rights.hpp"

namespace comove {
class Catalog;
}

namespace comove::users {

inline constexpr std::chrono::hours kMaxSessionLength{7 * 24};

/// The Caller::name of those who show a token file, and of everyone in an open cluster.
inline constexpr std::string_view kNodeFile = "node";
inline constexpr std::string_view kFeedFile = "file:feed";
inline constexpr std::string_view kViewFile = "file:view";
inline constexpr std::string_view kAnyone = "anyone";

enum class Verdict : std::uint8_t {
  /// Wrong, or expired.
  kUnknown,
  /// It may be a named token or a ticket, which cannot be checked without the catalog.
  kUndecided,
  /// Signed out, or revoked.
  kEnded,
  kValid,
};

struct Finding {
  Verdict verdict = Verdict::kUnknown;
  /// A stranger, unless the verdict is kValid.
  Caller caller;
  /// A newer catalog might make it valid.
  bool may_be_new = false;
  /// It is a named token that a restore holds.
  bool is_held = false;
  /// It is a session that has ended because its token or its user was revoked.
  bool is_revoked = false;
};

/// Tells whom a secret stands for. A secret is a token file's, a named token or a ticket.
///
/// A ticket is its bearer's name, teams and rights, signed by a key that only nodes have. So every
/// node can check it and none stores it, and the catalog lists only those that have been ended.
class Keyring {
 public:
  explicit Keyring(const Cluster& cluster);

  /// `catalog` is null if this node has no copy.
  Finding identify(std::string_view secret, const Catalog* catalog, UnixNanos now) const;

  /// `caller` has a session.
  std::string ticket(const Caller& caller) const;

  /// A ticket with no rights, which a node can check without the catalog. So it cannot be revoked,
  /// and lasts only ten minutes.
  std::string status_pass(const Caller& caller, UnixNanos now) const;

  /// In hexadecimal.
  std::string sign(std::string_view text) const;

  /// `bytes` as one word, which anyone can read and only nodes can have made for this purpose.
  std::string seal(std::string_view purpose, std::string_view bytes) const;
  std::optional<std::string> unseal(std::string_view purpose, std::string_view sealed) const;

 private:
  std::optional<Caller> holder_of_file(std::string_view secret) const;

  const Credentials& credentials_;
  std::string key_;
};

/// Whether the credential of a caller that has been identified still holds.
Verdict verdict_on(const Caller& caller, const Catalog* catalog, UnixNanos now);

/// Takes as long wherever they differ.
bool is_same_secret(std::string_view a, std::string_view b);

/// The 32 bytes of the digest.
std::string sha256(std::string_view text);

}  // namespace comove::users
