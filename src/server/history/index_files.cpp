#include "history/index_files.hpp"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "events/detector.hpp"
#include "log/storage/blocks.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

constexpr int kFormat = 1;
constexpr std::string_view kPrefix = "index-";
constexpr const char* kPlaceFile = "index";
/// Beyond this the oldest periods go. It is a year of two views at a step of a second.
constexpr std::size_t kMaxFiles = 1 << 17;
/// A gateway may need the same disk.
constexpr std::uint64_t kReserveBytes = 1 << 30;
constexpr Duration kKeepUpPeriod = 1min;

std::string name_of(Version period, const std::string& view, std::string_view kind) {
  return fmt::format("{}{:012}-{:016x}.{}", kPrefix, count(period),
                     XXH3_64bits(view.data(), view.size()), kind);
}

Version untouched_from(const Extent& extent, std::chrono::seconds step) {
  if (!extent.first || !extent.whole_from) return Version::max();
  if (!extent.deleted_before && *extent.whole_from == Version{}) {
    return period_of(*extent.first, step);
  }
  return std::max(*extent.first, *extent.whole_from) + events::kEventLookbackSteps * step;
}

}  // namespace

bool ViewFiles::load(Version period, std::string_view kind,
                     const std::function<bool(File&)>& read) const try {
  return disk != nullptr && period >= whole_from && read(*disk->open(name_of(period, view, kind)));
} catch (const Error&) {
  return false;
}

/// A file is not synced, since a torn one is made again.
void ViewFiles::save(Version period, std::string_view kind, std::string_view bytes) const try {
  if (disk == nullptr || period < whole_from || disk->free_bytes() < kReserveBytes) return;
  static std::mutex saving;
  const std::scoped_lock lock(saving);
  log::Folder(*disk, {}).save(kPlaceFile, place);
  std::vector<std::string> names = disk->list();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kPrefix); });
  if (names.size() >= kMaxFiles) disk->remove(names.front());
  disk->create(name_of(period, view, kind))->write(0, bytes);
} catch (const Error& error) {
  spdlog::warn("cannot store the index of groups and events: {}", error.what());
}

IndexFiles::IndexFiles(Env& env, const Cluster& cluster, std::string_view name,
                       const publisher::Outlook& publisher, History& history, Disk* disk)
    : env_(env),
      cluster_(cluster),
      publisher_(publisher),
      history_(history),
      disk_(disk),
      name_(name) {
  if (disk != nullptr) log::Folder(*disk, {}).load(kPlaceFile, place_);
}

void IndexFiles::open(const Subject& subject, const std::function<void(const ViewFiles&)>& opened,
                      const Reply& failed) {
  waiting_.emplace_back([=, this](const std::optional<Error>& error) {
    if (error) return failed({Answer::Status::kUnavailable, error->what()});
    const auto take = [=, this, place = place_](const Extent& extent) {
      opened({disk_, subject.view,
              fmt::format("{} {} {} {}", kFormat, cluster_.id, place.origin(), subject.view), place,
              untouched_from(extent, subject.step)});
    };
    history_.extent(subject.view, take, failed);
  });
  if (waiting_.size() == 1) check_place();
}

/// The files are given up only once the log answers, so an outage costs none.
void IndexFiles::check_place() {
  if (!archive_) archive_.emplace(env_, cluster_, name_);
  wire::Summary known;
  known.mutable_place()->set_era(place_.era());
  known.mutable_place()->set_index(place_.index());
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
  place_.set_era(summary.place().era());
  place_.set_index(summary.place().index());
  if (place_.origin().empty())
    place_.set_origin(fmt::format("{} {}", place_.era(), place_.index()));
}

void IndexFiles::release(const std::optional<Error>& error) {
  for (const Archive::Done& done : std::exchange(waiting_, {})) done(error);
}

Handle IndexFiles::keep_up(std::function<void(const Range&)> index) {
  if (disk_ == nullptr) return nullptr;
  return env_.every(kKeepUpPeriod, [this, index = std::move(index)] {
    const wire::Settings* settings = publisher_.settings();
    if (settings == nullptr) return;
    const std::chrono::seconds step = wire::step_of(*settings);
    for (const wire::View& view : settings->views()) {
      const Version newest = publisher_.newest(view.name());
      const Version from = period_of(newest, step) - kPeriodSteps * step;
      if (from > Version{}) index({{view.name(), step, true, newest}, from, newest});
    }
  });
}

}  // namespace comove::history
