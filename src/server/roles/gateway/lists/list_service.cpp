#include "roles/gateway/lists/list_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/trace.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::size_t kFrameBytes = 256 << 10;
/// A greeting is sent in pieces, so that the loop goes on acknowledging quotes.
constexpr std::size_t kGreetingBytes = 1 << 20;
constexpr std::size_t kMaxFollowed = 4 * lists::kMaxViews;

}  // namespace

void ListService::accept(std::unique_ptr<Link>&& link) {
  const auto caller = callers_.insert(callers_.end(), {std::move(link)});
  caller->link->set_max_frame_bytes(kMaxFollowed * (lists::kMaxNameBytes + 8));
  caller->link->set_handlers({
      .on_message =
          [this, caller](wire::Message& message) {
            wire::ListMessage inner = lists::list_message(message);
            receive(*caller, inner);
          },
      .on_close = [this, caller](std::string_view) { callers_.erase(caller); },
  });
}

void ListService::receive(Caller& caller, wire::ListMessage& message) {
  if (message.has_follow()) return follow(caller, message.follow());
  if (leader_ == nullptr) return message.forward() ? forward(message) : void();
  if (message.has_proposed()) return take(caller, message);
  if (!wire::is_name(message.pulse().judge())) throw Error("a judge's pulse has its name");
  placer_.value().take(message, env_.now());
  tell_term(caller, message.pulsed_at_ns());
}

void ListService::follow(Caller& caller, const wire::ListFollow& request) {
  for (const std::string& view : request.remove()) {
    caller.views.erase(view);
    caller.ungreeted.erase(view);
  }
  for (const std::string& view : request.add()) {
    caller.views.erase(view);
    caller.ungreeted.insert(view);
  }
  if (caller.views.size() + caller.ungreeted.size() > kMaxFollowed) {
    throw Error("a node follows at most {} list views", kMaxFollowed);
  }
  greet(caller);
}

void ListService::greet(Caller& caller) {
  if (caller.ungreeted.empty() || !handlers_.is_current()) return;
  std::size_t bytes = caller.link->backlog_bytes();
  wire::ListBatch unread;
  while (!caller.ungreeted.empty() && bytes < kGreetingBytes) {
    const std::string view = std::move(caller.ungreeted.extract(caller.ungreeted.begin()).value());
    caller.views[view] = 0;
    const lists::Definition list = committed_.lists().definition(view);
    const auto last = last_.find(view);
    if (list && last != last_.end() && last->second->result.definition() == list->definition()) {
      bytes += list->ByteSizeLong() + last->second->result.ByteSizeLong();
      queue(caller, last->second);
      continue;
    }
    const ListTable::Chain& chain = committed_.lists().chain(view);
    wire::ListResult& bare = *unread.add_results();
    bare.set_view(view);
    bare.set_version(chain.last());
    bare.set_next_group_id(chain.next_group_id());
  }
  flush(caller);
  flush(caller, std::move(unread));
}

void ListService::publish(const std::string& serialized) {
  wire::ListBatch batch;
  invariant(batch.ParseFromString(serialized), "a batch of results parses");
  trace::mark(trace::Point::kListCommitted, batch.results_size());
  for (wire::ListResult& result : *batch.mutable_results()) {
    CommittedPtr& last = last_[result.view()];
    last = std::make_shared<Committed>(Committed{std::move(result), batch.decided_at_ns()});
    for (Caller& caller : callers_) queue(caller, last);
  }
  if (flushing_) return;
  flushing_ = env_.after(0s, [this] {
    flushing_.reset();
    for (Caller& caller : callers_) flush(caller);
  });
}

void ListService::queue(Caller& caller, const CommittedPtr& committed) {
  const wire::ListResult& result = committed->result;
  const auto followed = caller.views.find(result.view());
  if (followed == caller.views.end()) return;
  // A follower keeps one definition of a view, so a new one has a frame to itself.
  const bool is_new = std::exchange(followed->second, result.definition()) != result.definition();
  if (is_new || caller.unsent_bytes > kFrameBytes ||
      (!caller.unsent.empty() && caller.unsent.back()->decided_at_ns != committed->decided_at_ns)) {
    flush(caller);
  }
  caller.unsent.push_back(committed);
  caller.unsent_bytes += result.packed().size();
  if (!is_new) return;
  wire::ListBatch batch;
  *batch.add_definitions() = *committed_.lists().definition(result.view(), result.definition());
  flush(caller, std::move(batch));
}

