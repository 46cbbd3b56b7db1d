#include "cli/gateway_change.hpp"

#include <algorithm>
#include <cstdio>
#include <ranges>
#include <thread>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "cli/catalog_session.hpp"
#include "cli/reinstate.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/gateway_tables.hpp"
#include "monitoring/survey.hpp"
#include "wire/log_identity.hpp"
#include "wire/roster.hpp"

namespace comove::cli {
namespace {

constexpr Duration kPause = 25ms;
constexpr Duration kElectionPatience = 3s;
/// A wait that ends sooner than this is not worth a line.
constexpr Duration kQuietWait = 1s;

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

wire::SeatRequest make_request(std::size_t rank, const NodeSpec& gateway) {
  wire::SeatRequest request;
  request.set_rank(rank);
  *request.mutable_seat() = make_seat(gateway.name, gateway.address);
  return request;
}

/// Empty if it has answered.
std::string describe_silence(const SeatSurvey& found, const NodeSpec& gateway) {
  const auto failure = found.failures.find(gateway.address);
  if (failure == found.failures.end()) return {};
  return fmt::format("{} does not answer at {} ({})", gateway.name, to_string(gateway.address),
                     failure->second);
}

/// The seat of `rank`, if `gateway` holds it.
const wire::Seat* held_by(const wire::Roster& roster, std::size_t rank, const NodeSpec& gateway) {
  if (std::cmp_greater_equal(rank, roster.seats_size())) return nullptr;
  const wire::Seat& seat = roster.seats(static_cast<int>(rank));
  return address_of(seat) == gateway.address ? &seat : nullptr;
}

/// What stands between `gateway` and its seat, with or without a vote. Throws Error on a refusal.
std::string obstacle_to_seat(const SeatSurvey& found, std::size_t rank, const NodeSpec& gateway) {
  if (!found.refusal.empty()) throw Error("{}", found.refusal);
  const wire::SeatReport* leader = found.leader();
  if (leader == nullptr) return "no gateway leads; `comove status` says why";
  if (held_by(leader->roster(), rank, gateway) != nullptr) return {};
  return leader->obstacle().empty() ? gateway.name + " has yet to be given its seat"
                                    : leader->obstacle();
}

/// Whether the folder that goes furthest in that log has only a checkpoint there.
bool is_end_lost(const SeatSurvey& found, wire::LogIdentity log) {
  auto keepers = std::views::values(found.reports) | std::views::filter([log](const auto& report) {
                   return report.roster().lineage().identity() == log;
                 });
  // Of two that go equally far, one may have its end.
  const auto reach = [](const wire::SeatReport& report) {
    return std::tuple(report.last_term(), report.last_index(), !report.lacks_end());
  };
  return (*std::ranges::max_element(keepers, {}, reach)).lacks_end();
}

/// Whether the log was restored, and no gateway that answers has gone on from its entries yet.
bool awaits_start(const SeatSurvey& found, const wire::Lineage& log) {
  return log.has_restore() && std::ranges::none_of(found.reports, [&](const auto& answer) {
           const wire::SeatReport& report = answer.second;
           return report.roster().lineage().identity() == log.identity() && !report.is_blank() &&
                  !report.awaits_leader();
         });
}

/// The report of a gateway whose log leads, or has its end and most of its members. Otherwise null.
const wire::SeatReport* find_viable(const SeatSurvey& found) {
  std::map<wire::LogIdentity, int> members;
  for (const auto& [address, report] : found.reports) {
    const wire::Lineage& lineage = report.roster().lineage();
    if (!report.is_member() || report.lacks_end() || awaits_start(found, lineage)) continue;
    const wire::LogIdentity log = lineage.identity();
    const bool has_most = ++members[log] > report.roster().seats_size() / 2;
    if (report.leads() || (has_most && !is_end_lost(found, log))) return &report;
  }
  return nullptr;
}

bool can_elect(const SeatSurvey& found) {
  if (found.reports.empty()) return false;
  const wire::Roster roster = found.roster();
  const auto takes_part = [&](const wire::Seat& seat) {
    const auto answer = found.reports.find(address_of(seat));
    return seat.votes() && answer != found.reports.end() && answer->second.is_member() &&
           answer->second.has_rejoined();
  };
  return std::ranges::count_if(roster.seats(), takes_part) > roster.seats_size() / 2;
}

std::string name_log(const Cluster& cluster) {
  return cluster.site.empty() ? "The main log" : "The log of site " + cluster.site;
}

void tell_of_losses(const wire::Lineage& lineage, bool is_new) {
  if (!lineage.has_restore() || lineage.damaged_through() == 0) return;
  say(fmt::format(
      "{} `comove export quotes` shows what is left. A producer that had stored a cursor is "
      "refused until `comove retire LINE --cursor TEXT` says where it goes on.",
      is_new && lineage.restore().has_lost_entries()
          ? "Some of its entries are lost, so it has forgotten how far each line was fed."
          : "An earlier restore found entries lost, and voided the cursors of that time."));
}

}  // namespace

GatewayChange::GatewayChange(std::filesystem::path file, std::string_view site,
                             std::optional<std::chrono::duration<double>> limit)
    : file_(std::move(file)),
      cluster_(load_cluster(file_).at_site(site)),
      env_(cluster_.credentials) {
  if (limit) deadline_ = env_.now() + std::chrono::round<Duration>(*limit);
  for (const Address& address : cluster_.addresses(RoleKind::kGateway)) addresses_.insert(address);
}

SeatSurvey GatewayChange::survey(const wire::SeatRequest& request) {
  SeatSurvey found = survey_seats(env_, cluster_, addresses_, request);
  std::map<Address, std::string> meant = newcomers_;
  for (const auto& [address, report] : found.reports) {
    for (const wire::Seat& seat : report.roster().seats()) meant.try_emplace(address_of(seat));
  }
  for (const auto& [address, name] : meant) {
    const auto answer = found.reports.find(address);
    if (answer == found.reports.end() || !answer->second.has_sender()) continue;
    const wire::Seat& self = answer->second.sender();
    if (address_of(self) == address && (name.empty() || self.name() == name)) continue;
    found.failures[address] =
        fmt::format("{} runs there, as {}", self.name(), to_string(address_of(self)));
    found.reports.erase(answer);
  }
  for (const auto& [address, report] : found.reports) {
    addresses_.insert(address);
    answered_.insert(address);
  }
  if (!unaudited_.empty() && found.leader() != nullptr) {
    audit_change(env_, load_cluster(file_).at_site(cluster_.site), std::exchange(unaudited_, {}));
  }
  return found;
}

void GatewayChange::audit(std::string what) {
  unaudited_ = std::move(what);
  survey();
}

void GatewayChange::expect(const NodeSpec& newcomer) {
  const wire::Roster roster = survey().roster();
  const SeatSurvey there = survey_seats(env_, cluster_, {newcomer.address});
  if (const auto answer = there.reports.find(newcomer.address); answer != there.reports.end()) {
    for (const wire::Seat& seat : roster.seats()) {
      // The cluster file refuses one address that is written twice.
      if (seat.name() == newcomer.name || address_of(seat) == newcomer.address ||
          !wire::is_same_holder(seat, answer->second.sender()))
        continue;
      throw Error("{} is already at {}", seat.name(), to_string(newcomer.address));
    }
  }
  newcomers_[newcomer.address] = newcomer.name;
}

SeatSurvey GatewayChange::survey_with_leader() {
  Instant end = env_.now() + kElectionPatience;
  SeatSurvey found = survey();
  while (found.leader() == nullptr && !found.reports.empty() && env_.now() < end) {
    std::this_thread::sleep_for(kPause);
    repeat([&] {
      found = survey();
      if (found.leader() != nullptr || !can_elect(found)) return "";
      end = env_.now() + kElectionPatience;
      return "no gateway leads; `comove status` says why";
    });
  }
  return found;
}

bool GatewayChange::is_under_up(const wire::Seat& seat) {
  Cluster holder = cluster_;
  holder.nodes = {{.name = seat.name(), .address = address_of(seat), .site = cluster_.site}};
  bool answer = false;
  const Survey asking(env_, holder, kElectionPatience, [&](const std::vector<NodeReport>& reports) {
    answer = reports.front().status.under_up();
    env_.stop();
  });
  env_.run();
  return answer;
}

std::vector<NodeSpec> GatewayChange::list_gateways(const wire::Roster& roster) const {
  std::vector<NodeSpec> gateways;
  for (const NodeSpec* listed : cluster_.with_role(RoleKind::kGateway)) gateways.push_back(*listed);
  for (int rank = static_cast<int>(gateways.size()); rank < roster.seats_size(); ++rank) {
    gateways.push_back(make_gateway(rank, address_of(roster.seats(rank))));
  }
  return gateways;
}

NodeSpec GatewayChange::make_gateway(std::size_t rank, const Address& address) const {
  const NodeSpec& first = *cluster_.with_role(RoleKind::kGateway).front();
  const int metrics_port = first.metrics_port + address.port - first.address.port;
  const bool has_metrics = first.metrics_port != 0 && std::in_range<std::uint16_t>(metrics_port);
  return {.name = node_name(RoleKind::kGateway, rank, cluster_.site),
          .address = address,
          .metrics_port = static_cast<std::uint16_t>(has_metrics ? metrics_port : 0),
          .site = cluster_.site};
}

void GatewayChange::rewrite_file(const std::vector<NodeSpec>& gateways) const {
  rewrite_gateways(file_, gateways);
}

void GatewayChange::announce(const std::vector<NodeSpec>& newcomers) {
  say(fmt::format("{} now lists the new gateways.", file_.string()));
  for (const NodeSpec& newcomer : newcomers) addresses_.insert(newcomer.address);
  const SeatSurvey before = survey();
  for (const NodeSpec& newcomer : newcomers) {
    if (before.reports.contains(newcomer.address)) continue;
    say(fmt::format(
        "Copy its folder to {0} and run there:\n  comove up --cluster {1} --host {0} --data DIR",
        newcomer.address.host, file_.string()));
  }
  for (const NodeSpec& newcomer : newcomers) {
    await({}, [&](const SeatSurvey& found) { return describe_silence(found, newcomer); });
  }
}

std::vector<wire::SeatReport> GatewayChange::gather_founders(std::optional<wire::Roster>& viable) {
  const std::vector<const NodeSpec*> gateways = cluster_.with_role(RoleKind::kGateway);
  for (const NodeSpec* gateway : gateways) newcomers_[gateway->address] = gateway->name;
  std::vector<wire::SeatReport> reports;
  wire::SeatRequest request;
  await(request, [&](const SeatSurvey& found) -> std::string {
    reports.clear();
    if (!found.refusal.empty()) throw Error("{}", found.refusal);
    // A copy on other machines leads to the original's gateways, whose log is not the one meant.
    const auto has_copy = [&](const NodeSpec* gateway) {
      const auto answer = found.reports.find(gateway->address);
      if (answer == found.reports.end()) return false;
      const wire::SeatReport& report = answer->second;
      return report.is_away() && !report.is_blank() && !report.is_member();
    };
    if (const wire::SeatReport* member = find_viable(found);
        member != nullptr && std::ranges::none_of(gateways, has_copy)) {
      viable = member->roster();
      std::ranges::copy(std::views::values(found.reports), std::back_inserter(reports));
      return {};
    }
    for (const auto& [address, report] : found.reports) {
      if (newcomers_.contains(address) || !report.is_member() || !report.has_rejoined()) continue;
      throw Error(
          "{} still keeps the log at {}, and is not in {}: stop it first, or use `comove restore "
          "--drill` to run beside it",
          report.sender().name(), to_string(address), file_.string());
    }
    for (const NodeSpec* gateway : gateways) {
      if (!found.reports.contains(gateway->address)) return describe_silence(found, *gateway);
      reports.push_back(found.reports.at(gateway->address));
    }
    request.set_check_files(true);
    const auto unchecked = std::ranges::find(reports, false, &wire::SeatReport::is_checked);
    return unchecked == reports.end() ? "" : unchecked->sender().name() + " is checking its files";
  });
  return reports;
}

void GatewayChange::found() {
  std::optional<wire::Roster> viable;
  const std::vector<wire::SeatReport> reports = gather_founders(viable);
  if (viable) return leave_alone(*viable, reports);
  wire::Roster roster = wire::plan_founding(reports, env_.entropy());
  tell_founders(roster, reports);
  const wire::Lineage& lineage = roster.lineage();
  await({}, [&](const SeatSurvey& found) {
    const wire::SeatReport* leader = found.leader();
    const bool leads =
        leader != nullptr && leader->roster().lineage().identity() == lineage.identity();
    return leads ? "" : "no gateway leads; `comove status` says why";
  });
  say(fmt::format("{} is {}, as {}.", name_log(cluster_),
                  lineage.has_restore() ? "restored from " + lineage.restore().source() : "founded",
                  wire::format_identity(lineage.identity())));
  tell_of_losses(lineage, true);
  if (lineage.restore().leaves_archive()) {
    say("If it has an archive, it only reads that, until `comove archive set` gives it its own.");
  }
  if (holds_access(lineage)) repeat([this] { return tell_of_held_access(); });
}

std::string GatewayChange::tell_of_held_access() try {
  const CatalogSession session(env_, cluster_, held_prefixes());
  say(describe_held(session.copy(), session.now()) +
      "Every session from before the restore has ended.");
  return {};
} catch (const Error& error) {
  return error.what();
}

bool GatewayChange::holds_access(const wire::Lineage& lineage) const {
  return lineage.has_restore() && cluster_.site.empty() && cluster_.credentials.secured();
}

void GatewayChange::leave_alone(const wire::Roster& roster,
                                const std::vector<wire::SeatReport>& reports) {
  const wire::LogIdentity identity = roster.lineage().identity();
  for (const wire::SeatReport& report : reports) {
    if (!report.awaits_leader() || !descends_from(report.roster().lineage(), identity)) continue;
    throw Error(
        "{} has a restored folder, but most gateways still keep the old log; stop them, and move "
        "their folders away",
        report.sender().name());
  }
  say(fmt::format("{} is already founded, as {}.", name_log(cluster_),
                  wire::format_identity(identity)));
  tell_of_losses(roster.lineage(), false);
  if (!holds_access(roster.lineage())) return;
  // The command that founded it may have been killed before it could say so.
  say("It was once restored. `comove tokens` lists any tokens and shares that are still held.");
  tell_of_held_access();
}

void GatewayChange::tell_founders(wire::Roster& roster, std::vector<wire::SeatReport> reports) {
  wire::order_founders(reports);
  wire::SeatRequest request;
  for (const wire::SeatReport& report : reports) {
    const Address address = address_of(report.sender());
    *request.mutable_founding() = roster;
    repeat([&]() -> std::string {
      const SeatSurvey told = ask_seat(env_, cluster_, address, request);
      if (!told.refusal.empty()) throw Error("{}", told.refusal);
      const auto answer = told.reports.find(address);
      if (answer != told.reports.end() && answer->second.is_member() && answer->second.durable()) {
        // The first gateway keeps a new log that another run of this command has begun to found.
        if (&report == &reports.front() && !roster.lineage().has_restore()) {
          roster = answer->second.roster();
        }
        if (told.has_stored(address, roster)) return {};
      }
      return report.sender().name() + " has yet to store the new log";
    });
  }
}

void GatewayChange::publish(const wire::Roster& roster, std::size_t rank) {
  if (wire::was_changed(roster)) return;
  wire::SeatRequest request;
  *request.mutable_stand_in() =
      wire::with_holder(roster, rank, roster.seats(static_cast<int>(rank)));
  survey(request);
}

void GatewayChange::reserve_seat(std::size_t rank, const NodeSpec& gateway) {
  await(make_request(rank, gateway),
        [&](const SeatSurvey& found) { return obstacle_to_seat(found, rank, gateway); });
}

void GatewayChange::seat(std::size_t rank, const NodeSpec& gateway) {
  await(make_request(rank, gateway), [&](const SeatSurvey& found) -> std::string {
    if (std::string waiting = obstacle_to_seat(found, rank, gateway); !waiting.empty()) {
      return waiting;
    }
    const wire::SeatReport& leader = *found.leader();
    if (held_by(leader.roster(), rank, gateway)->votes() && found.is_ready(gateway.address) &&
        found.has_stored(gateway.address, leader.roster())) {
      return {};
    }
    if (!leader.obstacle().empty()) return leader.obstacle();
    if (std::string silence = describe_silence(found, gateway); !silence.empty()) return silence;
    const auto own = found.reports.find(gateway.address);
    const bool has_trouble = own != found.reports.end() && !own->second.obstacle().empty();
    return gateway.name + " is copying the log" +
           (has_trouble ? ", but " + own->second.obstacle() : "");
  });
  say(fmt::format("{} at {} has the log, and votes.", gateway.name, to_string(gateway.address)));
}

void GatewayChange::stand_in(const wire::Roster& roster, std::size_t rank,
                             const NodeSpec& gateway) {
  wire::SeatRequest request;
  *request.mutable_stand_in() =
      wire::with_holder(roster, rank, make_seat(gateway.name, gateway.address));
  request.mutable_stand_in()->mutable_seats(static_cast<int>(rank))->set_stands_in(true);
  const auto& seats = request.stand_in().seats();
  // A stand-in does not go through the log, so it lasts only as far as gateways have stored it.
  std::string outcome;
  await(request, [&](const SeatSurvey& found) -> std::string {
    if (!found.refusal.empty()) throw Error("{}", found.refusal);
    const auto has_stored = [&](const wire::Seat& seat) {
      return found.has_stored(address_of(seat), request.stand_in());
    };
    outcome = "has the log, and votes";
    if (found.is_ready(gateway.address) && has_stored(seats[static_cast<int>(rank)]) &&
        std::ranges::count_if(seats, has_stored) > seats.size() / 2) {
      return {};
    }
    const wire::Seat* missing = nullptr;
    for (const wire::Seat& seat : seats) {
      if (!answered_.contains(address_of(seat))) {
        missing = missing != nullptr ? missing : &seat;
      } else if (!has_stored(seat)) {
        return fmt::format("{} at {} has yet to store the change", seat.name(),
                           to_string(address_of(seat)));
      }
    }
    if (found.leader() != nullptr || missing == nullptr) {
      return gateway.name + " is copying the log";
    }
    outcome = fmt::format("has its seat, but the log also needs {} at {}", missing->name(),
                          to_string(address_of(*missing)));
    return {};
  });
  say(fmt::format("{} at {} {}.", gateway.name, to_string(gateway.address), outcome));
}

void GatewayChange::await(const wire::SeatRequest& request,
                          const std::function<std::string(const SeatSurvey&)>& obstacle) {
  repeat([&] { return obstacle(survey(request)); });
}

void GatewayChange::repeat(const std::function<std::string()>& obstacle) {
  std::string said;
  Instant may_speak = env_.now() + kQuietWait;
  for (std::string waiting; !(waiting = obstacle()).empty();) {
    if (deadline_ && env_.now() >= *deadline_) {
      throw Error("gave up waiting: {}. Give the same command again to go on", waiting);
    }
    if (env_.now() >= may_speak && std::exchange(said, waiting) != waiting) {
      say("Waiting: " + waiting + ".");
      may_speak = env_.now() + kQuietWait;
    }
    std::this_thread::sleep_for(kPause);
  }
}

}  // namespace comove::cli
