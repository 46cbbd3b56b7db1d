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

// A replay of format 7 decides again which changes found room. So the first four rooms keep their
// kinds.
constexpr std::array kTable{
    row(kView, "view/", kHold, Room::kViews),
    row(kHeldView, "held/view/", kKeep, Room::kViews),
    row(kFormerView, "former/", kKeep, Room::kViewUpkeep),
    row(kViewFence, "view-fence/", kKeep, Room::kViewUpkeep),
    row(kViewRate, "rate/", kKeep, Room::kViewUpkeep),
    row(kPlace, "place/", kKeep, Room::kViewUpkeep),
    row(kJudge, "judge/", kKeep, Room::kCluster),
    row(kBook, "book/", kHold, Room::kBooks),
    row(kHeldBook, "held/book/", kKeep, Room::kBooks),
    row(kReplacedBook, "replaced/", kKeep, Room::kBooks),
    // They are part of their books, and grant nothing.
    row(kTrades, "trades/", kKeep, Room::kTrades),
    row(kTradeStream, "stream/", kKeep, Room::kStreams),
    // A lease whose holder is gone is soon taken over.
    row(kRuleShard, "shard/", kKeep, Room::kShards),
    row(kChecker, "checker/", kKeep, Room::kCluster),
    // A rule reads with its owner's credential, which a restore holds or ends.
    row(kRule, "rule/", kKeep, Room::kRules),
    row(kRuleState, "fired/", kKeep, Room::kRuleStates),
    row(kSignIn, "sign-in/", kKeep, Room::kSignIns),
    row(kInbox, "inbox/", kKeep, Room::kInboxes),
    row(kOutage, "outage/", kKeep, Room::kOutages),
    row(kAlerts, "alerts/", kKeep, Room::kAlerts),
    row(kAlerting, "alerting", kKeep, Room::kAlerts),
    row(kDestination, "destination/", kHold, Room::kOperators),
    row(kHeldDestination, "held/destination/", kKeep, Room::kOperators),
    row(kFence, "fence/", kKeep, Room::kFences),
    row(kToken, "token/", kHold, Room::kOperators),
    row(kHeldTokens, "held/token/", kKeep, Room::kOperators),
    row(kEnded, "ended/", kKeep, Room::kSignOuts),
    row(kPass, "pass/", kKeep, Room::kCluster),
    row(kAudit, "audit/", kKeep, Room::kAudit),
    // Added machines, drained ones and substitutes were the old cluster's.
    row(kMachines, "machines/", kDrop, Room::kCluster),
    row(kStandIn, "stand-in/", kKeep, Room::kCluster),
    // It names the log that owns the archive.
    row(kArchive, "archive/", kKeep, Room::kCluster),
    row(kFormat, "format/", kKeep, Room::kCluster),
    row(kGroupIds, "group-ids", kKeep, Room::kCluster),
    // There are two tables at most, and they grant nothing.
    row(kFactors, "factors/", kKeep, Room::kFactors),
    row(kRestored, "restored", kKeep, Room::kCluster),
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
    if (!key.starts_with(rules.prefix.front())) return false;
    return rules.prefix.ends_with('/') ? key.starts_with(rules.prefix) : key == rules.prefix;
  });
  return found != kTable.end() ? found : nullptr;
}

std::string prefix_of(KeyKind kind) {
  return std::string{kTable.at(static_cast<std::size_t>(kind)).prefix};
}

}  // namespace comove
