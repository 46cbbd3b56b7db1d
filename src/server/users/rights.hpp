#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove::users {

/// What a credential carries. Views and books are granted one by one, by their owners.
enum class Right : std::uint8_t {
  kRead,
  kCreate,
  kReadAllBooks,
  kExport,
  kFeed,
  kOperate,
  kManageAllViews
};
using Rights = std::set<Right>;

std::string_view to_string(Right right);
/// Throws Error, listing the rights, for any other word.
Right parse_right(std::string_view name);

/// Who is asking. As constructed it is a stranger, who may do nothing.
struct Caller {
  /// "user:ann", "token:risk", "file:view", "file:feed", "node", or in an open cluster "anyone".
  /// It is the owner of what the caller makes.
  std::string name;
  std::vector<std::string> teams;
  Rights rights;
  /// If there are any, it may feed only these lines.
  std::vector<std::string> lines;
  /// A node, or anyone in an open cluster.
  bool is_unlimited = false;
  /// This node cannot tell whether the credential has been revoked, so nothing private is served.
  bool is_in_doubt = false;
  /// Its credential has ended, so it is not among `everyone`. Only a rule reads as such a caller.
  bool is_former = false;

  /// The credential: a named token's name and key in the catalog, a session's id, or both.
  std::string token;
  std::string token_key;
  std::string session;
  /// When it began, by the log's clock and by the catalog.
  UnixNanos since{};
  std::uint64_t revision = 0;
  UnixNanos until = UnixNanos::max();

  bool is_revocable() const { return !token.empty() || !session.empty(); }
};

enum class Action : std::uint8_t {
  kAskStatus,
  /// A view's results, or a book. With no Thing, the whole market's.
  kRead,
  kCreate,
  /// Change, share or delete.
  kManage,
  /// Read stored quotes.
  kExport,
  kFeed,
  kOperate,
  /// What only the cluster's own processes do.
  kActAsNode,
};

/// What an action is done to.
struct Thing {
  enum class Kind : std::uint8_t { kCluster, kView, kBook, kLine };

  Kind kind = Kind::kCluster;
  /// Of a view or a book, the Caller::name of its maker. Of a line, its own name.
  std::string owner;
  /// Each is "user:NAME", "token:NAME", "team:NAME" or "everyone", and lets those read. With
  /// "manage:" before it, they may also manage.
  std::vector<std::string> shares;
};

/// The one decision, for publishers and gateways alike. A thing that the caller may not read is to
/// be treated as if it did not exist.
bool may(const Caller& caller, Action action, const Thing& thing = {});

/// Whether may() says no only because this node is in doubt. That is no refusal.
bool cannot_tell(const Caller& caller, Action action, const Thing& thing = {});

/// Tells a caller that may not do this what it would need.
std::string_view refusal_of(Action action);

/// Whether "user:NAME", "token:NAME", "team:NAME" or "everyone" includes the caller.
bool is_among(const Caller& caller, std::string_view whom);

/// Throws Error unless this is written as Thing::shares says.
void require_share(std::string_view share);

}  // namespace comove::users
