#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/seat_survey.hpp"

namespace comove::cli {

/// The steps that `comove gateways` is made of. Each blocks, prints what it is waiting for, and can
/// be repeated, so a command that was interrupted is simply given again. They throw Error.
class GatewayChange {
 public:
  /// `site` is empty for the main log. With a `limit`, all the waiting together may take that long.
  GatewayChange(std::filesystem::path file, std::string_view site,
                std::optional<std::chrono::duration<double>> limit);

  const Cluster& cluster() const { return cluster_; }

  /// An answer from another gateway than the one that is meant at its address counts as a failure.
  SeatSurvey survey(const wire::SeatRequest& request = {});

  /// From now on, `newcomer` is meant at its address. Throws Error if a seated gateway runs there.
  void expect(const NodeSpec& newcomer);

  /// The same, but gives an election time to end.
  SeatSurvey survey_with_leader();

  /// Whether the holder of the seat answers, and says that `comove up` runs it.
  bool is_under_up(const wire::Seat& seat);

  /// The file's gateways, followed by any that only `roster` has.
  std::vector<NodeSpec> list_gateways(const wire::Roster& roster) const;

  /// A gateway whose ports are like the first one's.
  NodeSpec make_gateway(std::size_t rank, const Address& address) const;

  /// Writes the attempt into the audit trail, now or as soon as a gateway leads. A change may go on
  /// by itself if the command is interrupted.
  void audit(std::string what);

  void rewrite_file(const std::vector<NodeSpec>& gateways) const;

  /// Says that the cluster file has been rewritten, and waits until `newcomers` run.
  void announce(const std::vector<NodeSpec>& newcomers);

  /// Has the file's gateways found a log, which starts from the entries of at most one sound
  /// folder, and waits until one leads. It leaves alone a log that can run as it is.
  void found();

  /// Has the gateways tell every caller who they are, which they do once the roster has changed.
  void publish(const wire::Roster& roster, std::size_t rank);

  /// Has the leader pass the seat to `gateway`, which need not run yet.
  void reserve_seat(std::size_t rank, const NodeSpec& gateway);

  /// Has the leader give `gateway` its seat, and waits until it votes.
  void seat(std::size_t rank, const NodeSpec& gateway);

  /// Tells every gateway that `gateway` stands in for one of `roster` that is gone. Waits until
  /// it is ready and a majority has stored that. If the log needs a gateway that has never
  /// answered, it waits until all the others have stored it.
  void stand_in(const wire::Roster& roster, std::size_t rank, const NodeSpec& gateway);

 private:
  /// The reports of the file's gateways by rank, once all have checked their files. If there is a
  /// log that can run as it is, it sets `viable` and gives the reports that it has.
  std::vector<wire::SeatReport> gather_founders(std::optional<wire::Roster>& viable);

  /// Waits until each has stored `roster`, which gives way to a rival's new log.
  void tell_founders(wire::Roster& roster, std::vector<wire::SeatReport> reports);

  /// Says that the log is founded. Throws Error if a gateway has a folder restored from it.
  void leave_alone(const wire::Roster& roster, const std::vector<wire::SeatReport>& reports);

  bool holds_access(const wire::Lineage& lineage) const;
  /// Returns why it could not, if so.
  std::string tell_of_held_access();

  /// Repeats `request` until `obstacle` has nothing to say of the answers.
  void await(const wire::SeatRequest& request,
             const std::function<std::string(const SeatSurvey&)>& obstacle);
  void repeat(const std::function<std::string()>& obstacle);

  std::filesystem::path file_;
  Cluster cluster_;
  SystemEnv env_;
  std::optional<Instant> deadline_;
  std::string unaudited_;
  std::set<Address> addresses_;
  std::map<Address, std::string> newcomers_;
  /// Those of them that have answered at some time.
  std::set<Address> answered_;
};

}  // namespace comove::cli
