#include "history/extent.hpp"

#include <utility>

#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::history {
namespace {

constexpr std::size_t kMaxBeginnings = 20'000;

}  // namespace

/// One extent's queries, made one after the other.
class Extents::Reading {
 public:
  /// `beginning` is the view's very first result, or 0 if that is not known.
  Reading(Archive& archive, std::string view, Version beginning, Archive::Each<Extent> each,
          Archive::Done done)
      : archive_(archive),
        view_(std::move(view)),
        beginning_(beginning),
        each_(std::move(each)),
        done_(std::move(done)) {
    const auto take = [this](wire::Result& last) {
      extent_.last = to_version(last.version());
      extent_.is_list = last.definition() != 0;
    };
    query_ = archive_.newest_result(view_, Version::max(), take, then([this] { find_first(); }));
  }

 private:
  Archive::Done then(std::function<void()> next) {
    return [done = done_, next = std::move(next)](const std::optional<Error>& error) {
      error ? done(error) : next();
    };
  }

  void find_first() {
    if (extent_.last == Version{}) return finish();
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

  void finish() {
    each_(extent_);
    // It may destroy us.
    std::exchange(done_, {})(std::nullopt);
  }

  Archive& archive_;
  std::string view_;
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
  if (!pending.reading) {
    const auto beginning = beginnings_.find(view);
    pending.reading = std::make_shared<Reading>(
        archive_, view, beginning != beginnings_.end() ? beginning->second : Version{},
        [&pending](Extent& extent) { pending.extent = extent; },
        [this, view](const std::optional<Error>& error) { settle(view, error); });
  }
  return asker;
}

void Extents::settle(const std::string& view, const std::optional<Error>& error) {
  auto node = pending_.extract(view);
  Pending& pending = node.mapped();
  std::erase_if(known_, [this](const auto& entry) { return !remembered(entry.first); });
  if (!error && pending.extent.last != Version{}) known_[view] = {pending.extent, env_.now()};
  if (!error && pending.extent.first && !pending.extent.deleted_before) {
    if (beginnings_.size() == kMaxBeginnings) beginnings_.clear();
    beginnings_[view] = *pending.extent.first;
  }
  for (const auto& each : pending.askers) {
    if (const auto asker = each.lock()) {
      if (!error) asker->each(pending.extent);
      asker->done(error);
    }
  }
}

}  // namespace comove::history
