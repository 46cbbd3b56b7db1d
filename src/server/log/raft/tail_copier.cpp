#include "log/raft/tail_copier.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "log/raft/shipper.hpp"

namespace comove::log {

void TailCopier::ask(std::size_t peer) {
  // The copies stay in memory until a leader commits them.
  if (store_.stored() == store_.last() && !store_.is_overfull()) {
    ask_after(peer, store_.last().index);
  }
}

void TailCopier::ask_after(std::size_t peer, Index index) {
  wire::LogMessage message;
  message.set_fetch_tail(index);
  peers_.send(peer, std::move(message));
}

void TailCopier::answer(std::size_t peer, Index index) {
  // The further log may be the shorter.
  index = std::min(index, store_.stored().index - 1);
  if (index < store_.base().index || store_.is_resetting() || reads_[peer] ||
      peers_.backlog_bytes(peer) > 0) {
    return;
  }
  if (index >= store_.cache_base()) {
    const Selection rest{index + 1, store_.stored().index, Shipper::kWindowBytes};
    return send(peer, store_.position(index), reader_.select_cached(rest).entries);
  }
  // The term of the asker's last entry is known only at the base, or by reading that entry too.
  const Position base = store_.base();
  const Selection some{std::max(index, base.index + 1), store_.cache_base(), Shipper::kWindowBytes};
  reads_[peer] = reader_.select(some, [this, peer, index, base](Found found) {
    Entries& entries = found.entries;
    Position previous = base;
    if (!entries.empty() && entries.front()->index() == index) {
      previous = position_of(*entries.front());
      entries.erase(entries.begin());
    }
    if (!entries.empty() && entries.front()->index() == previous.index + 1) {
      send(peer, previous, entries);
    }
    reads_[peer].reset();
  });
}

void TailCopier::send(std::size_t peer, Position previous, const Entries& entries) {
  wire::LogMessage message;
  wire::LogAppend& tail = *message.mutable_tail();
  tail.set_term(store_.stored().term);
  to_wire(previous, tail.mutable_previous());
  for (const Entry& entry : entries) *tail.add_entries() = *entry;
  peers_.send(peer, std::move(message));
}

void TailCopier::take(std::size_t peer, wire::LogAppend& tail, Core& core) {
  validate(tail);
  if (tail.entries().empty() || store_.is_resetting() || store_.lacks_end()) return;
  Position previous = from_wire(tail.previous());
  const auto has = [this](Position at) {
    return at.index <= store_.last().index && store_.position(at.index) == at;
  };
  if (!has(previous)) {
    if (previous.index > store_.committed()) ask_after(peer, store_.committed());
    return;
  }
  int known = 0;
  for (; known < tail.entries_size() && has(position_of(tail.entries(known))); ++known) {
    previous = position_of(tail.entries(known));
  }
  const bool may_replace = tail.term() > store_.last().term && previous.index >= store_.settled();
  if (previous != store_.last() && !may_replace) return;
  if (known == tail.entries_size()) return may_replace ? ask_after(peer, previous.index) : void();
  tail.mutable_entries()->DeleteSubrange(0, known);
  spdlog::info("log: nobody leads, so copying {} entries from a gateway that cannot",
               tail.entries_size());
  core.extend(tail);
}

}  // namespace comove::log
