#include "log/raft/tail_copier.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "log/raft/shipper.hpp"

namespace comove::log {

void TailCopier::ask(std::size_t peer) {
  if (store_.stored() != store_.last()) return;
  wire::LogMessage message;
  message.set_fetch_tail(store_.last().index);
  peers_.send(peer, std::move(message));
}

void TailCopier::answer(std::size_t peer, Index index) {
  if (index < store_.base().index || index >= store_.stored().index || reads_[peer] ||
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
  tail.set_term(entries.back()->term());
  to_wire(previous, tail.mutable_previous());
  for (const Entry& entry : entries) *tail.add_entries() = *entry;
  peers_.send(peer, std::move(message));
}

void TailCopier::take(wire::LogAppend& tail, Core& core) {
  validate(tail);
  if (from_wire(tail.previous()) != store_.last() || store_.is_resetting() || store_.lacks_end()) {
    return;
  }
  spdlog::info("log: nobody leads, so copying {} entries from a gateway that cannot",
               tail.entries_size());
  core.extend(tail);
}

}  // namespace comove::log
