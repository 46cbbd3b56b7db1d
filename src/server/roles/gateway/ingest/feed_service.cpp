#include "roles/gateway/ingest/feed_service.hpp"

#include "roles/gateway/state/owed_places.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/state/line_timing.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A producer that leaves more than this unread, or waiting to be forwarded, is not read from.
constexpr std::size_t kMaxBacklogBytes = 1 << 20;
constexpr Duration kReassurancePeriod = 1s;
/// A spare way may carry one batch, and then none for hours.
constexpr Duration kLeadMemory = 10s;
/// Before it, a follower may hang up on a ClockCheck that it is to forward.
constexpr std::uint32_t kClockCheckFormat = 7;

wire::Message notice(const std::string& text, bool fatal) {
  wire::Message message;
  message.mutable_feed()->mutable_notice()->set_text(text);
  message.mutable_feed()->mutable_notice()->set_fatal(fatal);
  return message;
}

}  // namespace

void FeedService::accept(std::unique_ptr<Link>&& link, bool is_node) {
  if (producers_.size() == kMaxProducers) {
    throw Error("this gateway has {} producers already", kMaxProducers);
  }
  const auto producer = producers_.insert(producers_.end(), {std::move(link), is_node});
  producer->link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  producer->link->set_handlers({
      .on_message =
          [this, producer](wire::Message& message) {
            receive(*producer, message);
            regulate(*producer);
            if (!producer->unread_at) time_unread(*producer);
            // Reading resumes in the list's order, so whoever used up the room goes last.
            if (producer->paused) producers_.splice(producers_.end(), producers_, producer);
          },
      .on_close =
          [this, producer](std::string_view) {
            const std::optional<Leader::Session> session = std::move(producer->session);
            producers_.erase(producer);
            if (session && !is_connected(*session)) leader_->close(*session);
          },
  });
  announce(*producer);
}

bool FeedService::is_connected(const Leader::Session& run) const {
  return std::ranges::any_of(producers_, [&](const Producer& other) {
    return other.session && other.session->run == run.run && other.session->line == run.line;
  });
}

void FeedService::set_leader(Leader* leader, std::uint64_t term) {
  leader_ = leader;
  term_ = term;
  for (Producer& producer : producers_) {
    producer.session.reset();
    producer.waiting.reset();
    producer.refusal.reset();
    producer.split.reset();
    producer.upstream.reset();
    regulate(producer);
    announce(producer);
  }
}

void FeedService::follow(std::uint64_t term) {
  if (std::exchange(followed_term_, term) == term) return;
  for (Producer& producer : producers_) {
    if (producer.upstream) forward(producer);
  }
}

void FeedService::announce(Producer& producer) const {
  wire::Message message;
  message.mutable_feed()->mutable_leadership()->set_term(term_);
  message.mutable_feed()->mutable_leadership()->set_leads(leader_ != nullptr);
  if (leader_ != nullptr && committed_.is_started()) {
    wire::Head& head = *message.mutable_feed()->mutable_leadership()->mutable_head();
    head = committed_.head();
    head.set_clock_ns(count(leader_->clock().value_or(UnixNanos{})));
  }
  producer.link->send(message);
}

void FeedService::receive(Producer& producer, wire::Message& outer) {
  const wire::FeedMessage& message = outer.feed();
  if (message.has_forward()) return forward(producer);
  if (!message.has_open() && !message.has_batch() && !message.has_split() && !message.has_clock()) {
    throw Error("a producer may send only OpenLine, Batch, Split, ClockCheck and Forward");
  }
  // A follower checks this too, since it forwards with its own token.
  if (!producer.is_node && message.open().existing() &&
      message.open().line().starts_with(line_of_site(""))) {
    return producer.link->send(notice("retiring a site needs the node token", true));
  }
  if (wire::is_name(message.open().line())) producer.line = message.open().line();
  if (producer.upstream) return producer.upstream->send(outer);
  // Anything meant for an earlier leadership is dropped. The producer has been told, and resends.
  try {
    if (message.has_batch()) {
      if (producer.session && !producer.refusal)
        take(producer, *outer.mutable_feed()->mutable_batch());
    } else if (message.has_clock()) {
      tell_time(producer, message.clock());
    } else if (message.has_split()) {
      if (leader_ != nullptr) producer.split = leader_->take(message.split());
      answer_split(producer);
    } else if (leader_ != nullptr && message.open().term() == term_) {
      producer.waiting = message.open();
      open(producer);
    }
  } catch (const Error& error) {
    refuse(producer, error);
  }
}

