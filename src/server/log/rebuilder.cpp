#include "log/rebuilder.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kAskPeriod = 100ms;
constexpr std::size_t kMessageBytes = 512 << 10;

KnownEntries read_known(const auto& message) {
  KnownEntries known;
  for (const wire::LogPosition& position : message.known()) known.add(from_wire(position));
  return known;
}

void write_known(const KnownEntries& known, auto& message) {
  for (const auto& [term, index] : known.last_by_term) to_wire({term, index}, message.add_known());
}

/// Adds this folder's entries that are sure to be in the log that has `known`, and returns the
/// last.
Index vouch(const Store& store, KnownEntries& known) {
  const KnownEntries covered = known_by(*store.checkpoints().latest());
  for (const auto& [term, index] : covered.last_by_term) known.add({term, index});
  Index last = store.committed();
  const auto consider = [&](const Entry& entry) {
    if (known.has(*entry)) last = std::max(last, entry->index());
    if (entry->index() <= last) known.add(position_of(*entry));
  };
  std::ranges::for_each(store.stranded() | std::views::reverse, consider);
  for (Index index = store.last().index; index > store.cache_base(); --index) {
    consider(store.entry(index));
  }
  return last;
}

}  // namespace

Rebuilder::Rebuilder(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers)
    : env_(env), store_(store), reader_(reader), peers_(peers) {
  if (!store.is_rebuilding()) return;
  supplies_.resize(store.members().seats());
  supplies_[config.rank] = {.entries = {store.stranded().begin(), store.stranded().end()},
                            .passed = store.last()};
  vouch(store, known_);
  ask_anew();
}

void Rebuilder::ask_anew() {
  // The last entry is what shows that one of a later term goes on from it.
  for (const std::size_t peer : peers_.ranks()) supplies_[peer] = {.next = store_.last().index};
}

void Rebuilder::receive(std::size_t peer, const wire::LogFetchRemains& fetch) {
  if (serving_[peer]) return;
  KnownEntries known = read_known(fetch);
  const Index first = fetch.first();
  const Index last = vouch(store_, known);
  wire::LogRemains remains;
  remains.set_first(first);
  write_known(known, remains);
  if (const Index logged = std::min(last, store_.last().index); first <= logged) {
    const auto answer = [this, peer, remains, logged](const Found& found) mutable {
      const Handle finished = std::move(serving_[peer]);
      remains.set_next(found.error.empty() ? logged + 1 : found.damage_ends);
      if (remains.next() != 0) send(peer, std::move(remains), found.entries);
    };
    serving_[peer] = reader_.select({first, logged, kMessageBytes}, answer);
    return;
  }
  Entries entries;
  std::size_t bytes = 0;
  // What comes later is beyond the source's checkpoint, where the source judges it.
  const Index known_end = std::ranges::max(known.last_by_term | std::views::values);
  for (const Entry& entry : store_.stranded()) {
    if (bytes >= kMessageBytes) break;
    if (last < entry->index() && entry->index() <= known_end) continue;
    if (entry->index() >= first) bytes += weight(*entries.emplace_back(entry));
  }
  send(peer, std::move(remains), entries);
}

void Rebuilder::send(std::size_t peer, wire::LogRemains remains, const Entries& entries) {
  for (const Entry& entry : entries) *remains.add_entries() = *entry;
  if (!entries.empty()) remains.set_next(entries.back()->index() + 1);
  wire::LogMessage message;
  *message.mutable_remains() = std::move(remains);
  peers_.send(peer, std::move(message));
}

void Rebuilder::receive(std::size_t peer, wire::LogRemains& remains) {
  if (peer >= supplies_.size() || remains.first() != supplies_[peer].next) return;
  // What one folder shows may let another vouch for more.
  const KnownEntries before = known_;
  for (const wire::LogPosition& position : remains.known()) known_.add(from_wire(position));
  if (known_ != before) return ask_anew();
  if (read_known(remains) != known_) return;
  Supply& supply = supplies_[peer] = {.next = remains.next(), .passed = supplies_[peer].passed};
  const wire::LogCheckpoint& checkpoint = *store_.checkpoints().latest();
  const Eras eras = eras_of(checkpoint);
  for (wire::LogEntry& entry : *remains.mutable_entries()) {
    // What a folder has committed may be of a history that was abandoned.
    const wire::Era era = era_at(eras, entry.index());
    const bool is_of_era = era == 0 || era == wire::era_of(entry.term());
    const bool may_go_on = (checkpoint.term() != 0 || checkpoint.index() == 0) &&
                           entry.term() >= checkpoint.term() &&
                           (!entry.barrier() || entry.key() == 0);
    if (entry.index() <= checkpoint.index() ? is_of_era : may_go_on) {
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
    auto& [entries, next, ask_at, passed] = supplies_[rank];
    while (!entries.empty() &&
           (entries.front()->index() <= last.index || entries.front()->term() < last.term)) {
      passed = position_of(*entries.front());
      entries.pop_front();
    }
    if (!entries.empty() || next == 0) continue;
    has_all = false;
    if (env_.now() < ask_at || !peers_.is_open(rank)) continue;
    ask_at = env_.now() + kAskPeriod;
    wire::LogMessage message;
    message.mutable_fetch_remains()->set_first(next);
    write_known(known_, *message.mutable_fetch_remains());
    peers_.send(rank, std::move(message));
  }
  return has_all;
}

Entry Rebuilder::next_entry() const {
  if (!store_.lacks_end()) return next_of_tail();
  const auto order = [](const Entry& entry) { return std::pair(entry->index(), entry->barrier()); };
  Entry found;
  for (const Supply& supply : supplies_) {
    if (supply.entries.empty() || supply.entries.front()->index() > store_.end().index) continue;
    if (!found || order(supply.entries.front()) < order(found)) found = supply.entries.front();
  }
  const Index index = store_.last().index + 1;
  if (found && found->index() == index) return found;
  // With the term before the gap, it could pass for an entry that a peer has and that was undone.
  return make_loss({found ? found->term() : store_.end().term, index}, store_.end().index);
}

Entry Rebuilder::next_of_tail() const {
  const Position last = store_.last();
  Entry found;
  for (const Supply& supply : supplies_) {
    if (supply.entries.empty()) continue;
    const Entry& entry = supply.entries.front();
    const bool goes_on =
        entry->index() == last.index + 1 && (entry->term() == last.term || supply.passed == last);
    if (goes_on && (!found || entry->term() > found->term())) found = entry;
  }
  return found;
}

}  // namespace comove::log
