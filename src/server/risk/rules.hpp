#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "risk/book.hpp"

namespace comove::risk {

inline const std::string kRulePrefix = "rule/";
inline const std::string kRuleStatePrefix = "fired/";

struct Rule {
  Rule(const wire::CatalogEntry& entry, const Aliases& aliases);

  /// Whether its maker's token has ended, or an operator has ended its session. A sign-out is none.
  bool is_revoked(const Catalog& catalog, UnixNanos now) const;

  wire::Rule terms;
  std::uint64_t revision;
  /// It applies to later versions.
  Version after;
  /// As it was then, and as it is without its credential's teams and rights.
  users::Caller maker;
  users::Caller bare_maker;
  /// The keys of its symbols.
  std::vector<std::uint64_t> watched;
};

/// For a rule that the caller makes, which outlasts a session.
std::string lasting_grant(users::Caller who);

/// The catalog's rules.
class Rules {
 public:
  /// By id.
  using OfView = std::map<std::string, Rule>;

  /// Takes the catalog's present entry under a key that starts with kRulePrefix, or null for none.
  void take(std::string_view key, const wire::CatalogEntry* entry, const Aliases& aliases);

  /// By the id of their view. None is empty.
  const std::map<std::string, OfView>& by_view() const { return by_view_; }

 private:
  std::map<std::string, OfView> by_view_;
  std::map<std::string, std::string> view_of_;
};

/// Whose the list view of that id is, if there is one.
std::optional<users::Thing> list_view_in(const Catalog& catalog, std::string_view id);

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

/// Makes the change conditional on that key being as it is in `catalog`.
void require_unchanged(wire::CatalogChange& change, const Catalog& catalog, const std::string& key);

}  // namespace comove::risk
