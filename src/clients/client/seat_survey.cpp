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
  Calls(SystemEnv& env, const Cluster& cluster, const wire::SeatRequest& request) : env_(env) {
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
    for (const wire::Seat& seat : message.seat_report().roster().seats()) call(address_of(seat));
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
  wire::Message hello_;
  wire::Message request_;
  std::set<Address> called_;
  std::map<Address, Call> open_;
  SeatSurvey survey_;
};

/// An era starts only once every gateway has been heard. So one that has not reached an era of the
/// log runs on an old folder, and a change that only it knows of was undone by a restore.
bool is_outdated(const wire::SeatReport& report, const SeatSurvey& survey) {
  if (report.has_rejoined() || report.is_blank() || report.term_era() == 0) return false;
  return std::ranges::any_of(survey.reports, [&](const auto& other) {
    return other.second.has_rejoined() && other.second.applied_era() > report.term_era();
  });
}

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
  std::optional<wire::Roster> newest;
  for (const auto& [address, report] : reports) {
    if (!report.durable() && !wire::was_changed(report.roster())) continue;
    wire::validate(report.roster());
    const wire::Roster& theirs = report.roster();
    if (newest && newest->has_lineage() && theirs.has_lineage() &&
        newest->lineage() != theirs.lineage()) {
      throw Error("{}the gateways keep different ones, as at {}; `comove status` says more",
                  wire::kAnotherLog, to_string(address));
    }
    if (is_outdated(report, *this)) continue;
    newest = newest ? wire::merge(*newest, report.roster()) : report.roster();
  }
  return newest.value_or(reports.begin()->second.roster());
}

bool SeatSurvey::is_ready(const Address& address) const {
  return reports.contains(address) && reports.at(address).ready();
}

bool SeatSurvey::has_stored(const Address& address, const wire::Roster& roster) const {
  const auto found = reports.find(address);
  if (found == reports.end() || !found->second.durable()) return false;
  const wire::Roster& stored = found->second.roster();
  return wire::merge(stored, roster).SerializeAsString() == stored.SerializeAsString();
}

SeatSurvey survey_seats(SystemEnv& env, const Cluster& cluster, const std::set<Address>& addresses,
                        const wire::SeatRequest& request) {
  Calls calls(env, cluster, request);
  for (const Address& address : addresses) calls.call(address);
  return calls.finish();
}

}  // namespace comove
