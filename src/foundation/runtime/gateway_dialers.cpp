#include "runtime/gateway_dialers.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "runtime/gateway_addresses.hpp"
#include "wire/roster.hpp"

namespace comove {
namespace {

constexpr Duration kScoutReviewPeriod = 500ms;

wire::LogTag as_told_at(const Address& dialed, wire::LogTag log) {
  if (!is_to_follow(log.roster(), dialed)) log.clear_roster();
  return log;
}

}  // namespace

GatewayDialers::GatewayDialers(Env& env, const std::vector<Address>& addresses, wire::Hello hello,
                               MakeHandlers make_handlers)
    : env_(env),
      listed_(addresses),
      hello_(std::move(hello)),
      make_handlers_(std::move(make_handlers)) {
  if (addresses.empty()) throw Error("the cluster file lists no gateway");
  const std::vector<Address> present = env.gateway_addresses->find(listed_);
  for (const Address& address : present) add(address);
  if (present != listed_) start_scouting();
}

std::size_t GatewayDialers::keepers() const {
  if (log_.alone()) return 1;
  if (roster_) return roster_->seats_size();
  return log_.seats() == 0 ? size() : std::min<std::size_t>(log_.seats(), size());
}

bool GatewayDialers::may_vote(std::size_t rank) const {
  return !roster_ || (rank < keepers() && roster_->seats(static_cast<int>(rank)).votes());
}

bool GatewayDialers::are_most(const std::function<bool(std::size_t)>& test) const {
  std::size_t passed = 0;
  for (std::size_t rank = 0; rank < size(); ++rank) passed += may_vote(rank) && test(rank) ? 1 : 0;
  if (!roster_) return 2 * passed > keepers();
  return std::cmp_greater(2 * passed, std::ranges::count_if(roster_->seats(), &wire::Seat::votes));
}

bool GatewayDialers::are_all(const std::function<bool(std::size_t)>& test) const {
  // Only a roster says which of the addresses are the keepers'.
  const std::size_t candidates = roster_ ? std::min(keepers(), size()) : size();
  std::size_t passed = 0;
  for (std::size_t rank = 0; rank < candidates; ++rank) passed += test(rank) ? 1 : 0;
  return passed >= keepers();
}

void GatewayDialers::send_to_all(const wire::Message& message) const {
  const wire::Frame frame = wire::encode(message);
  for (const Gateway& gateway : gateways_) gateway.dialer->send(frame);
}

void GatewayDialers::add(const Address& address) {
  Dialer::Handlers handlers = make_handlers_(size());
  handlers.on_roster = [this, rank = size()](const wire::Roster& roster) {
    const Address& dialed = gateways_[rank].dialer->address();
    if (is_to_follow(roster, dialed) && !env_.gateway_addresses->is_unmeant_drill(listed_, roster))
      follow(roster);
  };
  handlers.on_log = [this, rank = size()](const wire::LogTag& log) { check(rank, log); };
  gateways_.push_back(
      {std::make_unique<Dialer>(env_, std::vector{address}, hello_, std::move(handlers))});
}

std::string GatewayDialers::objection() const {
  for (const Gateway& gateway : gateways_) {
    if (!gateway.objection.empty()) return gateway.objection;
  }
  return {};
}

void GatewayDialers::check(std::size_t rank, const wire::LogTag& log) {
  Gateway& gateway = gateways_[rank];
  std::string why;
  if (env_.gateway_addresses->is_unmeant_drill(listed_, log.roster())) {
    why = "is a drill's, and this program's cluster file is not";
  } else if (!may_enter(log)) {
    why = fmt::format("keeps log {}, but this program has been using log {}; {}",
                      wire::format_identity(log.identity()), wire::format_identity(identity()),
                      "restart it if the new log is meant");
  } else if (is_stray(log)) {
    why = fmt::format("keeps log {} alone, but the log that is meant has {} gateways; {}",
                      wire::format_identity(log.identity()), size(),
                      "if it is the one, restart this program with its cluster file");
  } else {
    gateway.objection.clear();
    // Only disks that were all put back take a gateway to an earlier era.
    if (log.era() < std::exchange(gateway.era, log.era())) log_.clear_era();
    return enter(as_told_at(gateway.dialer->address(), log));
  }
  why = fmt::format("{}the gateway at {} {}", wire::kAnotherLog,
                    to_string(gateway.dialer->address()), why);
  if (std::exchange(gateway.objection, why) != why) spdlog::warn("{}", why);
  gateway.dialer->redial(fmt::format("{}{}", kRefusedPrefix, why));
}

bool GatewayDialers::may_enter(const wire::LogTag& log) const {
  return identity() == 0 || wire::may_succeed(log, log_);
}

/// A single gateway needs nobody's consent to run, so it is followed only if it was restored from
/// the very log that is known.
bool GatewayDialers::is_stray(const wire::LogTag& log) const {
  return log.alone() && size() > 1 && log.identity() != env_.lone_log &&
         !wire::descends_from(log, identity());
}

void GatewayDialers::enter(const wire::LogTag& log) {
  if (is_stray(log)) return;
  if (log.identity() == identity() && log.era() == log_.era() && log.has_roster()) {
    follow(log.roster());
  }
  if (!may_enter(log) || (log.identity() == identity() && log.era() <= log_.era())) return;
  log_ = log;
  roster_.reset();
  if (log.alone() && size() > 1) env_.lone_log = log.identity();
  for (std::size_t rank = 0; rank < size(); ++rank) {
    gateways_[rank].generation.reset();
    if (!log.has_roster() && rank < listed_.size()) move(rank, listed_[rank]);
  }
  if (log.has_roster()) follow(log.roster());
}

void GatewayDialers::follow(const wire::Roster& roster) {
  wire::validate(roster);
  if (identity() != 0 && roster.lineage().identity() != identity()) return;
  const bool is_of_same_log =
      roster_ && roster_->lineage().identity() == roster.lineage().identity();
  // A link for the clock is told of no log, so only rosters show it a restore.
  if (roster_ && wire::descends_from(roster_->lineage(), roster.lineage().identity())) return;
  if (roster_ && !is_of_same_log && wire::may_succeed(roster.lineage(), roster_->lineage())) {
    for (Gateway& gateway : gateways_) gateway.generation.reset();
  }
  if (!is_of_same_log || roster.serial() > roster_->serial()) roster_ = roster;
  start_scouting();
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) {
    if (rank == size()) add(address_of(seat));
    Gateway& gateway = gateways_[rank++];
    if (gateway.generation >= seat.generation()) continue;
    gateway.generation = seat.generation();
    move(rank - 1, address_of(seat));
  }
}

