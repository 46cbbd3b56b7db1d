#include "log/history_repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kCheckPeriod = 100ms;
constexpr Duration kAnswerWait = 1s;
constexpr Duration kPassRest = 5s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

HistoryRepairer::HistoryRepairer(Env& env, const Config& config, Store& store, Reader& reader,
                                 Peers& peers, LastWord last_word)
    : env_(env),
      config_(config),
      store_(store),
      reader_(reader),
      peers_(peers),
      last_word_(std::move(last_word)),
      timer_(env.every(kCheckPeriod, [this] { check(); })) {
  for (const Range range : missing()) {
    if (range.last + 1 == store.history().denied_before()) in_vain_.insert(range);
  }
}

void HistoryRepairer::receive(std::size_t peer, const wire::LogHistoryFetch& fetch) {
  if (!serving_.insert(peer).second) return;
  const bool is_whole = fetch.only_thinned() && fetch.first() > store_.base().index &&
                        fetch.first() <= store_.committed();
  const auto reply = [this, peer, fetch, is_whole](const SegmentRead& read) {
    serving_.erase(peer);
    wire::LogMessage message;
    wire::LogHistoryFetched& fetched = *message.mutable_history_fetched();
    fetched.set_first(fetch.first());
    fetched.set_next(read.next);
    fetched.set_sealed_ns(count(reader_.sealed_at(fetch.first())));
    for (const Entry& entry : read.entries) *fetched.add_entries() = *entry;
    if (read.next == fetch.first()) fetched.set_offer(reader_.next_marked(fetch.first()));
    fetched.set_is_whole(is_whole && store_.sealed_segments().damaged().empty());
    fetched.set_is_expired(is_expired(fetch.last()));
    fetched.set_is_gap(std::ranges::any_of(store_.history().gaps(), [&](Range gap) {
      return gap.first <= fetch.first() && fetch.last() <= gap.last;
    }));
    peers_.send(peer, std::move(message));
  };
  // Nobody can copy a segment whole whose damage lasts.
  if (fetch.only_thinned() && fetch.first() > store_.base().index &&
      store_.sealed_segments().unrepaired().empty()) {
    return reply({.next = fetch.first()});
  }
  reader_.read_marked_part(fetch.first(), fetch.last(), reply);
}

void HistoryRepairer::receive(std::size_t peer, wire::LogHistoryFetched& fetched) {
  if (!job_ || !answer_timeout_ || fetched.first() != job_->draft->range.last + 1) return;
  if (fetched.next() <= fetched.first()) {
    if (peer != job_->peers.front()) return;
    if (fetched.offer() > fetched.first()) {
      job_->offer = std::min(job_->offer.value_or(fetched.offer()), fetched.offer());
    }
    const bool comes_whole = fetched.is_whole() && store_.keeps_all();
    job_->is_refused = job_->is_refused.value_or(true) && !comes_whole;
    job_->is_expired |= fetched.is_expired();
    if (fetched.is_gap()) peers_gaps_.insert({fetched.first(), job_->wanted.last});
    return pass_over_peer();
  }
  answer_timeout_.reset();
  last_helper_ = peer;
  // A late answer to an earlier job may reach further than this one.
  SegmentRead read{.next = std::min(fetched.next(), job_->wanted.last + 1)};
  for (wire::LogEntry& entry : *fetched.mutable_entries()) {
    if (entry.index() < read.next) read.entries.push_back(share(std::move(entry)));
  }
  add(std::move(read), to_time(fetched.sealed_ns()));
}

/// In order. No peer may have what is on the shelf, so a range begins there too.
std::vector<Range> HistoryRepairer::missing() const {
  if (store_.joins_archive()) return {};
  const HistoryFiles& history = store_.history();
  const Shelf::Stock& shelved = store_.shelf().segments();
  const Index first = history.dropped() + 1;
  const Index end = store_.first_marked();
  const Index own = std::max(first, shelved.empty() ? end : std::min(shelved.front().first(), end));
  std::vector<Range> ranges{{first, std::min(own, end) - 1}, {own, end - 1}};
  ranges.insert(ranges.end(), history.holes().begin(), history.holes().end());
  if (!history.empty()) ranges.push_back({history.extent().last + 1, store_.base().index});
  std::erase_if(ranges, [](Range range) { return range.first > range.last; });
  return ranges;
}

