#include "roles/gateway/lists/list_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::size_t kMaxForwardedBytes = 1 << 20;

}  // namespace

void ListService::accept(std::unique_ptr<Link>&& link) {
  const auto caller = callers_.emplace(callers_.end(), std::move(link), relay_);
  caller->link->set_max_frame_bytes(ListRelay::kMaxFollowed * (lists::kMaxNameBytes + 8));
  caller->link->set_handlers({
      .on_message =
          [this, caller](wire::Message& message) {
            lists::read_into(received_, message);
            receive(*caller, received_);
          },
      .on_close = [this, caller](std::string_view) { callers_.erase(caller); },
  });
}

void ListService::receive(Caller& caller, wire::ListMessage& message) {
  if (message.has_follow()) return caller.follower.take(message.follow());
  if (leader_ == nullptr) return message.forward() ? forward(message) : void();
  if (message.has_proposed()) return take(caller, message);
  if (!wire::is_name(message.pulse().judge())) throw Error("a judge's pulse has its name");
  placer_.value().take(message, env_.now());
  caller.is_judge = true;
  tell_term(caller, message.pulsed_at_ns());
}

void ListService::take(Caller& caller, wire::ListMessage& message) {
  const ListTable& book = leader_->ledger().lists();
  bool knows_more = false;
  const Instant now = env_.now();
  for (const wire::ListResult& result : message.proposed().results()) {
    book.prefetch(result.view());
    placer_.value().prefetch(result.view());
  }
  for (wire::ListResult& result : *message.mutable_proposed()->mutable_results()) {
    if (!book.takes(result)) {
      knows_more |= result.follows() > book.chain(result.view()).last();
    } else if (std::cmp_less(proposals_.results_size(), 4 * lists::kMaxViews)) {
      placer_.value().take(message.judge(), result, now);
      proposals_.add_results()->Swap(&result);
    }
  }
  if (knows_more) {
    wire::ListMessage answer;
    answer.set_rewind(term_);
    caller.link->send(lists::encode(answer));
  }
  log_soon();
}

/// A judge that had to wait for the commit would meanwhile offer or work out the same results
/// again.
void ListService::tell_soon(const wire::ListResult& taken) {
  if (taken.version() < untold_.version()) return;
  if (taken.version() > untold_.version()) untold_.clear_views();
  untold_.set_version(taken.version());
  untold_.add_views(lists::stable_hash(taken.view()));
  if (telling_) return;
  telling_ = env_.after(kTellPeriod, [this] {
    telling_.reset();
    wire::ListMessage message;
    message.mutable_logged()->Swap(&untold_);
    const wire::Frame frame = lists::encode(message);
    for (const Caller& caller : callers_) {
      if (caller.is_judge) caller.link->send(frame);
    }
  });
}

void ListService::log_soon() {
  if (proposals_.results().empty() || logging_) return;
  const Duration wait = std::clamp<Duration>(logged_at_ + kBatchPeriod - env_.now(), 0s, 1s);
  logging_ = env_.after(wait, [this] { log_proposals(); });
}

void ListService::log_proposals() {
  logging_.reset();
  logged_at_ = env_.now();
  const int end = leader_->propose(proposals_, next_proposal_);
  for (; next_proposal_ < end; ++next_proposal_) {
    const wire::ListResult& result = proposals_.results(next_proposal_);
    if (leader_->ledger().lists().chain(result.view()).last() >= result.version())
      tell_soon(result);
  }
  next_proposal_ < proposals_.results_size() ? log_soon() : drop_proposals();
}

void ListService::drop_proposals() {
  proposals_.Clear();
  next_proposal_ = 0;
  logging_.reset();
}

void ListService::forward(wire::ListMessage& message) {
  if (!to_leader_) to_leader_ = handlers_.dial_leader({});
  if (!to_leader_ || to_leader_->backlog_bytes() > kMaxForwardedBytes) return;
  message.set_forward(false);
  to_leader_->send(lists::encode(message));
}

void ListService::tell_term(const Caller& caller, std::int64_t pulsed_at_ns) const {
  wire::ListMessage message;
  message.set_term(term_);
  // A follower who cannot be given an edit's base would have to read each result from the log.
  message.set_takes_edits(leader_->ledger().format() >= lists::kFirstFormatWithEdits &&
                          relay_.has_bases());
  message.set_pulsed_at_ns(pulsed_at_ns);
  caller.link->send(lists::encode(message));
}

void ListService::set_leader(Leader* leader, std::uint64_t term) {
  leader_ = leader;
  term_ = term;
  to_leader_.reset();
  drop_proposals();
  untold_.Clear();
  telling_.reset();
  relay_.set_leading(leader != nullptr);
  placer_.reset();
  if (leader == nullptr) return;
  placer_.emplace(leader->ledger().catalog(), env_.now());
  for (const Caller& caller : callers_) tell_term(caller);
}

void ListService::restart() {
  relay_.restart();
  recall_.reset();
  if (committed_.lists().definitions().empty()) return;
  recall_.emplace(log_, committed_.lists().key(), [this](NameMap<RunRecall::Run> runs) {
    relay_.take_earlier(std::move(runs));
    recall_.reset();
  });
}

void ListService::tick(std::uint64_t term) {
  if (leader_ == nullptr && std::exchange(term_, term) != term) to_leader_.reset();
  std::erase_if(callers_, [](const Caller& caller) {
    return caller.link->backlog_bytes() > kMaxBacklogBytes;
  });
  relay_.tick();
  if (!placer_ || !leader_->ledger().is_started()) return;
  if (auto change = placer_->poll(leader_->ledger(), env_.now())) {
    change->set_id(env_.entropy());
    leader_->propose(std::move(*change));
  }
}

}  // namespace comove
