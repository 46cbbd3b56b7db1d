#include "catalog/key_kinds.hpp"

#include <algorithm>
#include <array>

namespace comove {
namespace {

/// A row that leaves out a rule does not compile.
constexpr KeyRules row(KeyKind kind, std::string_view prefix, OnRestore on_restore, Room room) {
  return {kind, prefix, on_restore, room};
}

using enum KeyKind;
using enum OnRestore;
using enum Room;

// A replay of the log decides again which changes found room. So a kind's room changes only with
// the format.
constexpr std::array kTable{
    row(kView, "view/", kHold, kViews),
    row(kHeldView, "held/view/", kKeep, kViews),
    row(kFormerView, "former/", kKeep, kCluster),
    row(kViewFence, "view-fence/", kKeep, kCluster),
    row(kViewRate, "rate/", kKeep, kCluster),
    row(kPlace, "place/", kKeep, kCluster),
    row(kJudge, "judge/", kKeep, kCluster),
    row(kBook, "book/", kHold, kBooks),
    row(kHeldBook, "held/book/", kKeep, kBooks),
    row(kReplacedBook, "replaced/", kKeep, kCluster),
    // They are part of their books, and grant nothing.
    row(kTrades, "trades/", kKeep, kCluster),
    row(kTradeStream, "stream/", kKeep, kCluster),
    // A lease whose holder is gone is soon taken over.
    row(kRuleShard, "shard/", kKeep, kCluster),
    row(kChecker, "checker/", kKeep, kCluster),
    // A rule reads with its owner's credential, which a restore holds or ends.
    row(kRule, "rule/", kKeep, kRules),
    row(kRuleState, "fired/", kKeep, kCluster),
    row(kSignIn, "sign-in/", kKeep, kCluster),
    row(kInbox, "inbox/", kKeep, kCluster),
    row(kOutage, "outage/", kKeep, kCluster),
    row(kAlerts, "alerts/", kKeep, kCluster),
    row(kAlerting, "alerting", kKeep, kCluster),
    row(kDestination, "destination/", kHold, kOperators),
    row(kHeldDestination, "held/destination/", kKeep, kOperators),
    row(kFence, "fence/", kKeep, kCluster),
    row(kToken, "token/", kHold, kOperators),
    row(kHeldTokens, "held/token/", kKeep, kOperators),
    row(kEnded, "ended/", kKeep, kCluster),
    row(kPass, "pass/", kKeep, kCluster),
    row(kAudit, "audit/", kKeep, kCluster),
    // Added machines, drained ones and substitutes were the old cluster's.
    row(kMachines, "machines/", kDrop, kCluster),
    row(kStandIn, "stand-in/", kKeep, kCluster),
    // It names the log that owns the archive.
    row(kArchive, "archive/", kKeep, kCluster),
    row(kFormat, "format/", kKeep, kCluster),
    row(kGroupIds, "group-ids", kKeep, kCluster),
    // There are two tables at most, and they grant nothing.
    row(kFactors, "factors/", kKeep, kCluster),
    row(kRestored, "restored", kKeep, kCluster),
};

constexpr bool has_each_kind_in_order() {
  for (std::size_t at = 0; at < kTable.size(); ++at) {
    if (static_cast<std::size_t>(kTable.at(at).kind) != at) return false;
  }
  return kTable.back().kind == kRestored;
}
static_assert(has_each_kind_in_order());

}  // namespace

std::span<const KeyRules> key_rules() { return kTable; }

const KeyRules* rules_of(std::string_view key) {
  const auto* found = std::ranges::find_if(kTable, [&](const KeyRules& rules) {
    return rules.prefix.ends_with('/') ? key.starts_with(rules.prefix) : key == rules.prefix;
  });
  return found != kTable.end() ? found : nullptr;
}

std::string prefix_of(KeyKind kind) {
  return std::string{kTable.at(static_cast<std::size_t>(kind)).prefix};
}

}  // namespace comove