void ListService::flush(Caller& caller, wire::ListBatch batch) {
  if (caller.unsent.empty() && batch.results().empty()) return;
  wire::ListMessage message;
  wire::ListBatch& sent = *message.mutable_committed() = std::move(batch);
  // The callers share the results, so a message only borrows them.
  for (const CommittedPtr& committed : caller.unsent) {
    sent.set_decided_at_ns(committed->decided_at_ns);
    sent.mutable_results()->UnsafeArenaAddAllocated(&committed->result);
  }
  wire::Frame frame = lists::encode(message);
  for (; !caller.unsent.empty(); caller.unsent.pop_back()) {
    sent.mutable_results()->UnsafeArenaReleaseLast();
  }
  caller.unsent_bytes = 0;
  caller.link->send(std::move(frame));
}

void ListService::take(Caller& caller, wire::ListMessage& message) {
  const ListTable& book = leader_->ledger().lists();
  bool knows_more = false;
  for (wire::ListResult& result : *message.mutable_proposed()->mutable_results()) {
    knows_more |= result.follows() > book.chain(result.view()).last();
    if (book.takes(result) && proposals_.size() < 2 * lists::kMaxViews) {
      placer_.value().take(message.judge(), result, env_.now());
      proposals_.push_back(std::move(result));
    }
  }
  if (knows_more) {
    wire::ListMessage answer;
    answer.set_rewind(term_);
    caller.link->send(lists::encode(answer));
  }
  if (proposals_.empty() || logging_) return;
  const Duration wait = std::clamp<Duration>(logged_at_ + kBatchPeriod - env_.now(), 0s, 1s);
  logging_ = env_.after(wait, [this] { log_proposals(); });
}

void ListService::log_proposals() {
  logging_.reset();
  logged_at_ = env_.now();
  leader_->propose(std::exchange(proposals_, {}));
}

void ListService::forward(wire::ListMessage& message) {
  if (!to_leader_) to_leader_ = handlers_.dial_leader({});
  if (!to_leader_ || to_leader_->backlog_bytes() > kGreetingBytes) return;
  message.set_forward(false);
  to_leader_->send(lists::encode(message));
}

void ListService::tell_term(const Caller& caller, std::int64_t pulsed_at_ns) const {
  wire::ListMessage message;
  message.set_term(term_);
  message.set_pulsed_at_ns(pulsed_at_ns);
  caller.link->send(lists::encode(message));
}

void ListService::set_leader(Leader* leader, std::uint64_t term) {
  leader_ = leader;
  term_ = term;
  to_leader_.reset();
  proposals_.clear();
  logging_.reset();
  placer_.reset();
  if (leader == nullptr) return;
  placer_.emplace(leader->ledger().catalog(), env_.now());
  for (const Caller& caller : callers_) tell_term(caller);
}

void ListService::restart() {
  last_.clear();
  for (Caller& caller : callers_) {
    flush(caller);
    for (const auto& [view, sent] : std::exchange(caller.views, {})) caller.ungreeted.insert(view);
  }
}

void ListService::tick(std::uint64_t term) {
  if (leader_ == nullptr && std::exchange(term_, term) != term) to_leader_.reset();
  std::erase_if(callers_, [](const Caller& caller) {
    return caller.link->backlog_bytes() > kMaxBacklogBytes;
  });
  for (Caller& caller : callers_) greet(caller);
  if (std::exchange(revision_, committed_.lists().revision()) != committed_.lists().revision()) {
    const ListTable::Definitions& views = committed_.lists().definitions();
    std::erase_if(last_, [&](const auto& entry) { return !views.contains(entry.first); });
    env_.metrics().set("list_views", static_cast<double>(views.size()));
  }
  if (!placer_ || !leader_->ledger().is_started()) return;
  if (auto change = placer_->poll(leader_->ledger(), env_.now())) {
    change->set_id(env_.entropy());
    leader_->propose(std::move(*change));
  }
}

}  // namespace comove