/// A run that resumes sends batches at once, so it cannot be made to wait.
void FeedService::open(Producer& producer) {
  if (!producer.waiting->resumes()) {
    std::string obstacle = obstacle_ ? obstacle_() : "";
    if (obstacle.empty()) obstacle = leader_->obstacle_for(producer.waiting->line());
    if (!obstacle.empty()) {
      if (std::exchange(producer.told_obstacle, obstacle) != obstacle) {
        producer.link->send(notice(obstacle, false));
      }
      return;
    }
  }
  const wire::OpenLine request = *std::exchange(producer.waiting, std::nullopt);
  if (log_.fate_of(request.seen()) == log::ReplicatedLog::Fate::kLost) {
    throw Error(
        "the log has lost its end, as by a restore, and with it what this producer was told is "
        "stored. Start the producer again, from the line's stored cursor");
  }
  producer.session = leader_->open(request);
  producer.receipt.reset();
  producer.timed.reset();
  producer.offered = 0;
  producer.lone_cursor = {};
  acknowledge(producer);
}

void FeedService::open_waiting(Producer& producer) try {
  if (producer.waiting) open(producer);
} catch (const Error& error) {
  refuse(producer, error);
}

void FeedService::refuse(Producer& producer, const Error& error) const {
  if (!producer.refusal) producer.refusal = {error.what(), leader_->run_serial()};
  send_refusal_if_due(producer);
}

void FeedService::send_refusal_if_due(Producer& producer) const {
  if (!producer.refusal || committed_.run_serial() < producer.refusal->run_serial) return;
  spdlog::warn("producer at {}: {}", producer.link->peer(), producer.refusal->reason);
  producer.link->send(notice(producer.refusal->reason, true));
  producer.refusal.reset();
  producer.session.reset();
  producer.line.clear();
}

void FeedService::forward(Producer& producer) {
  const auto stop = [this, &producer](std::string_view /*reason*/) {
    producer.upstream.reset();
    announce(producer);
  };
  const auto pass_on = [this, &producer, stop](wire::Message& message) {
    if (message.feed().has_leadership()) {
      const wire::Leadership& leadership = message.feed().leadership();
      // One that has just been elected says so only once it has committed an entry.
      if (!leadership.leads()) return leadership.term() < followed_term_ ? void() : stop({});
      message.mutable_feed()->mutable_leadership()->set_forwarded(true);
    }
    producer.link->send(message);
  };
  if (producer.upstream) stop({});
  producer.upstream = dial_leader_({.on_message = pass_on, .on_close = stop});
}

void FeedService::take(Producer& producer, wire::Batch& batch) {
  if (const int size = batch.quotes().symbol_size(); size > 0) {
    producer.offered = std::max(producer.offered, batch.first() + size - 1);
    if (!producer.timed) producer.timed = {producer.offered, env_.now()};
  }
  const auto& deltas = batch.quotes().time_delta();
  const std::int64_t stamp = deltas.empty() ? batch.heartbeat_ns() : deltas[0];
  if (const auto clock = clock_.latest(); clock && stamp > 0) {
    producer.stamp_lead_ms = std::max(0ns, to_time(stamp) - *clock) / 1ms;
    producer.stamped_at = env_.now();
  }
  const bool is_lone_cursor = !batch.cursor().empty() && batch.quotes().symbol().empty();
  if (const auto text = leader_->take(*producer.session, batch)) {
    producer.link->send(notice(*text, false));
  }
  // The quotes may have been committed already, having come by another way.
  const wire::LineState* line = committed_.find_line(producer.session->line);
  const bool has_copies = line != nullptr && line->through() >= batch.first() && batch.has_quotes();
  // A client may add such a cursor to its last batch of quotes.
  if (!batch.cursor().empty()) producer.lone_cursor = {batch.cursor_serial(), leader_->cursors()};
  if (has_copies || is_lone_cursor || (producer.session->twin && batch.ends()))
    acknowledge(producer);
}