bool HistoryRepairer::is_copying() const {
  return (!peers_.ranks().empty() || !store_.shelf().segments().empty()) &&
         std::ranges::any_of(missing(), [this](Range range) {
           return !in_vain_.contains(range) || is_shelved(range);
         });
}

bool HistoryRepairer::is_shelved(Range range) const {
  const SealedSegment* segment = store_.shelf().find(range.first);
  return segment != nullptr && !store_.shelf().damaged().contains(segment->last());
}

Index HistoryRepairer::end_of_lasting_hole(Index index) const {
  for (const Range range : missing()) {
    const bool lasts = in_vain_.contains(range) && !is_before_oldest(range);
    if (lasts && range.first <= index && index <= range.last) return range.last;
  }
  return 0;
}

std::size_t HistoryRepairer::count_damage() const {
  return store_.history().damaged().size() + std::ranges::count_if(missing(), [this](Range range) {
           return !is_before_oldest(range) && denied_.contains(range) &&
                  !store_.history().gaps().contains(range);
         });
}

bool HistoryRepairer::is_expired(Index last) const {
  const HistoryFiles& history = store_.history();
  if (last > history.dropped() && last >= history.denied_before()) return false;
  const wire::LogHoldings own = describe_holdings(store_, config_);
  return std::ranges::all_of(peers_.ranks(), [&](std::size_t peer) {
    return last_word_(peer) != nullptr && covers_marks(own, *last_word_(peer));
  });
}

Index HistoryRepairer::latest_start() const {
  Index latest = 0;
  for (const std::size_t peer : peers_.ranks()) {
    const wire::LogHoldings* held = last_word_(peer);
    // One that is being refilled has deleted nothing.
    if (held != nullptr && !held->is_copying()) latest = std::max(latest, held->first_marked());
  }
  return latest;
}

void HistoryRepairer::check() {
  if (!job_ && env_.now() >= retry_at_) start_next();
  find_gaps();
}

/// A hole that nobody can fill was deleted during an outage if a peer starts after it, or has it
/// as a gap. Damage that every replica shares leaves them all with the entries on both sides.
void HistoryRepairer::find_gaps() {
  HistoryFiles& history = store_.history();
  std::set<Range> gaps;
  for (const Range range : missing()) {
    const SealedSegment* shelved = store_.shelf().seek(range.first);
    if (shelved != nullptr && shelved->first() <= range.last) continue;
    const bool was_deleted =
        denied_.contains(range) && (range.last < latest_start() || peers_gaps_.contains(range));
    if (!is_before_oldest(range) && (was_deleted || history.gaps().contains(range))) {
      gaps.insert(range);
    }
  }
  history.set_gaps(std::move(gaps));
}

void HistoryRepairer::start_next() {
  job_.reset();
  const std::set<Range>& damaged = store_.history().damaged();
  std::set<Range> wanted = damaged;
  for (const Range range : missing()) wanted.insert(range);
  for (std::set<Range>* known : {&in_vain_, &denied_, &peers_gaps_}) {
    std::erase_if(*known,
                  [&](Range range) { return !wanted.contains(range) || is_shelved(range); });
  }
  if (cursor_ == 0 && wanted.size() == in_vain_.size() && env_.now() < next_pass_) return;
  const auto next = std::ranges::find_if(wanted, [this](Range r) { return r.last >= cursor_; });
  if (next == wanted.end()) {
    cursor_ = 0;
    stretch_ = {};
    next_pass_ = env_.now() + kPassRest;
    return;
  }
  const bool repairs = damaged.contains(*next);
  cursor_ = repairs ? next->first : std::max(cursor_, next->first);
  job_ = Job{*next, repairs, std::make_shared<HistoryFiles::Draft>(cursor_), store_.is_resetting()};
  read_own();
}

void HistoryRepairer::read_own() {
  const Index first = job_->draft->range.last + 1;
  reader_.read_marked_part(first, job_->wanted.last, [this, first](SegmentRead read) {
    if (read.next > first) return add(std::move(read), reader_.sealed_at(first));
    job_->offer = reader_.next_shelved(first);
    job_->is_refused.reset();
    job_->is_expired = job_->may_be_kept = false;
    job_->peers.clear();
    for (const std::size_t peer : peers_.ranks()) {
      if (!peers_.is_open(peer)) {
        if (store_.members().votes(peer)) note_silence(peer);
        continue;
      }
      peer == last_helper_ ? job_->peers.push_front(peer) : job_->peers.push_back(peer);
    }
    ask();
  });
}

