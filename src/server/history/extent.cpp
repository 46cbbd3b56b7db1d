#include "history/extent.hpp"

#include <utility>

#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::history {
namespace {

constexpr std::size_t kMaxStarts = 20'000;

}  // namespace

/// One extent's queries, made one after the other.
class Extents::Reading {
 public:
  /// `before` is the view's extent as it was last read. Without `reads_start`, or if the start
  /// cannot be read, the extent says that it is unknown.
  Reading(Archive& archive, std::string view, const Extent& before, bool reads_start,
          Archive::Each<Extent> each, Archive::Done done)
      : archive_(archive),
        view_(std::move(view)),
        beginning_(before.deleted_before ? Version{} : before.first.value_or(Version{})),
        each_(std::move(each)),
        done_(std::move(done)) {
    const auto take = [this](wire::Result& last) {
      extent_.last = to_version(last.version());
      extent_.is_list = last.definition() != 0;
    };
    const auto go_on = [this, reads_start](const std::optional<Error>& error) {
      if (error) return std::exchange(done_, {})(error);
      if (extent_.last == Version{}) return finish();
      reads_start ? find_first() : finish_without_start();
    };
    query_ = archive_.newest_result(view_, Version::max(), take, go_on);
  }

 private:
  Archive::Done then(std::function<void()> next) {
    return [this, next = std::move(next)](const std::optional<Error>& error) {
      error ? finish_without_start() : next();
    };
  }

  void find_first() {
    if (beginning_ == Version{}) return read_first_result();
    read_step({}, [this] {
      // A result is deleted no sooner than its step.
      if (!step_ || to_version(step_->version()) > beginning_) return read_first_result();
      extent_.first = beginning_;
      find_whole();
    });
  }

  /// The first step is read afresh, so that it shows all that was deleted before the result.
  void read_first_result() {
    extent_.deleted_before = true;
    const auto take = [this](wire::Result& first) {
      extent_.first = to_version(first.version());
      extent_.deleted_before = first.follows() != 0;
    };
    const auto go_on = [this] { read_step({}, [this] { find_whole(); }); };
    query_ = archive_.first_result(view_, {}, take, then(go_on));
  }

  void find_whole() {
    if (!step_) return finish();
    deleted_until_ = to_version(step_->previous());
    if (deleted_until_ == Version{}) {
      extent_.whole_from = Version{};
      return finish();
    }
    // No earlier version can be whole. This one is, unless windows pass over a closed market.
    const std::chrono::seconds step = wire::step_of(step_->settings());
    const Version earliest = deleted_until_ + wire::reach(step_->settings()) * step;
    bisect(earliest, earliest, extent_.last);
  }

  /// Looks for the oldest whole version from `low` to `high`, beginning at `probe`.
  void bisect(Version low, Version probe, Version high) {
    if (low > high) return finish();
    read_step(probe, [=, this]() mutable {
      if (!step_) {
        high = probe - 1s;
      } else if (wire::oldest_needed(*step_) > deleted_until_) {
        extent_.whole_from = to_version(step_->version());
        high = probe - wire::step_of(step_->settings());
      } else {
        low = to_version(step_->version()) + 1s;
      }
      bisect(low, low + (high - low) / 2, high);
    });
  }

  void read_step(Version from, std::function<void()> next) {
    step_.reset();
    const auto take = [this](wire::Step& step) { step_ = std::move(step); };
    query_ = archive_.first_step(from, take, then(std::move(next)));
  }

  void finish_without_start() {
    extent_ = {.last = extent_.last, .is_list = extent_.is_list, .is_start_unknown = true};
    finish();
  }

  void finish() {
    each_(extent_);
    // It may destroy us.
    std::exchange(done_, {})(std::nullopt);
  }

  Archive& archive_;
  std::string view_;
  /// The view's very first result, or 0 if that is not known.
  Version beginning_;
  Archive::Each<Extent> each_;
  Archive::Done done_;
  Extent extent_;
  std::optional<wire::Step> step_;
  Version deleted_until_;
  Handle query_;
};

std::optional<Extent> Extents::remembered(const std::string& view) const {
  const auto found = known_.find(view);
  if (found == known_.end() || env_.now() - found->second.read_at > kLifetime) return {};
  return found->second.extent;
}

Handle Extents::read(const std::string& view, Archive::Each<Extent> each, Archive::Done done) {
  const auto asker = std::make_shared<Asker>(Asker{std::move(each), std::move(done)});
  Pending& pending = pending_[view];
  pending.askers.push_back(asker);
  if (pending.reading) return asker;
  const auto known = starts_.find(view);
  const Start start = known != starts_.end() ? known->second : Start{};
  pending.reading = std::make_shared<Reading>(
      archive_, view, start.extent, !start.is_out_of_reach,
      [&pending](Extent& extent) { pending.extent = extent; },
      [this, view](const std::optional<Error>& error) { settle(view, error); });
  if (start.is_out_of_reach && !start.retry) {
    known->second.retry = std::make_shared<Reading>(
        archive_, view, start.extent, true,
        [this, view](Extent& extent) { note_start(view, extent); },
        [this, view](const std::optional<Error>&) { starts_.at(view).retry.reset(); });
  }
  pending.reads_start = !start.is_out_of_reach;
  return asker;
}

void Extents::note_start(const std::string& view, const Extent& extent) {
  if (starts_.size() == kMaxStarts && !starts_.contains(view)) starts_.clear();
  Start& start = starts_[view];
  start.is_out_of_reach = extent.is_start_unknown;
  if (!extent.is_start_unknown) start.extent = extent;
}

void Extents::settle(const std::string& view, const std::optional<Error>& error) {
  auto node = pending_.extract(view);
  Pending& pending = node.mapped();
  std::erase_if(known_, [this](const auto& entry) { return !remembered(entry.first); });
  if (Extent& extent = pending.extent; !error && extent.last != Version{}) {
    if (pending.reads_start) note_start(view, extent);
    if (const auto start = starts_.find(view); start != starts_.end()) {
      const Extent now = std::exchange(extent, start->second.extent);
      extent.last = now.last;
      extent.is_list = now.is_list;
    }
    known_[view] = {extent, env_.now()};
  }
  for (const auto& each : pending.askers) {
    if (const auto asker = each.lock()) {
      if (!error) asker->each(pending.extent);
      asker->done(error);
    }
  }
}

}  // namespace comove::history
