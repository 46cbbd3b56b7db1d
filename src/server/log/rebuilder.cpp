#include "log/rebuilder.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "log/storage/salvage.hpp"

namespace comove::log {
namespace {

constexpr Duration kAskPeriod = 100ms;
constexpr std::size_t kMessageBytes = 512 << 10;

/// The last of this folder's entries that is sure to be in the log that has `known`.
Index last_shared(const Store& store, const KnownEntries& known) {
  for (const Entry& entry : store.stranded() | std::views::reverse) {
    if (known.has(*entry)) return entry->index();
  }
  Index index = store.last().index;
  while (index > store.committed() && !known.has(*store.entry(index))) --index;
  return index;
}

}  // namespace

Rebuilder::Rebuilder(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers)
    : env_(env), store_(store), reader_(reader), peers_(peers) {
  if (!store.is_rebuilding()) return;
  supplies_.assign(store.members().seats(),
                   {.next = store.lacks_end() ? store.last().index + 1 : 0});
  supplies_[config.rank] = {{store.stranded().begin(), store.stranded().end()}};
  KnownEntries known;
  known.add(store.end());
  for (const Entry& entry : store.stranded()) known.add(position_of(*entry));
  for (const auto& [term, index] : known.last_by_term) to_wire({term, index}, fetch_.add_known());
}

void Rebuilder::receive(std::size_t peer, const wire::LogFetchRemains& fetch) {
  KnownEntries known;
  for (const wire::LogPosition& position : fetch.known()) known.add(from_wire(position));
  known.add({store_.checkpoints().latest()->term(), store_.checkpoints().latest()->index()});
  const Index first = fetch.first();
  const Index last = last_shared(store_, known);
  if (const Index logged = std::min(last, store_.last().index); first <= logged) {
    if (serving_[peer]) return;
    const auto answer = [this, peer, first, logged](const Found& found) {
      serving_[peer].reset();
      if (!found.entries.empty()) {
        send_remains(peer, first, found.entries.back()->index() + 1, found.entries);
      } else if (found.error.empty() || found.damage_ends != 0) {
        send_remains(peer, first, found.error.empty() ? logged + 1 : found.damage_ends, {});
      }
    };
    serving_[peer] = reader_.select({first, logged, kMessageBytes}, answer);
    return;
  }
  Entries entries;
  std::size_t bytes = 0;
  for (const Entry& entry : store_.stranded()) {
    if (entry->index() > last || bytes >= kMessageBytes) break;
    if (entry->index() >= first) bytes += weight(*entries.emplace_back(entry));
  }
  send_remains(peer, first, entries.empty() ? 0 : entries.back()->index() + 1, entries);
}

void Rebuilder::send_remains(std::size_t peer, Index first, Index next, const Entries& entries) {
  wire::LogMessage message;
  wire::LogRemains& remains = *message.mutable_remains();
  remains.set_first(first);
  remains.set_next(next);
  for (const Entry& entry : entries) *remains.add_entries() = *entry;
  peers_.send(peer, std::move(message));
}

void Rebuilder::receive(std::size_t peer, wire::LogRemains& remains) {
  if (peer >= supplies_.size() || remains.first() != supplies_[peer].next) return;
  Supply& supply = supplies_[peer] = {.next = remains.next()};
  const wire::LogCheckpoint& checkpoint = *store_.checkpoints().latest();
  const Eras eras = eras_of(checkpoint);
  for (wire::LogEntry& entry : *remains.mutable_entries()) {
    // What a folder has committed may be of a history that was abandoned.
    const wire::Era era = era_at(eras, entry.index());
    if (entry.index() <= checkpoint.index() && (era == 0 || era == wire::era_of(entry.term()))) {
      supply.entries.push_back(share(std::move(entry)));
    }
  }
}

void Rebuilder::pump() {
  if (!store_.is_rebuilding() || store_.stored() != store_.last()) return;
  for (std::size_t bytes = 0; bytes < kMessageBytes && has_heard_all();) {
    Entry entry = next_entry();
    if (!entry) {
      if (bytes > 0) return;
      supplies_.clear();
      return store_.note_rebuilt();
    }
    bytes += weight(*entry);
    store_.rebuild_with(std::move(entry));
  }
}

bool Rebuilder::has_heard_all() {
  const Position last = store_.last();
  bool has_all = true;
  for (std::size_t rank = 0; rank < supplies_.size(); ++rank) {
    auto& [entries, next, ask_at] = supplies_[rank];
    while (!entries.empty() &&
           (entries.front()->index() <= last.index || entries.front()->term() < last.term)) {
      entries.pop_front();
    }
    if (!entries.empty() || next == 0) continue;
    has_all = false;
    if (env_.now() < ask_at || !peers_.is_open(rank)) continue;
    ask_at = env_.now() + kAskPeriod;
    wire::LogMessage message;
    (*message.mutable_fetch_remains() = fetch_).set_first(next);
    peers_.send(rank, std::move(message));
  }
  return has_all;
}

Entry Rebuilder::next_entry() const {
  const auto order = [](const Entry& entry) { return std::pair(entry->index(), entry->barrier()); };
  Entry found;
  for (const Supply& supply : supplies_) {
    if (supply.entries.empty()) continue;
    if (!found || order(supply.entries.front()) < order(found)) found = supply.entries.front();
  }
  const Index index = store_.last().index + 1;
  if (found && found->index() == index) return found;
  if (!store_.lacks_end()) return nullptr;
  // With the term before the gap, it could pass for an entry that a peer has and that was undone.
  return make_loss({found ? found->term() : store_.end().term, index}, store_.end().index);
}

}  // namespace comove::log
