#include "client/seat_survey.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "runtime/dialer.hpp"
#include "wire/log_identity.hpp"
#include "wire/roster.hpp"

namespace comove {
namespace {

class Calls {
 public:
  Calls(SystemEnv& env, const Cluster& cluster, const wire::SeatRequest& request, bool spreads)
      : env_(env), spreads_(spreads) {
    *hello_.mutable_hello() = cluster.hello("gateways", wire::Hello::SEATS);
    *request_.mutable_seat_request() = request;
  }

  void call(const Address& address) {
    if (!called_.insert(address).second) return;
    Call& call = open_[address];
    call.link = env_.connect(address);
    call.link->set_handlers({[this, address](wire::Message& message) { receive(address, message); },
                             [this, address](std::string_view reason) { fail(address, reason); }});
    call.link->send(hello_);
    await_answer(address);
  }

  SeatSurvey finish() {
    env_.run();
    return std::move(survey_);
  }

 private:
  struct Call {
    std::unique_ptr<Link> link;
    bool asked = false;
    Handle timeout;
  };

  void await_answer(const Address& address) {
    open_.at(address).timeout =
        env_.after(kLinkPatience, [this, address] { fail(address, "no answer"); });
  }

  void receive(const Address& address, const wire::Message& message) {
    Call& admitted = open_.at(address);
    if (!std::exchange(admitted.asked, true)) {
      admitted.link->send(request_);
      await_answer(address);
    }
    if (!message.has_seat_report()) return;
    survey_.reports[address] = message.seat_report();
    for (const wire::Seat& seat : message.seat_report().roster().seats()) {
      if (spreads_) call(address_of(seat));
    }
    hang_up(address);
  }

  void fail(const Address& address, std::string_view reason) {
    survey_.failures[address] = reason;
    if (reason.starts_with(kRefusedPrefix) && survey_.refusal.empty()) {
      survey_.refusal = fmt::format("{} {}", to_string(address), reason);
    }
    hang_up(address);
  }

  void hang_up(const Address& address) {
    open_.erase(open_.find(address));
    if (open_.empty()) env_.stop();
  }

  SystemEnv& env_;
  /// Whether those that an answer names are called too.
  bool spreads_;
  wire::Message hello_;
  wire::Message request_;
  std::set<Address> called_;
  std::map<Address, Call> open_;
  SeatSurvey survey_;
};

}  // namespace

const wire::SeatReport* SeatSurvey::leader() const {
  const auto found =
      std::ranges::find_if(reports, [](const auto& each) { return each.second.leads(); });
  return found != reports.end() ? &found->second : nullptr;
}

wire::Roster SeatSurvey::roster() const {
  if (reports.empty()) {
    const auto& [address, reason] = *failures.begin();
    throw Error("no gateway answers ({})",
                refusal.empty() ? fmt::format("{}: {}", to_string(address), reason) : refusal);
  }
  // Beside a gateway that has rejoined, one of another log is no more than a lost disk.
  std::optional<wire::Roster> newest;
  const auto rejoined =
      std::ranges::find_if(reports, [](const auto& each) { return each.second.has_rejoined(); });
  if (rejoined != reports.end()) newest = rejoined->second.roster();
  for (const auto& [address, report] : reports) {
    const wire::Roster& theirs = report.roster();
    if (!theirs.has_lineage()) continue;
    wire::validate(theirs);
    if (!newest || newest->lineage().identity() == theirs.lineage().identity()) {
      newest = wire::merge(newest.value_or(theirs), theirs);
    } else if (rejoined == reports.end() || report.has_rejoined()) {
      throw Error("{}the gateways keep different ones, as at {}; `comove status` says more",
                  wire::kAnotherLog, to_string(address));
    }
  }
  return newest.value_or(reports.begin()->second.roster());
}

bool SeatSurvey::is_ready(const Address& address) const {
  return reports.contains(address) && reports.at(address).ready();
}

bool SeatSurvey::is_excused(const std::string& name) const {
  constexpr int kSurvivors = 3;
  const auto excuses = [&](const auto& report) {
    return std::ranges::count(report.second.excused(), name) > 0;
  };
  return std::ranges::count_if(reports, excuses) >= kSurvivors;
}

bool SeatSurvey::has_stored(const Address& address, const wire::Roster& roster) const {
  const auto found = reports.find(address);
  if (found == reports.end() || !found->second.durable()) return false;
  const wire::Roster& stored = found->second.roster();
  return stored.lineage().identity() == roster.lineage().identity() && !wire::lacks(stored, roster);
}

SeatSurvey survey_seats(SystemEnv& env, const Cluster& cluster, const std::set<Address>& addresses,
                        const wire::SeatRequest& request) {
  Calls calls(env, cluster, request, true);
  for (const Address& address : addresses) calls.call(address);
  return calls.finish();
}

SeatSurvey ask_seat(SystemEnv& env, const Cluster& cluster, const Address& address,
                    const wire::SeatRequest& request) {
  Calls calls(env, cluster, request, false);
  calls.call(address);
  return calls.finish();
}

}  // namespace comove