void FeedService::tell_time(Producer& producer, const wire::ClockCheck& check) const {
  if (!producer.session || !clock_.earliest()) return;
  producer.clock_error_ms = check.error_ms();
  wire::Message message;
  wire::ClockCheck& answer = *message.mutable_feed()->mutable_clock();
  answer.set_asked_ns(check.asked_ns());
  answer.set_earliest_ns(count(*clock_.earliest()));
  answer.set_latest_ns(count(*clock_.latest()));
  producer.link->send(message);
}

void FeedService::describe_clocks(wire::NodeStatus& status) const {
  const auto size = [](std::int64_t error) { return std::abs(static_cast<double>(error)); };
  for (wire::LineReport& line : *status.mutable_lines()) {
    for (const Producer& each : producers_) {
      if (!each.session || each.session->line != line.name()) continue;
      const bool is_recent = env_.now() < each.stamped_at + kLeadMemory;
      line.set_clock_error_ms(std::ranges::max(
          {line.clock_error_ms(), each.clock_error_ms, is_recent ? each.stamp_lead_ms : 0}, {},
          size));
    }
  }
}

void FeedService::open_waiting() {
  for (Producer& producer : producers_) open_waiting(producer);
}

void FeedService::answer_split(Producer& producer) const {
  if (!producer.split || (producer.split->refusal().empty() &&
                          !leader_->has_committed(producer.split->split(), committed_))) {
    return;
  }
  wire::Message message;
  *message.mutable_feed()->mutable_split_receipt() = *std::exchange(producer.split, std::nullopt);
  producer.link->send(message);
}

void FeedService::regulate() {
  for (Producer& producer : producers_) regulate(producer);
}

/// A line is not to blame for the time that its input waits for us.
void FeedService::time_unread(Producer& producer) const {
  const std::optional<Instant> since = std::exchange(producer.unread_at, std::nullopt);
  if (leader_ == nullptr || producer.line.empty()) return;
  if (since) leader_->note_unread(producer.line, *since);
  if (producer.link->has_unread()) producer.unread_at = env_.now();
}

void FeedService::regulate(Producer& producer) {
  if (producer.unread_at || producer.paused) time_unread(producer);
  if (producer.session && leader_->recall(*producer.session)) announce(producer);
  const bool paused =
      producer.link->backlog_bytes() > kMaxBacklogBytes ||
      (producer.upstream && producer.upstream->backlog_bytes() > kMaxBacklogBytes) ||
      (producer.session && !leader_->may_send(*producer.session));
  if (paused && producer.paused) reassure(producer);
  if (paused == producer.paused) return;
  producer.held_since = env_.now();
  producer.held_at = committed_.sealed();
  producer.paused = paused;
  producer.link->set_paused(paused);
  if (paused) env_.metrics().add("feed_pushbacks", 1);
}

/// One batch of a thin line may take thousands of seals to make good, and its producer must not
/// take that for a cluster that has stopped.
void FeedService::reassure(Producer& producer) const {
  if (!producer.session || !producer.receipt || committed_.sealed() == producer.held_at ||
      env_.now() < producer.held_since + kReassurancePeriod) {
    return;
  }
  producer.held_since = env_.now();
  producer.held_at = committed_.sealed();
  // A producer that reads nothing must not be sent more.
  if (producer.link->backlog_bytes() > 0) return;
  wire::Message message;
  wire::Receipt& receipt = *message.mutable_feed()->mutable_receipt() = *producer.receipt;
  receipt.clear_refusals();
  receipt.clear_owed();
  receipt.set_held_back(true);
  producer.link->send(message);
}

void FeedService::acknowledge() {
  for (Producer& producer : producers_) {
    acknowledge(producer);
    answer_split(producer);
    send_refusal_if_due(producer);
  }
}

