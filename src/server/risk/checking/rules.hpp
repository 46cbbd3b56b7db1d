#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "risk/books/book.hpp"

namespace comove::risk {

inline const std::string kRulePrefix = prefix_of(KeyKind::kRule);
inline const std::string kRuleStatePrefix = prefix_of(KeyKind::kRuleState);
/// With an owner's name: the Grant of their newest sign-on.
inline const std::string kSignInPrefix = prefix_of(KeyKind::kSignIn);

/// How many times the rule in that entry counts towards the limits.
std::size_t weight_of(const wire::CatalogEntry& rule);

struct Rule {
  Rule(const wire::CatalogEntry& entry, const Aliases& aliases, bool is_secured = false);

  wire::Rule terms;
  std::uint64_t revision;
  std::size_t weight;
  /// It applies to later versions.
  Version after;
  /// As it was then, and as it is without a credential's teams and rights.
  users::Caller maker;
  users::Caller bare_maker;
  /// The keys of its symbols.
  std::vector<std::uint64_t> watched;
  /// It was made before the cluster was secured, and so has no rights.
  bool has_no_owner = false;
  /// Of a part: its shard has no room for it. It stands for all such of its rule there.
  bool is_surplus = false;
};

/// The caller's credential for their rules, which a sign-out does not end. It lasts as long as
/// their token, or else as their session would.
std::string grant_for_rules(users::Caller who);

/// By owner, the destinations for which too many of their alerts wait.
using Backlogs = std::map<std::string, std::set<std::string>>;

/// The catalog's rules, and their owners' rights.
class Rules {
 public:
  /// By id.
  using OfView = std::map<std::string, Rule>;
  struct OfOwner {
    std::set<std::string> ids;
    std::size_t weight = 0;
  };

  explicit Rules(bool is_secured = false) : is_secured_(is_secured) {}

  /// These take the catalog's present entry under a key with their prefix, or null for none.
  void take(std::string_view key, const wire::CatalogEntry* entry, const Aliases& aliases);
  void take_sign_in(std::string_view key, const wire::CatalogEntry* entry);

  /// By the id of their view. None is empty.
  const std::map<std::string, OfView>& by_view() const { return by_view_; }
  const std::map<std::string, OfOwner>& by_owner() const { return owners_; }
  std::size_t weight() const { return weight_; }
  /// Null if there is none.
  const Rule* find(const std::string& id) const;

  /// The rule's owner as of now: with the token that made it, or else with their newest sign-on.
  /// Null if that has ended, or a restore holds it.
  const users::Caller* credential_of(const Rule& rule, const Catalog& catalog, UnixNanos now) const;
  /// The same, whether or not it has ended.
  const users::Caller& last_credential_of(const Rule& rule) const;
  /// Who the rule reads as: that credential, or else its bare maker.
  const users::Caller& reader_of(const Rule& rule, const Catalog& catalog, UnixNanos now) const {
    const users::Caller* credential = credential_of(rule, catalog, now);
    return credential != nullptr ? *credential : rule.bare_maker;
  }
  bool is_secured() const { return is_secured_; }
  /// The ids of those that cover each book.
  const std::set<std::string>& covering() const { return covering_; }

  /// Whether the rules need to hear of a sign-on by that name.
  bool follows(const std::string& owner) const;

 private:
  bool is_secured_;
  std::set<std::string> covering_;
  std::map<std::string, OfView> by_view_;
  std::map<std::string, std::string> view_of_;
  std::map<std::string, OfOwner> owners_;
  std::size_t weight_ = 0;
  std::map<std::string, users::Caller, std::less<>> sign_ins_;
};

/// What the catalog says that the rule remembers.
wire::RuleState state_of(const Catalog& catalog, const std::string& id, std::uint64_t revision);

/// Whether what the alert tells of still holds, as far as the catalog says. An event does not last.
bool lasts(const wire::Alert& alert, const Catalog& catalog);

/// The message in an entry, or an empty one for no entry.
template <typename Value>
Value value_in(const wire::CatalogEntry* entry) {
  Value value;
  if (entry != nullptr) value.ParseFromString(entry->value());
  return value;
}

/// Adds a write to the change. With no value, it removes the entry.
wire::CatalogEntry& add_write(wire::CatalogChange& change, const std::string& key,
                              const google::protobuf::MessageLite* value);

}  // namespace comove::risk