void HistoryRepairer::ask() {
  answer_timeout_.reset();
  const Range wanted = job_->wanted;
  if (job_->peers.empty()) {
    if (job_->repairs) return give_up(wanted.last + 1, true);
    if (!job_->draft->pieces.empty()) return store_draft();
    return give_up(std::min(job_->offer.value_or(wanted.last + 1), wanted.last + 1),
                   job_->is_expired || job_->is_refused.value_or(peers_.ranks().empty()));
  }
  wire::LogMessage message;
  wire::LogHistoryFetch& fetch = *message.mutable_history_fetch();
  fetch.set_first(job_->draft->range.last + 1);
  fetch.set_last(wanted.last);
  // A replica that does not thin makes no history of what its peers have whole.
  fetch.set_only_thinned(!config_.retention.thins() && is_before_oldest(wanted));
  peers_.send(job_->peers.front(), std::move(message));
  answer_timeout_ = env_.after(kAnswerWait, [this] {
    note_silence(job_->peers.front());
    pass_over_peer();
  });
}

void HistoryRepairer::note_silence(std::size_t peer) {
  job_->is_refused = false;
  const wire::LogHoldings* held = last_word_(peer);
  job_->may_be_kept |=
      held == nullptr || std::min(held->first_marked(), held->first_kept()) <= job_->wanted.last;
}

void HistoryRepairer::pass_over_peer() {
  job_->peers.pop_front();
  ask();
}

void HistoryRepairer::add(SegmentRead read, UnixNanos sealed) {
  in_vain_.erase(job_->wanted);
  denied_.erase(job_->wanted);
  if (is_before_oldest(job_->wanted)) store_.history().note_denied_before(0);
  store_.history().forget_gap(job_->wanted);
  store_.history().add(job_->draft, std::move(read), sealed, [this] {
    const HistoryFiles::Draft& draft = *job_->draft;
    const bool is_full = draft.bytes >= config_.history_file_bytes ||
                         draft.newest - *draft.oldest >= HistoryFiles::kFilePeriod;
    draft.range.last == job_->wanted.last || (is_full && !job_->repairs) ? store_draft()
                                                                         : read_own();
  });
}

void HistoryRepairer::store_draft() {
  // Thinning the shelf may use the disk's reserve, since it is what makes room.
  const bool makes_room =
      config_.retention.thins() && store_.shelf().find(job_->draft->range.first) != nullptr;
  const std::uint64_t reserve = makes_room ? 0 : store_.reserve_bytes();
  store_.history().store(job_->draft, reserve, [this](const std::string& error) {
    const Range range = job_->draft->range;
    if (!error.empty()) {
      spdlog::warn("log: cannot store {} yet: {}", history_name(range), error);
      job_.reset();
      retry_at_ = env_.now() + kRetryDelay;
      return;
    }
    if (job_->repairs) {
      spdlog::info("log: repaired {}", history_name(range));
      env_.metrics().add("log_repairs", 1);
    }
    cursor_ = range.last + 1;
    start_next();
  });
}

void HistoryRepairer::give_up(Index next, bool in_vain) {
  const Range wanted = job_->wanted;
  in_vain = in_vain && !job_->is_early;
  // A range may take several jobs, and may have grown backwards since the pass went by.
  if (const Index first = job_->draft->range.first; first != stretch_.end) {
    stretch_ = {first, first, first};
  }
  stretch_.end = next;
  if (!in_vain) stretch_.in_vain_from = next;
  if (!in_vain || job_->may_be_kept) stretch_.denied_from = next;
  if (stretch_.in_vain_from <= wanted.first && next > wanted.last) {
    in_vain_.insert(wanted);
    if (stretch_.denied_from <= wanted.first) denied_.insert(wanted);
    if (wanted.last + 1 == store_.first_marked())
      store_.history().note_denied_before(wanted.last + 1);
    find_gaps();
  }
  cursor_ = next;
  start_next();
}

}  // namespace comove::log
