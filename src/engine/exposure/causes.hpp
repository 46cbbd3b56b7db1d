// What a rule remembers of its breaches, so that a lasting one is one alert.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "comove/risk.pb.h"

namespace comove::risk {

/// A cause must be gone for this many steps before it fires again, as groups' edges flicker.
inline constexpr std::int64_t kRearmSteps = 30;

/// Something that is over a rule's limit at one version.
struct Breach {
  std::uint64_t group = 0;
  /// The low halves of its members' symbol keys, sorted.
  std::span<const std::uint32_t> members;
  /// What a cause is to remember of them. With none, any later breach carries that cause on.
  std::span<const std::uint32_t> names;
};

/// An alert whose causes are all gone.
struct Ending {
  std::int64_t since = 0;
  std::uint64_t group = 0;
  /// The first version at which none held.
  std::int64_t ended = 0;
};

/// Forgets the causes that have been gone for long enough, and gives the alerts that end with them.
std::vector<Ending> rearm(wire::RuleState& state, std::int64_t version, std::int64_t step_s);

struct News {
  /// The places of the breaches that are no remembered group, and lack half of each one's names.
  std::vector<std::size_t> places;
  /// Further ones have found no room. They are news once they do.
  bool is_cut = false;
};

/// Notes what is over the limit at that version, the most important first. To stay within
/// `most_bytes`, the state keeps fewer names for each cause, and then takes no more causes.
News note_breaches(wire::RuleState& state, std::span<const Breach> breaches, std::int64_t version,
                   std::size_t most_bytes);

/// Cuts a state that was written with more room to about `most_bytes`, if it is far over that. Each
/// alert keeps a cause, and so its end. Returns whether it has changed.
bool shrink(wire::RuleState& state, std::size_t most_bytes);

}  // namespace comove::risk
