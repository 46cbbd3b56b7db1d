#include "client/feed_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/quoted.hpp"
#include "wire/era.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Batches wait in the outbox, not in the link, while the link has more than this to send.
constexpr std::size_t kMaxBacklogBytes = 2 << 20;

/// What a receipt says beyond an earlier one that had `refused` among the numbers up to `through`.
std::vector<wire::RefusedQuotes> new_refusals(const wire::Receipt& receipt, std::uint64_t through,
                                              std::uint64_t refused) {
  std::vector<wire::RefusedQuotes> ranges;
  std::uint64_t unplaced = receipt.refused() - refused;
  for (auto range = receipt.refusals().rbegin();
       range != receipt.refusals().rend() && range->last() > through; ++range) {
    wire::RefusedQuotes& news = *ranges.insert(ranges.begin(), *range);
    if (news.first() <= through) {
      news.set_first(through + 1);
      news.set_stored(news.last() - through - unplaced);
    }
    unplaced -= news.last() - news.first() + 1 - news.stored();
  }
  return ranges;
}

bool starts_with_history(const FeedOptions& options) {
  return options.history || options.every_version;
}

bool stamps_from_clock(const FeedOptions& options) {
  return options.clock_stamped || options.cluster_stamped;
}

}  // namespace

FeedClient::FeedClient(Env& env, const Cluster& cluster, FeedOptions options, Handlers handlers)
    : env_(env),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      run_(env.entropy() | 1),
      phase_(starts_with_history(options_) ? Phase::kHistory : Phase::kLive),
      outbox_(!options_.twin.empty()),
      pulse_(stamps_from_clock(options_) ? Pulse::Basis::kClock : Pulse::Basis::kSource),
      link_(env, cluster.for_line(options_.line), options_.line,
            {[this](LeaderLink::Way way, const auto& leadership) { open_by(way, leadership); },
             [this](LeaderLink::Way way) { close_way(way); },
             [this](LeaderLink::Way way, const auto& message) { receive(way, message); },
             [this](const std::string& reason, bool denied) { lose(reason, denied); }}) {
  if (!wire::is_name(options_.line)) {
    throw Error("the line {} must be 1 to 64 letters, digits, dots, dashes or underscores",
                in_quotes(options_.line));
  }
  if (!options_.twin.empty() && stamps_from_clock(options_)) {
    throw Error("twins must give their source's times, since no two clocks stamp alike");
  }
  beat();
}

void FeedClient::note_gap() {
  if (outbox_.twin() == nullptr) return;
  outbox_.cut();
  outbox_.twin()->note_gap();
  pump();
}

void FeedClient::resume() {
  if (outbox_.twin() != nullptr) outbox_.twin()->resume_after(stored_number_);
}

void FeedClient::send_numbered(std::span<const Quote> quotes,
                               std::span<const std::uint64_t> numbers, std::string_view cursor,
                               std::optional<Placing> placing) {
  if (phase_ == Phase::kEnding) {
    throw Error("line \"{}\" has ended, and takes no more quotes", options_.line);
  }
  check_send(options_, outbox_.symbols().size(), quotes, cursor);
  check_numbers(options_, outbox_.last_number(), quotes.size(), numbers);
  check_placing(placing, quotes.size(), cursor);
  if (TwinNumbers* twin = outbox_.twin()) twin->add(numbers);
  if (!quotes.empty()) pulse_.note_quotes(env_.now());
  outbox_.add(quotes, cursor, placing);
  if (outbox_.is_filling() && !linger_timer_) {
    linger_timer_ = env_.after(options_.linger, [this] {
      outbox_.cut();
      pump();
    });
  }
  pump();
}

void FeedClient::heartbeat(UnixNanos time) {
  check_time(options_, time);
  if (phase_ == Phase::kEnding) return;
  outbox_.set_heartbeat(time);
  pump();
}

void FeedClient::expect(UnixNanos time) {
  check_time(options_, time);
  pulse_.expect(time);
  vouch_if_due(clock());
}

void FeedClient::go_live() {
  if (phase_ != Phase::kHistory) return;
  phase_ = Phase::kLive;
  outbox_.go_live();
}

void FeedClient::end() {
  phase_ = Phase::kEnding;
  outbox_.end();
  pump();
}

LeaderLink::Way FeedClient::main_way() const {
  const auto is_forwarded = [](const auto& entry) { return entry.second.is_forwarded; };
  return std::ranges::min_element(routes_, {}, is_forwarded)->first;
}

/// Quotes go by the main way alone, unless that is stalled. With none outstanding all ways are
/// used, since no receipt would show that a heartbeat is held up.
std::vector<LeaderLink::Way> FeedClient::ways_in_use() const {
  if (routes_.empty() || !has_opened()) return {};
  if (!hedge_.is_on() && acked() != sent()) return {main_way()};
  const auto ways = std::views::keys(routes_);
  return {ways.begin(), ways.end()};
}

