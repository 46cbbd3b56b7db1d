#include "log/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"

namespace comove::log {
namespace {

wire::Roster list_founders(const Config& config) {
  wire::Roster founders;
  founders.set_format(wire::kRosterFormat);
  for (const Replica& replica : config.replicas) {
    wire::Seat& seat = *founders.add_seats() = make_seat(replica.name, replica.address);
    seat.set_votes(true);
  }
  return founders;
}

/// Whether a log that was never changed is being started with none of its replicas where they were,
/// as from a backup or on other ports. It is then founded anew. No change makes such a file, and
/// the two lists have no process in common that could serve both.
bool has_moved(const wire::Roster& stored, const wire::Roster& listed) {
  const auto differ = [](const auto& a, const auto& b) { return !wire::is_same_holder(a, b); };
  const auto [ours, theirs] = std::ranges::mismatch(stored.seats(), listed.seats(), differ);
  return !wire::was_changed(stored) &&
         (ours == stored.seats().end() || theirs == listed.seats().end());
}

/// That of a log which was stored without one. Every replica works it out alone, so they can be
/// upgraded one at a time, and a backup gets the same. A single replica's may be a second log that
/// an earlier release founded beside that of several.
wire::Lineage inherited_lineage(const Config& config, bool is_alone = false) {
  wire::LogIdentity identity = is_alone ? 1 : 0;
  for (const unsigned char byte : config.cluster_id) identity = mix(identity ^ byte);
  return wire::new_lineage(identity);
}

}  // namespace

Voters voters_of(const wire::Roster& roster) {
  Voters voters;
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) voters[rank++] = seat.votes();
  return voters;
}

Membership::Membership(const Config& config, MembersRecord record)
    : config_(config),
      roster_(std::make_shared<const wire::Roster>(list_founders(config))),
      record_(std::move(record)) {
  const SharedRoster stored = record_.roster;
  if (!stored) return;
  const bool was_alone = stored->seats_size() == 1;
  if (!was_alone) wire::validate(*stored);
  if (!was_alone && !has_moved(*stored, *roster_)) {
    roster_ = stored;
    stage_ = record_.is_promise ? Stage::kPromised : Stage::kFounded;
  }
  if (stored->has_lineage() || !record_.is_promise) hold(lineage_of(*stored));
}

void Membership::resume(bool has_entries, std::uint64_t lot) {
  if (seats() == 1) {
    // The others may be running, and its cluster file may be from before it had any.
    const bool had_peers = record_.roster && record_.roster->seats_size() > 1;
    if (has_entries && record_.predates_lineage && !holds_log()) {
      hold(inherited_lineage(config_, true));
    }
    if (!had_peers && (has_entries || holds_log())) found_alone(lot);
  } else if (has_entries && record_.predates_lineage && !holds_log()) {
    hold(inherited_lineage(config_));
  }
}

void Membership::unlearn_founding() {
  // An inherited identity was not drawn, so no other founding has another.
  if (!agreed() || record_.predates_lineage || wire::was_changed(roster()) || !is_seated()) return;
  wire::Roster founders = roster();
  founders.clear_lineage();
  roster_ = std::make_shared<const wire::Roster>(std::move(founders));
  stage_ = Stage::kPromised;
  record_ = {.roster = roster_, .is_promise = true};
}

wire::Lineage Membership::lineage_of(const wire::Roster& agreed) const {
  return agreed.has_lineage() ? agreed.lineage() : inherited_lineage(config_);
}

void Membership::hold(const wire::Lineage& lineage) {
  if (lineage == this->lineage()) return;
  wire::Roster roster = *roster_;
  *roster.mutable_lineage() = lineage;
  roster_ = std::make_shared<const wire::Roster>(std::move(roster));
  if (stage_ != Stage::kProposed) record_.roster = roster_;
}

