#include "keeper.hpp"

#include <algorithm>
#include <utility>

namespace comove::quorum {
namespace {

/// A batch that another replica has is usually on its way here too.
constexpr Duration kFirstFetchDelay = 3ms;
constexpr Duration kMaxFetchDelay = 200ms;
constexpr std::size_t kMaxServedBytes = 4 << 20;

}  // namespace

Keeper::Keeper(Env& env, const Plan& plan, Seat seat, std::uint32_t line, Handlers handlers)
    : env_(env),
      rank_(seat.rank),
      handlers_(std::move(handlers)),
      fold_(batches_, plan.first_version()),
      file_(env,
            [this](Note& note) {
              batches_.push_back(std::move(*note.mutable_batch()));
              handlers_.on_synced(++synced_, to_time(batches_.back().reached_ns()));
            }),
      callers_(env, plan.keeper(seat.group, seat.rank, line),
               [this](Link& caller, Note& note) { receive(caller, note); }) {
  for (std::uint32_t rank = 0; rank < kReplicas; ++rank) {
    if (rank == rank_) continue;
    peers_[rank] = dial(env, plan.keeper(seat.group, rank, line), wire::Hello::REPLICA,
                        [this](Note& note) { take(note); });
  }
}

void Keeper::receive(Link& caller, Note& note) {
  note.has_fetch() ? serve(caller, note.fetch()) : take(note);
}

void Keeper::take(Note& note) {
  if (note.batch().number() <= batches_.size()) return;
  beyond_gap_.try_emplace(note.batch().number(), std::move(note));
  while (auto next = beyond_gap_.extract(batches_.size() + 1)) {
    file_.append(next.mapped(), [this, number = next.key()] { synced(number); });
    batches_.push_back(std::move(*next.mapped().mutable_batch()));
  }
  if (!beyond_gap_.empty()) want(beyond_gap_.begin()->first - 1, source_);
  if (batches_.size() >= wanted_) fetcher_.reset();
  if (!folder_) fold();
}

void Keeper::synced(std::uint64_t number) {
  synced_ = number;
  handlers_.on_synced(number, to_time(batches_[number - 1].reached_ns()));
  // One receipt covers all the batches of a sync.
  receipt_ = env_.after(0s, [this] {
    Note note;
    note.set_synced(synced_);
    callers_.send_to_all(wire::Hello::FEED, wrap(note));
  });
}

void Keeper::cut(std::uint64_t through) {
  cuts_.push_back(through);
  want(through, source_);
  if (!folder_) fold();
}

void Keeper::fold() {
  folder_.reset();
  if (cuts_.empty() || cuts_.front() > batches_.size()) return fold_.work_ahead();
  handlers_.on_part(fold_.cut(cuts_.front()));
  cuts_.pop_front();
  // A restart goes through every cut again, and has to store new batches meanwhile.
  folder_ = env_.after(0s, [this] { fold(); });
}

void Keeper::want(std::uint64_t through, std::uint32_t source) {
  if (through <= std::max<std::uint64_t>(wanted_, batches_.size())) return;
  wanted_ = through;
  source_ = source;
  if (!fetcher_) fetch_after(kFirstFetchDelay);
}

void Keeper::fetch_after(Duration delay) {
  fetcher_ = env_.after(delay, [this, delay] {
    if (source_ == rank_) source_ = (source_ + 1) % kReplicas;
    Note note;
    note.mutable_fetch()->set_from(batches_.size() + 1);
    note.mutable_fetch()->set_to(wanted_);
    peers_[source_]->send(wrap(note));
    source_ = (source_ + 1) % kReplicas;
    fetch_after(std::min(4 * delay, kMaxFetchDelay));
  });
}

void Keeper::serve(Link& peer, const Fetch& fetch) const {
  const std::uint64_t last = std::min<std::uint64_t>(fetch.to(), batches_.size());
  Note note;
  for (std::uint64_t n = fetch.from(); n <= last && peer.backlog_bytes() < kMaxServedBytes; ++n) {
    *note.mutable_batch() = batches_[n - 1];
    peer.send(wrap(note));
  }
}

}  // namespace comove::quorum
