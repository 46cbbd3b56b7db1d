#include "client/feed_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/quoted.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::size_t kBatchQuotes = 8192;
constexpr std::size_t kBatchSymbols = 8192;
/// Batches wait in the client, not in the link, while the link has more than this to send.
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

}  // namespace

FeedClient::FeedClient(Env& env, const Cluster& cluster, FeedOptions options, Handlers handlers)
    : env_(env),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      run_(env.entropy() | 1),
      link_(env, cluster, options_.line,
            {[this](const wire::Leadership& leadership) { open_in(leadership.term()); },
             [this](const wire::FeedMessage& message) { receive(message); },
             [this](const std::string& reason, bool denied) { lose(reason, denied); }}),
      live_(!options_.history) {
  if (!wire::is_name(options_.line)) {
    throw Error("the line {} must be 1 to 64 letters, digits, dots, dashes or underscores",
                in_quotes(options_.line));
  }
}

void FeedClient::send(std::span<const Quote> quotes) {
  if (ending_) throw Error("line \"{}\" has ended, and takes no more quotes", options_.line);
  for (const Quote& quote : quotes) {
    if (index(quote.symbol) >= symbols_.size()) {
      throw Error("a quote names symbol number {}, which symbol() has not given out",
                  index(quote.symbol));
    }
  }
  while (!quotes.empty()) {
    const auto part = quotes.first(std::min(quotes.size(), kBatchQuotes - filling_.size()));
    filling_.insert(filling_.end(), part.begin(), part.end());
    sent_ += part.size();
    quotes = quotes.subspan(part.size());
    if (filling_.size() == kBatchQuotes) flush(false);
  }
  held_back_ = held_back_ || is_full();
  if (!filling_.empty() && !linger_)
    linger_ = env_.after(options_.linger, [this] { flush(false); });
}

void FeedClient::heartbeat(UnixNanos time) {
  if (ending_) return;
  last_heartbeat_ = time;
  // Opening the line sends the last heartbeat, so they need not pile up meanwhile.
  if (open_) flush(true);
}

void FeedClient::expect(UnixNanos time) {
  expected_ = time;
  send_due_heartbeat();
}

void FeedClient::go_live() {
  live_ = true;
  held_back_ = false;
  arm_heartbeat();
}

void FeedClient::end() {
  ending_ = true;
  heartbeat_.reset();
  flush(true);
}

/// Closes the batch being filled. With `marks`, it carries the last heartbeat, and the end.
void FeedClient::flush(bool marks) {
  linger_.reset();
  wire::Message message;
  wire::Batch& batch = *message.mutable_feed()->mutable_batch();
  batch.set_first(sent_ - filling_.size() + 1);
  *batch.mutable_quotes() = to_columns(filling_);
  if (marks) batch.set_heartbeat_ns(count(last_heartbeat_));
  batch.set_ends(marks && ending_);
  filling_.clear();
  pending_.push_back({sent_, wire::encode(message)});
  pump();
}

void FeedClient::pump() {
  pump_.reset();
  if (!open_) return;
  send_symbols();
  Dialer& leader = link_.leader();
  while (next_pending_ < pending_.size() && leader.backlog_bytes() < kMaxBacklogBytes) {
    leader.send(pending_[next_pending_++].frame);
  }
  drop_acked();
  if (next_pending_ < pending_.size()) pump_ = env_.after(1ms, [this] { pump(); });
}

void FeedClient::send_symbols() {
  while (symbols_sent_ < symbols_.size()) {
    const auto names = symbols_.names().subspan(
        symbols_sent_, std::min(kBatchSymbols, symbols_.size() - symbols_sent_));
    wire::Message message;
    message.mutable_feed()->mutable_batch()->mutable_new_symbols()->Add(names.begin(), names.end());
    link_.leader().send(message);
    symbols_sent_ += names.size();
  }
}

void FeedClient::drop_acked() {
  for (; next_pending_ > 0 && pending_.front().last <= acked_; --next_pending_)
    pending_.pop_front();
}

void FeedClient::arm_heartbeat() {
  if (!live_ || ending_ || !resumes_) return;
  const Duration due = step_ - ((env_.wall_clock() - grace_).time_since_epoch() % step_);
  // At least once a second, so that a step of the wall clock is soon made up for.
  heartbeat_ = env_.after(std::min<Duration>(due, 1s), [this] {
    // A caller that was held back has older quotes still to send, which this would make late.
    if (!std::exchange(held_back_, is_full())) due_heartbeat_ = env_.wall_clock();
    send_due_heartbeat();
    arm_heartbeat();
  });
}

void FeedClient::send_due_heartbeat() {
  if (!due_heartbeat_ || expected_ < *due_heartbeat_ - grace_) return;
  heartbeat(*due_heartbeat_);
  due_heartbeat_.reset();
}

void FeedClient::receive(const wire::FeedMessage& message) {
  if (finished_) return;
  if (message.has_receipt()) {
    if (message.receipt().term() == term_) take_receipt(message.receipt());
  } else if (message.has_notice()) {
    if (message.notice().fatal()) return finish(message.notice().text());
    if (std::exchange(trouble_, message.notice().text()) != message.notice().text()) {
      spdlog::warn("line {}: {}", options_.line, trouble_);
    }
  }
}

void FeedClient::lose(const std::string& reason, bool denied) {
  if (finished_) return;
  close_line(reason);
  if (denied && !resumes_) finish(reason);
}

void FeedClient::close_line(std::string reason) {
  open_ = false;
  trouble_ = std::move(reason);
}

void FeedClient::open_in(std::uint64_t term) {
  if (finished_) return;
  close_line("the leader has not answered");
  term_ = term;
  wire::Message message;
  wire::OpenLine& open = *message.mutable_feed()->mutable_open();
  open.set_line(options_.line);
  open.set_run(run_);
  open.set_history(options_.history);
  open.set_existing(options_.existing);
  open.set_term(term);
  open.set_resumes(resumes_);
  link_.leader().send(message);
}

void FeedClient::take_receipt(const wire::Receipt& receipt) {
  if (receipt.through() < acked_ || receipt.through() > sent_ || receipt.step_s() == 0) {
    return finish(
        fmt::format("the gateway has {} quotes of this run, but {} were acknowledged and "
                    "{} sent",
                    receipt.through(), acked_, sent_));
  }
  const std::vector<wire::RefusedQuotes> refusals = new_refusals(receipt, acked_, refused_);
  acked_ = receipt.through();
  refused_ = receipt.refused();
  step_ = std::chrono::seconds{receipt.step_s()};
  grace_ = std::chrono::milliseconds{receipt.grace_ms()};
  if (!open_) resend();
  drop_acked();
  for (const wire::RefusedQuotes& quotes : refusals) {
    if (handlers_.on_refused) handlers_.on_refused(quotes);
  }
  if (handlers_.on_acked) handlers_.on_acked(acked_);
  if (receipt.ended()) finish(std::nullopt);
}

void FeedClient::resend() {
  open_ = resumes_ = true;
  trouble_ = "the leader is not acknowledging";
  symbols_sent_ = 0;
  next_pending_ = pending_.size();
  drop_acked();
  next_pending_ = 0;
  // No number covers a heartbeat or the end, so the last of them goes again.
  flush(true);
  if (!heartbeat_) arm_heartbeat();
}

void FeedClient::finish(const std::optional<std::string>& error) {
  finished_ = true;
  close_line(error.value_or("the line has ended"));
  live_ = false;
  heartbeat_.reset();
  if (handlers_.on_end) handlers_.on_end(error);
}

}  // namespace comove