void FeedClient::pump() {
  if (!outbox_.is_filling()) linger_timer_.reset();
  const std::vector<LeaderLink::Way> ways = ways_in_use();
  for (const LeaderLink::Way way : ways) {
    Dialer& link = link_.link(way);
    Route& route = routes_.at(way);
    // A way that works off a backlog is well, however long a question waits behind that.
    if (route.is_full && link.backlog_bytes() < kMaxBacklogBytes && way == main_way()) {
      hedge_.start_afresh(env_.now());
    }
    while (link.backlog_bytes() < kMaxBacklogBytes) {
      wire::Frame frame = outbox_.next(route.position);
      if (!frame) break;
      link.send(std::move(frame));
    }
    route.is_full = link.backlog_bytes() >= kMaxBacklogBytes;
    if (route.is_full) pump_again_at(env_.now() + 1ms);
  }
  // Batches that a full link has not taken are waiting too.
  if (!ways.empty()) hedge_.note_sent(outbox_.cut_through(), env_.now());
  if (tells_time_ && routes_.size() > 1) compare_ways();
}

/// The question is the time, since the leader tells that at once and by the way that asked.
void FeedClient::compare_ways() {
  if (hedge_.take_question(env_.now())) {
    wire::Message message;
    *message.mutable_feed()->mutable_clock() = correction_.question(Clocks::read(env_));
    for (const auto& [way, route] : routes_) link_.link(way).send(message);
  }
  if (const auto due = hedge_.due()) pump_again_at(*due);
}

void FeedClient::pump_again_at(Instant time) {
  if (pump_timer_ && pump_at_ <= time) return;
  pump_at_ = time;
  pump_timer_ = env_.after(time - env_.now(), [this] {
    pump_timer_.reset();
    pump();
  });
}

void FeedClient::beat() {
  beat_timer_ = env_.after(Pulse::until_beat(clock()), [this] {
    // The clock is read first, since the caller may hand over its quotes when it is asked.
    const UnixNanos time = clock();
    pulse_.beat(env_.now(), is_full() || (handlers_.holds_quotes && handlers_.holds_quotes()));
    vouch_if_due(time);
    check_clock();
    if (phase_ == Phase::kLive && pulse_.is_idle(env_.now())) say_idle();
    beat();
  });
}

UnixNanos FeedClient::now() const {
  const Clocks clocks = Clocks::read(env_);
  return clocks.wall + correction_.get(clocks);
}

std::optional<Duration> FeedClient::clock_correction() const {
  const Clocks clocks = Clocks::read(env_);
  if (correction() && !correction_.is_known(clocks)) return std::nullopt;
  return correction_.get(clocks);
}

std::optional<ClockCorrection> FeedClient::correction() const {
  return tells_time_ || !has_opened() ? std::optional{correction_} : std::nullopt;
}

void FeedClient::check_clock() {
  const std::vector<LeaderLink::Way> ways = ways_in_use();
  if (!tells_time_ || ways.empty()) return;
  const auto check = correction_.ask(Clocks::read(env_));
  if (!check) return;
  wire::Message message;
  *message.mutable_feed()->mutable_clock() = *check;
  for (const LeaderLink::Way way : ways) {
    Dialer& link = link_.link(way);
    if (link.backlog_bytes() < kMaxBacklogBytes) link.send(message);
  }
}

void FeedClient::vouch_if_due(UnixNanos clock) {
  if (phase_ != Phase::kLive || !has_opened()) return;
  if (options_.cluster_stamped && !clock_correction()) return;
  if (const auto time = pulse_.take_heartbeat(env_.now(), clock)) heartbeat(*time);
}

/// It is true only of this moment, so it is never kept for later or queued behind a backlog.
void FeedClient::say_idle() {
  wire::Message message;
  message.mutable_feed()->mutable_batch()->set_first(outbox_.next_number());
  message.mutable_feed()->mutable_batch()->set_idle(true);
  for (const LeaderLink::Way way : ways_in_use()) {
    Dialer& link = link_.link(way);
    if (outbox_.is_drained(routes_.at(way).position) && link.backlog_bytes() == 0)
      link.send(message);
  }
}

void FeedClient::enter(Status status, std::string trouble) {
  invariant(status_ != Status::kFinished, "a finished run stays finished");
  invariant(status != Status::kOpen || status_ == Status::kOpening, "only OpenLine opens a line");
  status_ = status;
  trouble_ = std::move(trouble);
  if (status == Status::kFinished) routes_.clear();
}

