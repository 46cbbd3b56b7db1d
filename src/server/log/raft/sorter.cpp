#include "log/raft/sorter.hpp"

#include <algorithm>
#include <utility>

#include "log/raft/core.hpp"

namespace comove::log {

void Sorter::receive(std::size_t peer, wire::LogAppend& append) {
  const Source source{append.has_leader() ? append.leader() : peer, append.term()};
  if (source != source_) {
    if (source.leader != peer) return;
    if (source.term < store_.term()) return take_(peer, append);
    source_ = source;
    early_.clear();
  }
  const Index before = store_.last().index;
  if (append.has_leader() && append.previous().index() > before) {
    validate(append);
    take_commit(append);
    if (early_.empty()) idle_ticks_ = 0;
    early_.emplace(append.previous().index(), std::move(append));
    return;
  }
  take_(source.leader, append);
  if (store_.last().index != before) idle_ticks_ = 0;
  while (!early_.empty() && early_.begin()->first <= store_.last().index) take_first();
}

void Sorter::forget(std::size_t peer) {
  if (!source_ || source_->leader != peer) return;
  source_.reset();
  early_.clear();
}

void Sorter::tick() {
  if (early_.empty() || ++idle_ticks_ < kPatienceTicks) return;
  std::size_t bytes = 0;
  for (const auto& [previous, append] : early_) {
    for (const wire::LogEntry& entry : append.entries()) bytes += weight(entry);
  }
  if (std::cmp_less(idle_ticks_ - kPatienceTicks, bytes / kBytesPerTick)) return;
  take_first();
  early_.clear();
}

/// A log that ends in the leader's term is the start of the leader's.
void Sorter::take_commit(const wire::LogAppend& early) {
  const Position last = store_.last();
  if (last.term != early.term() || std::min(early.committed(), last.index) <= store_.committed()) {
    return;
  }
  wire::LogAppend news;
  news.set_term(early.term());
  to_wire(last, news.mutable_previous());
  news.set_committed(early.committed());
  take_(source_.value().leader, news);
}

void Sorter::take_first() {
  auto first = early_.extract(early_.begin());
  take_(source_.value().leader, first.mapped());
}

}  // namespace comove::log
