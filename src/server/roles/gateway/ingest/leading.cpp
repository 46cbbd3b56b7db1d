// The leader's side of a feed line: opening its runs, and taking its batches.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/ingest/stamps.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/sites/line_owners.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "roles/gateway/state/budget.hpp"
#include "roles/gateway/state/floor.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "roles/gateway/state/owed_places.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

Error fenced(const std::string& line) {
  return Error(
      "line \"{}\" was opened by a newer run, which fences this one; two producers need "
      "two line names, unless they are twins",
      line);
}

Error forgotten(const std::string& line) {
  return Error(
      "the log has no record of this run of line \"{}\": its gateways were restored or started "
      "empty, or the line was away for so long that others took its place. Start the producer "
      "again, from the line's stored cursor",
      line);
}

Error replaced(const std::string& line) {
  return Error(
      "another producer has replaced these twins on line \"{}\": give them a new name, "
      "or retire the line first",
      line);
}

Error voided(const std::string& line) {
  return Error(
      "a restore has found entries lost, so the cursor of line \"{0}\" is void. See what is stored "
      "with `comove export quotes`, and say where its producer goes on with "
      "`comove retire {0} --cursor TEXT`",
      line);
}

[[noreturn]] void throw_unknown(const std::string& line, const Lines& lines) {
  if (lines.empty()) throw Error("there is no line \"{}\", nor any other yet", line);
  throw Error("there is no line \"{}\"; the lines are: {}", line,
              fmt::join(std::views::keys(lines), ", "));
}

}  // namespace

Leader::Session Leader::open(const wire::OpenLine& request) {
  if (!wire::is_name(request.line())) {
    throw Error("a line's name must be 1 to 64 letters, digits, dots, dashes or underscores");
  }
  if (request.run() == 0) throw Error("a run must not be 0: draw a random number");
  const wire::LineState* line = ledger_.find_line(request.line());
  // A line that has lost its place keeps its floor.
  const bool is_void = ledger_.lines().floor_of(request.line(), ledger_.sealed()).cursor_is_void();
  if (line == nullptr && request.existing() && !is_void)
    throw_unknown(request.line(), ledger_.lines());
  if (line != nullptr && line->run() == 0 && request.owned()) {
    throw Error("line \"{}\" has never run in this log", request.line());
  }
  if (line != nullptr && line->has_site() && !request.existing()) {
    throw Error("the line \"{}\" stands for a site; choose another name", request.line());
  }
  if (const Ownership owner = ownership_of(request.line(), ledger_, cluster_);
      owner.kind == Ownership::kForeign) {
    throw Error("{}", owner.reason);
  }
  if (request.seen().index() != 0 && request.seen().index() <= ledger_.void_cursors()) {
    throw Error(
        "a restore has found entries lost, which may hold what this producer was told is stored. "
        "See what is left with `comove export quotes`, and start the producer again");
  }
  if (request.if_void() == wire::OpenLine::REFUSE && !request.existing() && is_void) {
    throw voided(request.line());
  }
  const bool is_twin = !request.twin().empty();
  if (is_twin && !wire::is_name(request.twin())) {
    throw Error("the twins' name must be 1 to 64 letters, digits, dots, dashes or underscores");
  }
  const std::uint64_t run = is_twin ? twin_run(request.twin()) : request.run();
  if (!is_twin && ledger_.twins().find(request.line(), run) != nullptr) {
    throw fenced(request.line());
  }
  const bool is_known = is_twin ? line != nullptr && line->run() == run
                                : ledger_.lines().find_run(request.line(), run) != nullptr;
  if (!is_known) start_run(request, run);
  sealer_.note_open(request.line());
  Session session{request.line(), run};
  if (is_twin) session.twin = join_twins(request, run);
  session.run_serial = run_serial();
  return session;
}

