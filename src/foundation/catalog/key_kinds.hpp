// Every kind of key that the catalog takes, with the rules that hold for it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace comove {

enum class KeyKind : std::uint8_t {
  kView,
  kHeldView,
  kFormerView,
  kViewFence,
  kViewRate,
  kPlace,
  kJudge,
  kBook,
  kHeldBook,
  kReplacedBook,
  kTrades,
  kTradeStream,
  kRuleShard,
  kChecker,
  kRule,
  kRuleState,
  kSignIn,
  kInbox,
  kOutage,
  kAlerts,
  kAlerting,
  kDestination,
  kHeldDestination,
  kFence,
  kToken,
  kHeldTokens,
  kEnded,
  kPass,
  kAudit,
  kMachines,
  kStandIn,
  kArchive,
  kFormat,
  kGroupIds,
  kFactors,
  kRestored,
};
inline constexpr std::size_t kKeyKinds = static_cast<std::size_t>(KeyKind::kRestored) + 1;

/// What a restored log does with an entry before it shows the catalog to anyone. It cannot know
/// what was ended after its backup, or whether it is a drill beside the original.
enum class OnRestore : std::uint8_t {
  kKeep,
  /// What it grants moves under kHeldPrefix, until an operator reinstates that.
  kHold,
  kDrop,
};

/// Each room fills by itself, so that one kind of thing cannot shut out another.
enum class Room : std::uint8_t {
  kViews,
  kBooks,
  kRules,
  kOperators,
  kViewUpkeep,
  kTrades,
  kStreams,
  kFences,
  kRuleStates,
  kShards,
  kAlerts,
  kOutages,
  kInboxes,
  kSignIns,
  kSignOuts,
  kAudit,
  kFactors,
  kCluster,
};
inline constexpr std::size_t kRooms = static_cast<std::size_t>(Room::kCluster) + 1;

/// The leader logs no change that takes a room past this. It alone goes by these, so they can
/// change with any release.
constexpr std::size_t budget_of(Room room) {
  switch (room) {
    case Room::kBooks:
    case Room::kRuleStates:
      return 128 << 20;
    case Room::kRules:
      return 48 << 20;
    case Room::kViews:
    case Room::kOperators:
    case Room::kTrades:
    case Room::kOutages:
    case Room::kInboxes:
    case Room::kAudit:
      return 32 << 20;
    case Room::kViewUpkeep:
    case Room::kStreams:
    case Room::kFences:
    case Room::kShards:
    case Room::kAlerts:
    case Room::kSignIns:
    case Room::kSignOuts:
      return 16 << 20;
    case Room::kFactors:
    case Room::kCluster:
      break;
  }
  return 8 << 20;
}

constexpr std::size_t budget_of_all() {
  std::size_t bytes = 0;
  for (std::size_t room = 0; room < kRooms; ++room) bytes += budget_of(static_cast<Room>(room));
  return bytes;
}

struct KeyRules {
  KeyKind kind;
  /// With a slash at its end, a name follows. Otherwise it is the whole key.
  std::string_view prefix;
  OnRestore on_restore;
  Room room;
};

/// Before a key, it names the entry with what a restore holds of that.
inline const std::string kHeldPrefix = "held/";

std::span<const KeyRules> key_rules();
/// Null if the key is of no kind.
const KeyRules* rules_of(std::string_view key);
std::string prefix_of(KeyKind kind);

}  // namespace comove
