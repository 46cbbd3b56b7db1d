#include "roles/gateway/lists/list_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::size_t kMaxForwardedBytes = 1 << 20;
/// A turn logs offers until it has passed the first, so that they are shipped while it logs more.
constexpr std::size_t kTurnBytes = 256 << 10;
constexpr std::size_t kMaxWaitingBytes = 32 << 20;

}  // namespace

void ListService::accept(std::unique_ptr<Link>&& link) {
  const auto caller = callers_.emplace(callers_.end(), std::move(link), relay_);
  caller->link->set_max_frame_bytes(ListRelay::kMaxFollowed * (lists::kMaxNameBytes + 8));
  caller->link->set_handlers({
      .on_message =
          [this, caller](wire::Message& message) {
            if (leader_ != nullptr && take_offer(*caller, message)) return;
            wire::ListMessage inner = lists::list_message(message);
            receive(*caller, inner);
          },
      .on_close = [this, caller](std::string_view) { callers_.erase(caller); },
  });
}

void ListService::receive(Caller& caller, wire::ListMessage& message) {
  if (message.has_follow()) return caller.follower.take(message.follow());
  if (leader_ == nullptr) return message.forward() ? forward(message) : void();
  if (!wire::is_name(message.pulse().judge())) throw Error("a judge's pulse has its name");
  placer_.value().take(message, env_.now());
  caller.is_judge = true;
  tell_term(caller, message.pulsed_at_ns());
}

/// Returns false for another kind of message.
bool ListService::take_offer(const Caller& caller, wire::Message& message) {
  if (!message.has_lists()) return false;
  // It is read in place, so it must not move.
  auto bytes = std::make_unique<std::string>(std::move(*message.mutable_lists()));
  const ProposedBatch proposed(*bytes);
  if (!proposed.batch) {
    message.set_lists(std::move(*bytes));
    return false;
  }
  const ListTable& book = leader_->ledger().lists();
  for (const StoredBatch::Result& result : proposed.batch->results) book.prefetch(result.view);
  Offer offer{std::move(bytes), proposed.judge};
  offer.results.reserve(proposed.batch->results.size());
  bool knows_more = false;
  for (const StoredBatch::Result& result : proposed.batch->results) {
    const std::int64_t last = book.chain(result.view).last();
    knows_more |= result.follows > last;
    if (result.follows == last) offer.results.push_back(result.bytes);
  }
  if (knows_more) {
    wire::ListMessage answer;
    answer.set_rewind(term_);
    caller.link->send(lists::encode(answer));
  }
  if (offer.results.empty() || waiting_bytes_ > kMaxWaitingBytes) return true;
  waiting_bytes_ += offer.bytes->size();
  offers_.push_back(std::move(offer));
  log_soon();
  return true;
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
  if (logging_) return;
  const Duration wait = std::clamp<Duration>(logged_at_ + kBatchPeriod - env_.now(), 0s, 1s);
  logging_ = env_.after(wait, [this] { log_offers(); });
}

void ListService::log_offers() {
  logging_.reset();
  logged_at_ = env_.now();
  std::vector<std::string_view> results;
  std::vector<std::string_view> judges;
  std::size_t bytes = 0;
  auto end = offers_.begin();
  for (; end != offers_.end() && bytes < kTurnBytes; ++end) {
    bytes += end->bytes->size();
    results.insert(results.end(), end->results.begin(), end->results.end());
    judges.resize(results.size(), end->judge);
  }
  leader_->propose(results, [&](std::size_t place, const wire::ListResult& result) {
    placer_.value().take(judges[place], result, logged_at_);
    tell_soon(result);
  });
  offers_.erase(offers_.begin(), end);
  waiting_bytes_ -= bytes;
  if (!offers_.empty()) log_soon();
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
  offers_.clear();
  waiting_bytes_ = 0;
  logging_.reset();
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
