#include "log/scrubber.hpp"

#include <algorithm>

namespace comove::log {
namespace {

constexpr int kReadsPerSecond = 10;
constexpr Duration kRest = 5s;
/// Between the reads that make up for growth, so that they leave the disk time to sync.
constexpr Duration kBreath = 2ms;
constexpr std::size_t kHurriedBytes = 2 << 20;
/// Outlasts a change of leader.
constexpr Duration kHurryLife = 10s;

}  // namespace

Scrubber::Scrubber(Env& env, const Config& config, Store& store)
    : env_(env),
      config_(config),
      store_(store),
      bytes_matched_(store.sealed_segments().bytes_taken()),
      small_files_timer_(env.every(kRest, [this] { store_.scrub_small_files(); })) {
  const auto draw = [&](Index first, Index last) {
    return first < last ? first + env.entropy() % (last - first + 1) : first;
  };
  segments_.next = draw(store.base().index + 1, store.sealed_segments().last().index);
  if (const HistoryFiles& history = store.history(); !history.empty()) {
    history_.next = draw(history.extent().first, history.extent().last);
  }
  if (const Shelf::Stock& shelved = store.shelf().segments(); !shelved.empty()) {
    shelf_.next = draw(shelved.front().first(), shelved.back().last());
  }
  for (Pass* pass : {&segments_, &history_, &shelf_}) rest(*pass, 1s);
}

void Scrubber::hurry() {
  const bool is_new = env_.now() >= hurry_lapses_;
  hurry_lapses_ = env_.now() + kHurryLife;
  if (!is_new) return;
  for (Pass* pass : {&segments_, &history_, &shelf_}) {
    pass->check = Pass::Check::kDue;
    if (pass->timer) rest(*pass, 0s);
  }
}

bool Scrubber::has_checked() const {
  if (store_.history().empty() && store_.shelf().segments().empty() &&
      store_.sealed_segments().last() == store_.base()) {
    return true;
  }
  return env_.now() < hurry_lapses_ && !is_hurried(segments_) && !is_hurried(history_) &&
         !is_hurried(shelf_);
}

void Scrubber::read_segments() {
  SealedSegments& sealed = store_.sealed_segments();
  const Index first = std::max(segments_.next, sealed.base().index + 1);
  if (first > sealed.last().index) {
    bytes_matched_ = sealed.bytes_taken();
    return end(segments_);
  }
  const SegmentName name = sealed.find(first)->name;
  const Selection selection = Selection::scrub(first, name.last->index, bytes_per_read(segments_));
  sealed.read(selection, [this, name](const SegmentRead& read) {
    const bool is_behind =
        bytes_matched_ + config_.scrub_bytes_per_s < store_.sealed_segments().bytes_taken();
    for (const Entry& entry : read.entries) bytes_matched_ += is_behind ? block_bytes(*entry) : 0;
    read.damaged ? survey(segments_, name) : go_on(segments_, read.next, is_behind);
  });
}

void Scrubber::read_history() {
  HistoryFiles& history = store_.history();
  const std::optional<Index> first = history.next_sound(history_.next);
  if (!first) return end(history_);
  history.read(Selection::scrub(*first, history.extent().last, bytes_per_read(history_)),
               [this](const SegmentRead& read) { go_on(history_, read.next); });
}

void Scrubber::read_shelf() {
  const SealedSegment* segment = store_.shelf().seek(shelf_.next);
  if (segment == nullptr) return end(shelf_);
  const Index first = std::max(shelf_.next, segment->first());
  store_.shelf().read(Selection::scrub(first, segment->last(), bytes_per_read(shelf_)),
                      [this, name = segment->name](const SegmentRead& read) {
                        read.damaged ? survey(shelf_, name) : go_on(shelf_, read.next);
                      });
}

void Scrubber::survey(Pass& pass, const SegmentName& name) {
  store_.survey(name, [this, &pass, name] { go_on(pass, name.last->index + 1); });
}

void Scrubber::rest(Pass& pass, Duration delay) {
  pass.timer = env_.after(delay, [this, &pass] {
    pass.timer.reset();
    if (pass.check == Pass::Check::kDue) {
      pass.check = Pass::Check::kRunning;
      pass.next = 0;
    }
    (this->*pass.read_next)();
  });
}

void Scrubber::go_on(Pass& pass, Index next, bool is_behind) {
  pass.next = next;
  const Duration pause = is_behind ? kBreath : Duration(1s) / kReadsPerSecond;
  rest(pass, is_hurried(pass) ? Duration{} : pause);
}

void Scrubber::end(Pass& pass) {
  pass.next = 0;
  pass.check = Pass::Check::kDone;
  rest(pass, kRest);
}

bool Scrubber::is_hurried(const Pass& pass) const {
  return pass.check != Pass::Check::kDone && env_.now() < hurry_lapses_;
}

std::size_t Scrubber::bytes_per_read(const Pass& pass) const {
  return is_hurried(pass) ? kHurriedBytes : config_.scrub_bytes_per_s / kReadsPerSecond + 1;
}

}  // namespace comove::log
