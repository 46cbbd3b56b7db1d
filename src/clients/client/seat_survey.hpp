#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/cluster.hpp"
#include "system/system_env.hpp"

namespace comove {

/// What the gateways said when each was sent one SeatRequest.
struct SeatSurvey {
  /// By address: the answers, and why there was none.
  std::map<Address, wire::SeatReport> reports;
  std::map<Address, std::string> failures;
  /// The first refusal, such as that of a wrong token or an impossible request. Otherwise empty.
  std::string refusal;

  /// The report of a gateway that leads, or null.
  const wire::SeatReport* leader() const;

  /// The newest roster heard of. Until the log is founded, each gateway knows only its own cluster
  /// file, and this is any one's. Throws Error if nobody has answered.
  wire::Roster roster() const;

  bool is_ready(const Address& address) const;

  /// Whether all three that are left have excused it. Each does so by itself, in its own time.
  bool is_excused(const std::string& name) const;

  /// Whether that gateway has said that its disk has `roster`, or a newer one.
  bool has_stored(const Address& address, const wire::Roster& roster) const;
};

/// Asks the gateways at `addresses`, and any others that their answers name. It blocks until each
/// has answered or had a second to do so. Needs the node token, if the cluster has one.
SeatSurvey survey_seats(SystemEnv& env, const Cluster& cluster, const std::set<Address>& addresses,
                        const wire::SeatRequest& request = {});

/// The same for just one gateway.
SeatSurvey ask_seat(SystemEnv& env, const Cluster& cluster, const Address& address,
                    const wire::SeatRequest& request);

}  // namespace comove