std::string Membership::objection(const wire::Lineage& theirs, std::string_view peer) const {
  if (!holds_log() || theirs.identity() == 0 || theirs == lineage()) return {};
  const std::string& self = config_.replicas[config_.rank].name;
  const std::string ours = wire::format_identity(lineage().identity());
  if (theirs.identity() == lineage().identity()) {
    return fmt::format(
        "{} and {} have different copies of log {}, one of which ran on alone after the log had "
        "grown. What that one acknowledged meanwhile is only in its folder: start it alone on "
        "another port, `comove gateways found`, `comove export quotes`, and feed those before you "
        "empty it",
        self, peer, ours);
  }
  return fmt::format(
      "{} keeps log {}, but {} keeps another log, {}; export the quotes of the one that is not "
      "wanted, and then empty its folder",
      self, ours, peer, wire::format_identity(theirs.identity()));
}

std::string Membership::objection(const wire::Roster& roster, std::string_view peer) const {
  return objection(lineage_of(roster), peer);
}

void Membership::found_alone(std::uint64_t lot) {
  invariant(seats() == 1 && stage_ == Stage::kProposed, "only a single replica founds by itself");
  wire::Lineage run = holds_log() ? lineage() : wire::new_lineage(lot);
  run.set_lone_run(lot);
  hold(run);
  stage_ = Stage::kFounded;
  record_ = {.roster = roster_};
  has_run_alone_ = true;
}

void Membership::promise() {
  if (stage_ != Stage::kProposed) return;
  stage_ = Stage::kPromised;
  record_ = {.roster = roster_, .is_promise = true};
}

void Membership::learn(const wire::Roster& roster) {
  wire::validate(roster);
  if (const std::string why = objection(roster, "the list given"); !why.empty()) {
    throw Error("{}{}", wire::kAnotherLog, why);
  }
  adopt(roster);
}

void Membership::yield_to(const wire::Roster& foreign) {
  wire::validate(foreign);
  if (lineage_of(foreign).identity() != lineage().identity()) {
    const auto is_ours = [this](const wire::Seat& former) {
      return address_of(former) == config_.replicas[config_.rank].address;
    };
    if (wire::was_changed(roster()) || std::ranges::none_of(wire::former_holders(foreign), is_ours))
      return;
    retired_ = has_yielded_ = true;
    return;
  }
  if (!has_run_alone_) return;
  // With several seats on its disk, no later start at this address will lead alone either. They
  // count as never changed, so that a start at another can still give out what it has stored.
  wire::Roster grown = foreign;
  *grown.mutable_seats(0) = roster().seats(0);
  for (wire::Seat& seat : *grown.mutable_seats()) seat.clear_generation();
  adopt(grown);
  retired_ = has_yielded_ = true;
}

void Membership::adopt(const wire::Roster& roster) {
  wire::Roster merged = wire::merge(agreed() ? *roster_ : roster, roster);
  *merged.mutable_lineage() = holds_log() ? lineage() : lineage_of(roster);
  if (agreed() && merged.SerializeAsString() == roster_->SerializeAsString()) return;
  stage_ = Stage::kFounded;
  roster_ = std::make_shared<const wire::Roster>(std::move(merged));
  record_ = {.roster = roster_};
}

SharedRoster Membership::dated() const {
  if (!agreed()) return nullptr;
  if (std::exchange(undated_, roster_) != roster_) {
    wire::Roster roster = *roster_;
    roster.set_term_era(term_era_);
    roster.set_settled_era(settled_era_);
    dated_ = std::make_shared<const wire::Roster>(std::move(roster));
  }
  return dated_;
}

void Membership::date(wire::Era term, wire::Era settled) {
  if (term != term_era_ || settled != settled_era_) undated_.reset();
  term_era_ = term;
  settled_era_ = settled;
}

void Membership::go_back_to(const wire::Roster& told) {
  wire::validate(told);
  if (!agreed() || !wire::lacks(told, roster())) return;
  spdlog::warn("log: this folder knows of a change of gateways that a restore has undone");
  stage_ = Stage::kPromised;
  adopt(told);
}

void Membership::put(const Entry& entry) {
  if (change_ && change_->index() >= entry->index()) change_.reset();
  if (!entry->has_roster()) return;
  wire::validate(entry->roster());
  // No leader starts a change before the last one is committed.
  commit(entry->index());
  change_ = entry;
}

void Membership::commit(Index index) {
  if (change_ && change_->index() <= index) adopt(std::exchange(change_, nullptr)->roster());
}

}  // namespace comove::log