void FeedClient::open_by(LeaderLink::Way way, const wire::Leadership& leadership) {
  if (status_ == Status::kFinished) return;
  const std::uint64_t term = leadership.term();
  invariant(!wire::is_deposed(term, term_), "the link never goes back to an older leader");
  close_way(way);
  invariant(term == term_ || routes_.empty(), "all ways lead to one leader");
  if (routes_.empty()) enter(Status::kOpening, "the leader has not answered");
  if (std::exchange(term_, term) != term) floors_.clear();
  floors_.try_emplace(way, outbox_.acknowledged_number());
  routes_[way] = {.is_forwarded = leadership.forwarded()};
  wire::Message message;
  wire::OpenLine& open = *message.mutable_feed()->mutable_open();
  open.set_line(options_.line);
  open.set_run(run_);
  open.set_history(starts_with_history(options_));
  open.set_every_version(options_.every_version);
  open.set_existing(options_.existing);
  open.set_owned(options_.owned);
  open.set_twin(options_.twin);
  open.set_if_void(static_cast<wire::OpenLine::IfVoid>(options_.if_void));
  if (outbox_.twin() != nullptr) open.set_acknowledged(outbox_.acknowledged_number());
  if (seen_.era() != 0) *open.mutable_seen() = seen_;
  open.set_term(term);
  open.set_resumes(has_opened());
  link_.link(way).send(message);
  // A run that resumes need not wait for the answer: the leader has all that was acknowledged.
  pump();
}

void FeedClient::close_way(LeaderLink::Way way) {
  routes_.erase(way);
  hedge_.start_afresh(env_.now());
}

void FeedClient::lose(const std::string& reason, bool denied) {
  if (status_ == Status::kFinished) return;
  enter(Status::kSeeking, reason);
  // Of all refusals only this one may pass, so an open line waits it out.
  const bool lacks_seat = reason.find("callers with this token") != std::string::npos;
  if (denied && (!has_opened() || !lacks_seat)) finish(reason);
}

void FeedClient::receive(LeaderLink::Way way, const wire::FeedMessage& message) {
  if (status_ == Status::kFinished) return;
  if (message.has_receipt()) {
    if (message.receipt().term() == term_) take_receipt(way, message.receipt());
  } else if (message.has_clock()) {
    correction_.take(message.clock(), Clocks::read(env_));
    way == main_way() ? hedge_.start_afresh(env_.now()) : hedge_.note_spare_answer();
    pump();
    if (handlers_.on_clock) handlers_.on_clock();
  } else if (message.has_notice()) {
    if (message.notice().fatal()) return finish(message.notice().text());
    if (std::exchange(trouble_, message.notice().text()) != message.notice().text()) {
      spdlog::warn("line {}: {}", options_.line, trouble_);
    }
  }
}

void FeedClient::take_receipt(LeaderLink::Way way, const wire::Receipt& receipt) {
  invariant(status_ != Status::kSeeking, "receipts come only from the leader");
  if (receipt.held_back()) {
    ++holds_;
    return;
  }
  if (receipt.through() < floors_.at(way) || receipt.through() > outbox_.last_number() ||
      receipt.step_s() == 0) {
    return finish(
        fmt::format("the gateway has {} quotes of this run, but {} were acknowledged and {} sent",
                    receipt.through(), outbox_.acknowledged_number(), outbox_.last_number()));
  }
  tells_time_ |= receipt.tells_time();
  settled_cursor_ = std::max(settled_cursor_, receipt.cursor_serial());
  TwinNumbers* twin = outbox_.twin();
  // A twin's receipts start again from each OpenLine, which may be older than the last receipt.
  if (twin == nullptr) floors_[way] = receipt.through();
  if (twin != nullptr) twin->note_refusals(receipt);
  if (receipt.through() < outbox_.acknowledged_number()) return;
  if (!has_opened() || receipt.through() > outbox_.acknowledged_number()) seen_ = receipt.place();
  acknowledge(twin != nullptr ? twin->translate(receipt) : receipt);
}

void FeedClient::acknowledge(const wire::Receipt& receipt) {
  hedge_.note_acknowledged(receipt.through(), env_.now());
  const std::vector<wire::RefusedQuotes> refusals = new_refusals(receipt, acked(), refused_);
  outbox_.acknowledge(receipt.through());
  refused_ = receipt.refused();
  late_ = receipt.late();
  step_ = std::chrono::seconds{receipt.step_s()};
  // Twins go on with a run whose earlier late quotes are not theirs. Its count may start again.
  earlier_late_ = std::min(earlier_late_, late_);
  if (!has_opened()) {
    if (outbox_.twin() != nullptr) earlier_late_ = late_;
    stored_cursor_ = receipt.cursor();
    stored_number_ = receipt.stored_number();
    stored_time_ = to_time(receipt.reached_ns());
    stored_floor_ = receipt.floor();
    first_receipt_ = std::make_shared<wire::Receipt>(receipt);
  }
  if (status_ == Status::kOpening) {
    enter(Status::kOpen,
          options_.twin.empty()
              ? "the leader is not acknowledging"
              : "the leader is not acknowledging, or a twin has yet to send earlier quotes");
  }
  link_.keep_spare();
  if (!clock_correction()) check_clock();
  pump();
  for (const wire::RefusedQuotes& quotes : refusals) {
    if (handlers_.on_refused) handlers_.on_refused(quotes);
  }
  if (handlers_.on_acked) handlers_.on_acked(acked());
  if (receipt.ended()) finish(std::nullopt);
}

void FeedClient::finish(const std::optional<std::string>& error) {
  enter(Status::kFinished, error.value_or("the line has ended"));
  beat_timer_.reset();
  if (handlers_.on_end) handlers_.on_end(error);
}

}  // namespace comove
