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
  /// What the cluster needs in order to work. Its writers bound it, and it is never full.
  kCluster,
};
/// Those that can be full.
inline constexpr std::size_t kRooms = static_cast<std::size_t>(Room::kCluster);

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