/// Twins that come back to a line go on with the numbers that their run had.
void Leader::start_run(const wire::OpenLine& request, std::uint64_t run) {
  const wire::LineState* line = ledger_.find_line(request.line());
  const TwinRun* earlier = ledger_.twins().find(request.line(), run);
  const bool is_held = line != nullptr && line->run() != 0;
  const bool was_fenced = is_held && std::ranges::count(line->fenced_runs(), run) > 0;
  if (request.resumes() && !was_fenced && earlier == nullptr) throw forgotten(request.line());
  if ((request.resumes() && is_held) || (was_fenced && request.twin().empty())) {
    throw fenced(request.line());
  }
  if (earlier != nullptr && is_held && !line->ended() && line->run() != Lines::kForgottenRun) {
    throw replaced(request.line());
  }
  if (earlier == nullptr && was_fenced) {
    throw Error(
        "line \"{}\" no longer knows which numbers these twins stored: give them a new name",
        request.line());
  }
  if (!ledger_.lines().has_room_for(request.line(), ledger_.settings())) {
    throw Error("there are {} lines already: reuse a name, or end one", wire::kMaxLines);
  }
  if (!ledger_.lines().has_room_for_cursor(request.line())) {
    throw Error("the log keeps {} MiB of the cursors of earlier lines already: reuse a name",
                budget::kCursorsBytes >> 20);
  }
  spdlog::info("line {} starts a new run", request.line());
  // Twins of format 3 have their numbers only in the line.
  const std::uint64_t through = is_held && line->run() == run ? line->through() : 0;
  log_run(request, run, earlier != nullptr ? earlier->through() : through);
  sealer_.note_new_run(request.line());
  poll();
}

void Leader::log_run(const wire::OpenLine& request, std::uint64_t run, std::uint64_t through) {
  wire::Record record;
  wire::RunRecord& logged = *record.mutable_run();
  logged.set_line(request.line());
  logged.set_run(run);
  logged.set_history(request.history());
  logged.set_every_version(request.every_version());
  logged.set_existing(request.existing());
  logged.set_twin(!request.twin().empty());
  logged.set_through(through);
  *logged.mutable_floor() = ledger_.lines().floor_of(request.line(), ledger_.sealed());
  if (request.if_void() == wire::OpenLine::FORGET) logged.mutable_floor()->clear_cursor_is_void();
  *logged.mutable_floor() = floor_for(logged, logged.floor());
  apply_and_append(record);
  const auto is_over = [&](const auto& entry) {
    return entry.first == request.line() || ledger_.find_line(entry.first) == nullptr;
  };
  std::erase_if(twins_, is_over);
  std::erase_if(cursor_orders_, is_over);
}

TwinWay Leader::join_twins(const wire::OpenLine& request, std::uint64_t run) {
  // Format 3 did not record that a run was one of twins.
  if (ledger_.twins().find(request.line(), run) == nullptr) {
    log_run(request, run, ledger_.find_line(request.line())->through());
  }
  std::shared_ptr<TwinGroup>& group = twins_[request.line()];
  if (!group) group = std::make_shared<TwinGroup>(leading_since_ + kHistoryPatience);
  return {group, request, ledger_.find_line(request.line())->through(), env_.now()};
}

Instant Leader::wait_for_twins(const wire::LineState& line, Version version, Instant passed_at) {
  const auto group = twins_.find(line.name());
  if (group == twins_.end()) return Instant::min();
  const TwinRun* run = ledger_.twins().find(line.name(), line.run());
  if (run == nullptr) return Instant::min();
  const Instant until = group->second->wait_for_check(line, *run, version, passed_at);
  awaits_twin_ |= until > env_.now();
  return until;
}

void Leader::name_doubted_twins(wire::Step& step) const {
  for (const auto& [name, group] : twins_) {
    const wire::LineState* line = ledger_.find_line(name);
    const TwinRun* run = line != nullptr ? ledger_.twins().find(name, line->run()) : nullptr;
    if (run != nullptr && group->doubts_end(*line, *run, to_version(step.version()))) {
      name_for_hole(name, step);
    }
  }
}

bool Leader::recall(Session& session) const {
  if (!session.twin) return false;
  const wire::LineState* line = ledger_.find_line(session.line);
  return line != nullptr ? session.twin->recall(*line, env_.now()) : session.twin->lose_place();
}

std::optional<Error> Leader::why_closed(const Session& session) const {
  const wire::LineState* line = ledger_.find_line(session.line);
  if (ledger_.lines().find_run(session.line, session.run) != nullptr) return std::nullopt;
  if (line != nullptr) return fenced(session.line);
  return session.twin ? std::nullopt : std::optional(forgotten(session.line));
}