void FeedService::acknowledge(Producer& producer) {
  if (!producer.session) return;
  const wire::LineState* line =
      committed_.lines().find_run(producer.session->line, producer.session->run);
  if (line == nullptr) {
    // A producer that waits for a receipt sends nothing more that would draw the refusal.
    const bool is_over = producer.receipt && producer.receipt->ended();
    if (is_over || committed_.run_serial() < producer.session->run_serial) return;
    if (const auto error = leader_->why_closed(*producer.session)) refuse(producer, *error);
    return;
  }
  if (producer.session->twin) return acknowledge_twin(producer, *line);
  const std::optional<wire::Receipt>& last = producer.receipt;
  if (last && last->through() < line->through() && producer.offered <= last->through() &&
      producer.lone_cursor.serial <= last->cursor_serial() && !line->ended()) {
    return;
  }
  wire::Receipt receipt;
  receipt.set_through(line->through());
  receipt.set_refused(line->refused());
  receipt.set_ended(line->ended());
  if (!last || last->refused() != line->refused()) *receipt.mutable_refusals() = line->refusals();
  send_receipt(producer, *line, std::move(receipt));
}

void FeedService::acknowledge_twin(Producer& producer, const wire::LineState& line) {
  TwinWay& twin = *producer.session->twin;
  const TwinRun* run = committed_.twins().find(line.name(), line.run());
  for (bool has_more = run != nullptr && !twin.is_recalled(); has_more;) {
    wire::Receipt receipt;
    has_more = twin.settle(*run, receipt);
    // A run that has forgotten all its numbers is like a line that has lost its cursor.
    const bool is_void = run->records() > 0 && run->stored().known_from() > run->through();
    if (!producer.receipt && !is_void) {
      receipt.set_stored_number(run->through());
      receipt.set_whole_through(run->stored().first_range().last);
    }
    send_receipt(producer, line, std::move(receipt));
  }
}

/// Sends nothing that the last receipt has said.
void FeedService::send_receipt(Producer& producer, const wire::LineState& line,
                               wire::Receipt receipt) {
  const std::optional<wire::Receipt>& last = producer.receipt;
  if (committed_.cursors() >= producer.lone_cursor.due_at) {
    receipt.set_cursor_serial(producer.lone_cursor.serial);
  }
  if (last && last->through() == receipt.through() && last->refused() == receipt.refused() &&
      last->cursor_serial() >= receipt.cursor_serial() && last->ended() == receipt.ended()) {
    return;
  }
  receipt.set_late(line.too_late());
  if (!last) producer.excused_late = producer.session->twin ? receipt.late() : 0;
  if (receipt.late() > producer.excused_late && (!last || last->late() <= producer.excused_late)) {
    producer.link->send(notice(
        "quotes have come after their versions were sealed, and count only for later ones", false));
  }
  receipt.set_term(term_);
  *receipt.mutable_place() = log_.place();
  receipt.set_step_s(committed_.settings().step_s());
  if (!last) {
    receipt.set_tells_time(committed_.format() >= kClockCheckFormat);
    receipt.set_cursor(line.cursor());
    *receipt.mutable_owed() = owed_by(line, committed_.twins());
    *receipt.mutable_floor() = line.earlier_floor();
    receipt.mutable_floor()->set_is_left_open(line.floor().is_left_open());
    receipt.mutable_floor()->set_prices(line.floor().prices());
    receipt.set_reached_ns(count(reached_time(line)));
  }
  wire::Message message;
  *message.mutable_feed()->mutable_receipt() = receipt;
  producer.link->send(message);

  if (producer.timed && producer.timed->through <= receipt.through()) {
    env_.metrics().time("acknowledge", env_.now() - producer.timed->at);
    producer.timed.reset();
  }
  producer.receipt = std::move(receipt);
}

bool FeedService::has_runs() const {
  return std::ranges::any_of(producers_, [](const auto& it) { return it.session.has_value(); });
}

void FeedService::notify_all(const std::string& text) {
  for (Producer& producer : producers_) producer.link->send(notice(text, false));
}

}  // namespace comove
