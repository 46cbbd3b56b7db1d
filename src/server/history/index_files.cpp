#include "history/index_files.hpp"

#include <algorithm>
#include <utility>

#include "events/detector.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

constexpr int kFormat = 2;
constexpr Duration kKeepUpPeriod = 10s;
/// More than any backfill makes in that time.
constexpr int kMostPeriodsAtOnce = 32;

Version untouched_from(const Extent& extent, std::chrono::seconds step) {
  if (!extent.first || !extent.whole_from) return Version::max();
  if (!extent.deleted_before && *extent.whole_from == Version{}) {
    return period_of(*extent.first, step);
  }
  return std::max(*extent.first, *extent.whole_from) + events::kEventLookbackSteps * step;
}

}  // namespace

IndexFiles::IndexFiles(Env& env, const Cluster& cluster, std::string_view name,
                       const publisher::Outlook& publisher, History& history, Disk* disk)
    : env_(env), cluster_(cluster), publisher_(publisher), history_(history), name_(name) {
  if (disk != nullptr) place_ = volumes_.emplace(*disk).saved_place();
}

void IndexFiles::open(const Subject& subject, const std::function<void(const ViewFiles&)>& opened,
                      const Reply& failed) {
  check([=, this](const std::optional<Error>& error) {
    if (error) return failed({Answer::Status::kUnavailable, error->what()});
    const auto take = [=, files = files_of(subject.view, subject.step)](const Extent& extent) {
      ViewFiles kept = files;
      kept.whole_from = untouched_from(extent, subject.step);
      opened(kept);
    };
    history_.extent(subject.view, take, failed);
  });
}

void IndexFiles::check(Archive::Done done) {
  waiting_.push_back(std::move(done));
  if (checking_.empty()) check_place();
}

ViewFiles IndexFiles::files_of(const std::string& view, std::chrono::seconds step) {
  return {volumes(), view,
          step,      fmt::format("{} {} {} {}", kFormat, cluster_.id, place_.origin(), view),
          place_,    checks_};
}

/// The files are given up only once the log answers, so an outage costs none.
void IndexFiles::check_place() {
  checking_ = std::exchange(waiting_, {});
  if (!archive_) archive_.emplace(env_, cluster_, name_);
  wire::Summary known;
  known.mutable_place()->set_era(place_.era());
  known.mutable_place()->set_index(place_.index());
  known.mutable_place()->set_log(place_.log());
  archive_->keep_to(known);
  const auto start_afresh = [this](const wire::Summary& now) {
    if (now.place().era() != place_.era()) place_.clear_origin();
    take_place(now);
  };
  const auto checked = [this, start_afresh](const std::optional<Error>& error) {
    if (!error) return release(error);
    archive_->keep_to({});
    reading_ = archive_->summary(start_afresh, std::bind_front(&IndexFiles::release, this));
  };
  reading_ = archive_->summary(std::bind_front(&IndexFiles::take_place, this), checked);
}

void IndexFiles::take_place(const wire::Summary& summary) {
  ++checks_;
  place_.set_era(summary.place().era());
  place_.set_index(summary.place().index());
  place_.set_log(summary.place().log());
  if (place_.origin().empty())
    place_.set_origin(fmt::format("{} {}", place_.era(), place_.index()));
}

void IndexFiles::release(const std::optional<Error>& error) {
  if (error) std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(checking_));
  for (const Archive::Done& done : checking_) done(error);
  checking_.clear();
  if (!waiting_.empty()) check_place();
}

Handle IndexFiles::keep_up(std::function<void(const Range&)> index) {
  if (!volumes_) return nullptr;
  return env_.every(kKeepUpPeriod, [this, index = std::move(index),
                                    marks = std::map<std::string, Version>{}]() mutable {
    const wire::Settings* settings = publisher_.settings();
    if (settings == nullptr) return;
    const std::chrono::seconds step = wire::step_of(*settings);
    for (const wire::View& view : settings->views()) {
      const Version newest = publisher_.newest(view.name());
      const auto [mark, is_new] = marks.try_emplace(view.name(), newest);
      if (!is_new && mark->second == newest) continue;
      const Version since = std::clamp(std::exchange(mark->second, newest),
                                       newest - kMostPeriodsAtOnce * kPeriodSteps * step, newest);
      const Version from = period_of(since, step) - kPeriodSteps * step;
      if (from > Version{}) index({{view.name(), step, true, newest}, from, newest});
    }
  });
}

}  // namespace comove::history