std::optional<std::string> Leader::take(Session& session, wire::Batch& batch) {
  const wire::LineState* line = ledger_.find_line(session.line);
  if (line == nullptr || line->run() != session.run) {
    if (const std::optional<Error> error = why_closed(session)) throw Error(*error);
    return std::nullopt;
  }
  if (line->has_site() && (batch.quotes().symbol_size() > 0 || batch.heartbeat_ns() != 0)) {
    throw Error("the line \"{}\" stands for a site, and can only be retired", session.line);
  }
  if (line->has_site() && batch.cursor() == kGoneCursor) stop_awaiting(session.line);
  Intake::learn_symbols(session.symbols, batch);
  if (batch.cursor().size() > kMaxCursorBytes) {
    throw Error("a cursor has {} bytes, and the limit is {}", batch.cursor().size(),
                kMaxCursorBytes);
  }
  check_places(batch, session.twin.has_value());
  // Copies come when the log is behind, so one that holds nothing new is not even unpacked.
  const std::uint64_t first = batch.first();
  Offer offer{first};
  const std::size_t size = batch.quotes().symbol_size();
  if (!session.twin && size > 0 && first != 0 && first <= line->through() &&
      size - 1 <= line->through() - first) {
    env_.metrics().add("copied_quotes", size);
    offer.first += size;
  } else if (batch.has_quotes()) {
    if (!session.twin && first == line->through() + 1) {
      offer.whole = intake_.admit_whole(session.symbols, *clock_.latest(), *batch.mutable_quotes());
    }
    if (offer.whole.empty())
      from_columns(batch.quotes(), session.symbols.names.size(), offer.unsifted);
  }
  return session.twin ? take_from_twin(session, *line, batch, std::move(offer))
                      : take_offer(session, *line, batch, std::move(offer));
}

std::optional<std::string> Leader::take_from_twin(Session& session, const wire::LineState& line,
                                                  const wire::Batch& batch, Offer offer) {
  const TwinRun& run = *ledger_.twins().find(session.line, session.run);
  const std::size_t size = offer.size();
  const std::optional<wire::Batch> marks = session.twin->admit(
      line, run, batch, session.symbols.names, offer.unsifted, env_.now(), *clock_.latest());
  if (!marks) return std::nullopt;
  if (offer.size() < size) {
    env_.metrics().add("copied_quotes", session.twin->copies());
    env_.metrics().add("refused_quotes", size - offer.size() - session.twin->copies());
  }
  offer.first = marks->first();
  std::optional<std::string> notice = take_offer(session, line, *marks, std::move(offer));
  session.twin->owe_receipt(run);
  // Even a batch of copies may be what a window waits for.
  if (std::exchange(awaits_twin_, false)) timer_ = env_.after(0s, [this] { poll(); });
  return notice;
}

std::optional<std::string> Leader::take_offer(Session& session, const wire::LineState& line,
                                              const wire::Batch& batch, Offer offer) {
  std::optional<std::string> notice;
  // Any word of a twin may bring the line back to life.
  const bool moves_twins = session.twin && (line.ended() || session.twin->moves_run());
  if (offer.size() > 0 || batch.heartbeat_ns() != 0 || batch.ends() || moves_twins ||
      !batch.cursor().empty() || batch.has_places()) {
    notice = store(session, line, batch, std::move(offer));
  }
  // A producer that has yet to resend some of what it numbered is not idle, whatever it says. Nor
  // is one whose later quotes have overtaken the word, by another way.
  if (const auto clock = clock_.earliest();
      clock && batch.idle() && batch.first() == line.through() + 1) {
    sealer_.note_idle(line, ledger_.settings(), env_.now(), *clock);
    // Not at once: if the word was held up on its way, quotes may be right behind it.
    timer_ = env_.after(0s, [this] { poll(); });
  }
  return notice;
}