void GatewayDialers::move(std::size_t rank, const Address& address) {
  // A gateway that speaks for no log may have the folder of an abandoned one.
  if (rank < listed_.size() && identity() != 0) {
    env_.gateway_addresses->note(listed_, rank, address);
  }
  gateways_[rank].dialer->move_to({address});
}

void GatewayDialers::start_scouting() {
  if (!scout_review_) scout_review_ = env_.every(kScoutReviewPeriod, [this] { review_scout(); });
}

void GatewayDialers::review_scout() {
  if (std::ranges::any_of(gateways_, [](const Gateway& each) { return each.dialer->is_open(); })) {
    scout_.reset();
  } else if (!scout_) {
    Dialer::Handlers handlers;
    handlers.on_roster = [this](const wire::Roster& roster) {
      scout_has_news_ = true;
      if (env_.gateway_addresses->is_unmeant_drill(listed_, roster)) return;
      if (is_to_follow(roster, scout_->address())) follow(roster);
    };
    handlers.on_log = [this](const auto& log) {
      if (env_.gateway_addresses->is_unmeant_drill(listed_, log.roster())) return;
      enter(as_told_at(scout_->address(), log));
    };
    scout_ = std::make_unique<Dialer>(env_, listed_, hello_, handlers);
    scout_has_news_ = false;
  } else if (std::exchange(scout_has_news_, false) && scout_->is_open()) {
    // It may be the very gateway whose old folder has sent us astray.
    scout_->redial("its roster leads nowhere");
  }
}

}  // namespace comove
