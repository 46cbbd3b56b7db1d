#include "log/applier.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kSliceBytes = 256 << 10;
/// Entries that are to be stored, passed on or acknowledged wait meanwhile.
constexpr Duration kSliceTime = 1ms;

}  // namespace

Applier::Applier(Env& env, Store& store, Reader& reader, Listener& listener,
                 std::function<void()> wake)
    : env_(env), store_(store), reader_(reader), listener_(listener), wake_(std::move(wake)) {}

void Applier::pump() {
  if (const auto checkpoint = store_.checkpoints().latest(); checkpoint->index() > applied_) {
    applied_ = checkpoint->index();
    known_ = known_by(*checkpoint);
    failed_ = false;
    listener_.on_restore(applied_, checkpoint->state());
  }
  apply(std::exchange(loaded_, {}));
  if (applied_ >= store_.committed() || applied_ < store_.base().index || read_ || resting_) {
    return;
  }
  const Selection slice{applied_ + 1, store_.committed(), kSliceBytes};
  if (applied_ >= store_.cache_base()) {
    const Found found = reader_.select_cached(slice);
    const bool has_stopped = apply(found.entries, env_.now() + kSliceTime);
    return has_stopped || found.more ? wake_() : void();
  }
  read_ = reader_.select(slice, [this](Found found) {
    read_.reset();
    failed_ = resting_ = !found.error.empty();
    loaded_ = std::move(found.entries);
    wake_();
  });
}

void Applier::preview() {
  if (applied_ < store_.cache_base()) return;
  previewed_ = std::max(std::min(previewed_, store_.last().index), applied_);
  for (; previewed_ < store_.last().index; ++previewed_) {
    const Entry& entry = store_.entry(previewed_ + 1);
    if (entry->barrier() || !entry->stream().empty()) continue;
    if (!listener_.on_preview(entry->index(), {entry, &entry->payload()})) return;
  }
}

bool Applier::apply(const Entries& entries, Instant deadline) {
  for (const Entry& entry : entries) {
    if (entry->index() != applied_ + 1) {
      continue;  // A checkpoint, or retention, came while it was being read.
    }
    if (is_loss(*entry)) {
      failed_ = resting_ = true;  // It replaces a lost entry, which only a checkpoint covers.
      return false;
    }
    ++applied_;
    invariant(applied_ <= store_.committed(), "only committed entries are applied");
    known_.add(position_of(*entry));
    failed_ = false;
    if (!entry->barrier()) {
      listener_.on_apply(applied_, entry->payload());
    }
    if (env_.now() > deadline) return true;
  }
  return false;
}

}  // namespace comove::log