std::optional<std::string> Leader::store(Session& session, const wire::LineState& line,
                                         const wire::Batch& batch, Offer offer) {
  const std::uint64_t first = offer.first;
  const std::uint64_t next = line.through() + 1;
  if (first == 0 || first > next) {
    throw Error("a batch starts at quote {}, but the next of this run is {}", first, next);
  }
  const bool reaches_next = first + offer.size() >= next;
  const std::size_t copies = std::min(next - first, offer.size());
  if (copies > 0) env_.metrics().add("copied_quotes", copies);
  offer.unsifted.erase(offer.unsifted.begin(), offer.unsifted.begin() + copies);
  // The last twin to leave ends the line, and one that comes back goes on with it.
  const bool is_over = line.ended() && !session.twin;
  if (is_over && offer.size() > 0) throw Error("a batch has quotes after the line's end");
  if (is_over || !reaches_next) return std::nullopt;

  wire::Record record;
  wire::QuotesRecord& logged = *record.mutable_quotes();
  logged.set_line(session.line);
  logged.set_through(line.through() + offer.size());
  logged.set_ends(batch.ends());
  logged.set_live(batch.live());
  if (ledger_.format() >= wire::kFormat8 && offer.size() > 0) {
    logged.set_prices(new_price_kind(line, batch));
  }
  // What a cursor with places stands for may have changed, though its text has not.
  const bool is_news =
      batch.cursor() != line.cursor() || (batch.has_places() && line.owed().run() != line.run());
  if (is_cursor_current(line, batch, offer.size() > 0) && is_news)
    logged.set_cursor(batch.cursor());
  if (batch.has_places()) logged.mutable_places();
  const UnixNanos clock = *clock_.latest();
  logged.set_arrived_ns(count(clock));
  const Version by_main = sealer_.elsewhere().sealed;
  if (by_main > ledger_.sealed()) logged.set_sealed_by_main(count(by_main));
  logged.set_held_up(sealer_.has_held_up(env_.now()));
  if (offer.whole.empty()) {
    intake_.sift(session.symbols, next, clock, offer.unsifted, logged);
    offer.whole = std::move(offer.unsifted);
  } else {
    logged.set_reached_ns(count(offer.whole.times().newest));
  }
  if (session.twin) {
    session.twin->renumber(line, logged);
  } else if (batch.has_places()) {
    place_quotes(batch.places(), next, logged);
  }
  if (!has_room_to_owe(line, logged)) refuse_to_owe(line, logged);
  Intake::join_surplus_refusals(logged);

  std::optional<std::string> notice;
  const UnixNanos heartbeat = to_time(batch.heartbeat_ns());
  if (batch.heartbeat_ns() != 0 && !is_plausible(heartbeat, clock)) {
    notice = "a heartbeat was refused: " + why_implausible(heartbeat, clock);
  } else if (batch.heartbeat_ns() > line.timing().vouched_ns()) {
    logged.set_heartbeat_ns(batch.heartbeat_ns());
    logged.set_reached_ns(std::max(logged.reached_ns(), batch.heartbeat_ns()));
  }
  if (logged.through() < next && logged.twin().last() == 0 && logged.heartbeat_ns() == 0 &&
      logged.ends() == line.ended() && logged.cursor().empty() && !bears_on_owed(line, logged)) {
    return notice;
  }
  log_quotes(record, offer.whole);
  if (line.has_site()) review_round();
  poll();
  return notice;
}

void Leader::log_quotes(wire::Record& record, const QuoteBatch& quotes) {
  ledger_.apply(record.quotes(), quotes);
  appender_.append_quotes(std::move(record), quotes, ledger_.settings().max_spread_e4());
}

/// The batch's new symbols are in the table by now, so those are logged all the same.
void Leader::refuse_to_owe(const wire::LineState& line, const wire::QuotesRecord& batch) {
  if (!batch.new_symbols().empty()) {
    wire::Record record;
    wire::QuotesRecord& logged = *record.mutable_quotes();
    logged.set_line(line.name());
    logged.set_through(line.through());
    logged.set_ends(line.ended());
    logged.set_arrived_ns(batch.arrived_ns());
    *logged.mutable_new_symbols() = batch.new_symbols();
    *logged.mutable_new_ids() = batch.new_ids();
    log_quotes(record, {});
  }
  throw Error(
      "so many scattered quotes were refused that the log can keep track of no more, so the line "
      "stops here. Remove the cause and run it again, or give them up with `comove feed --after`");
}

/// A cursor may move with no quote, and a late copy by the other way must not take it back.
bool Leader::is_cursor_current(const wire::LineState& line, const wire::Batch& batch,
                               bool has_new_quotes) {
  if (batch.cursor().empty()) return true;
  CursorOrder& order = cursor_orders_[line.name()];
  order.serial = std::max(order.serial, batch.cursor_serial());
  if (has_new_quotes || batch.ends()) return true;
  if (batch.cursor_serial() != 0) return batch.cursor_serial() == order.serial;
  if (!batch.quotes().symbol().empty()) return order.alone_at != line.through();
  order.alone_at = line.through();
  return true;
}

void Leader::close(const Session& session) {
  const wire::LineState* line = ledger_.find_line(session.line);
  if (line != nullptr && line->run() == session.run) sealer_.note_closed(session.line, env_.now());
}

bool Leader::may_send(const Session& session) const {
  if (is_congested() || !clock_.latest() || Sealer::is_bursting(ledger_)) return false;
  const wire::LineState* line = ledger_.find_line(session.line);
  if (line == nullptr || !Sealer::has_no_room_for(ledger_, *line)) return true;
  // Only its first batch shows whether a run is ahead. There is room for one from each line.
  if (line->reached_ns() == 0) {
    return !ledger_.has_open_bytes_over(budget::kOpenBytesForNewRuns) &&
           !ledger_.has_open_prices_over(Sealer::kMaxOpenPrices +
                                         ledger_.lines().size() * kMaxBatchQuotes);
  }
  return passed_version(*line, ledger_.settings()) < *ledger_.first_open();
}

}  // namespace comove
