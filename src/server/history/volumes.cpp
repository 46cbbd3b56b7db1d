#include "history/volumes.hpp"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"

namespace comove::history {
namespace {

constexpr std::string_view kAnyPrefix = "index-";
constexpr std::string_view kPrefix = "index-v-";
constexpr int kVolumeDigits = 12;
constexpr const char* kPlaceFile = "index";
/// At a step of a second, this is four months of 800 views.
constexpr std::size_t kMaxFiles = 1 << 17;
/// A gateway may need the same disk. So the index leaves this free, and kFreeFactor times its own
/// size.
constexpr std::uint64_t kReserveBytes = 1 << 30;
constexpr std::uint64_t kFreeFactor = 4;
constexpr int kMeasuredAtOnce = 64;

/// Where a period is in its file. A wrong one only leads to a checksum that fails.
struct Slot {
  std::uint64_t offset = 0;
  std::uint32_t bytes = 0;
  /// Made from its seed.
  std::uint32_t tag = 0;
};
using Table = std::array<Slot, kVolumePeriods>;

std::uint32_t tag_of(const ViewFiles& files, Version period) {
  const std::string seed = files.seed_of(period);
  return static_cast<std::uint32_t>(XXH3_64bits(seed.data(), seed.size())) | 1;
}

std::string name_of(const ViewFiles& files, Version version, std::string_view kind) {
  return fmt::format("{}{:0{}}-{:016x}.{}", kPrefix, count(files.volume_of(version)), kVolumeDigits,
                     XXH3_64bits(files.view.data(), files.view.size()), kind);
}

Version volume_in(std::string_view name) {
  std::int64_t volume = 0;
  return absl::SimpleAtoi(std::string{name.substr(kPrefix.size(), kVolumeDigits)}, &volume)
             ? to_version(volume)
             : Version{};
}

Table table_of(File& file) {
  const std::string bytes = file.read(0, sizeof(Table));
  Table table;
  std::memcpy(table.data(), bytes.data(), bytes.size());
  return table;
}

std::unique_ptr<File> open_if_there(Disk& disk, const std::string& name) try {
  return disk.open(name);
} catch (const Error&) {
  return nullptr;
}

}  // namespace

wire::IndexPlace Volumes::saved_place() {
  wire::IndexPlace place;
  log::Folder(disk_, {}).load(kPlaceFile, place);
  return place;
}

bool Volumes::load(const ViewFiles& files, Version period, std::string_view kind,
                   const std::function<bool(const Reader&)>& read) try {
  const std::unique_ptr<File> file = disk_.open(name_of(files, period, kind));
  const Slot slot = table_of(*file).at(files.slot_of(period));
  if (slot.tag != tag_of(files, period) || slot.bytes > file->size()) return false;
  return read([&](std::uint64_t offset, std::size_t bytes) {
    offset = std::min<std::uint64_t>(offset, slot.bytes);
    return file->read(slot.offset + offset, std::min(bytes, slot.bytes - offset));
  });
} catch (const Error&) {
  return false;
}

void Volumes::save(const ViewFiles& files, Version period, std::string_view kind,
                   std::string_view bytes) try {
  const std::scoped_lock lock(mutex_);
  survey();
  make_room();
  if (files.volume_of(period) < floor_ || disk_.free_bytes() < kReserveBytes) return;
  if (files.check > saved_check_) {
    log::Folder(disk_, {}).save(kPlaceFile, files.place);
    saved_check_ = files.check;
  }
  const std::string name = name_of(files, period, kind);
  std::unique_ptr<File> file = open_if_there(disk_, name);
  if (!file) file = disk_.create(name);
  if (const std::uint64_t size = file->size(); size < sizeof(Table)) {
    file->write(size, std::string(sizeof(Table) - size, '\0'));
  }
  const Slot slot{file->size(), static_cast<std::uint32_t>(bytes.size()), tag_of(files, period)};
  file->write(slot.offset, bytes);
  const auto stored = std::bit_cast<std::array<char, sizeof slot>>(slot);
  file->write(files.slot_of(period) * sizeof slot, {stored.data(), stored.size()});
  set_size(name, slot.offset + slot.bytes);
} catch (const Error& error) {
  spdlog::warn("cannot store the index of groups and events: {}", error.what());
}

Volumes::Held Volumes::held(const ViewFiles& files, std::string_view kind, Version from,
                            Version to) try {
  Held held;
  const std::scoped_lock lock(mutex_);
  survey();
  // Each turn goes on to the next volume that any view has.
  for (auto next = sizes_->lower_bound(
           name_of(files, from, kind).substr(0, kPrefix.size() + kVolumeDigits));
       next != sizes_->end() && volume_in(next->first) <= to;
       next = sizes_->upper_bound(next->first.substr(0, kPrefix.size() + kVolumeDigits) + '~')) {
    const Version volume = volume_in(next->first);
    const std::string name = name_of(files, volume, kind);
    const auto file = sizes_->contains(name) ? open_if_there(disk_, name) : nullptr;
    if (!file) continue;
    const Table table = table_of(*file);
    for (int slot = 0; slot < kVolumePeriods; ++slot) {
      const Slot& each = table.at(slot);
      if (each.tag != 0 && each.tag == tag_of(files, volume + slot * files.period_length())) {
        held[volume] |= std::uint64_t{1} << slot;
      }
    }
  }
  return held;
} catch (const Error&) {
  return {};
}

Version Volumes::floor() {
  const std::scoped_lock lock(mutex_);
  return floor_;
}

void Volumes::survey() {
  if (!sizes_) {
    const std::vector<std::string> names = disk_.list();
    sizes_.emplace();
    for (const std::string& name : names) {
      if (!name.starts_with(kAnyPrefix)) continue;
      if (name.starts_with(kPrefix)) set_size(name, 0);
      unmeasured_.push_back(name);
    }
  }
  for (int i = 0; i < kMeasuredAtOnce && !unmeasured_.empty(); ++i) {
    const std::string name = std::move(unmeasured_.back());
    unmeasured_.pop_back();
    const std::unique_ptr<File> file = open_if_there(disk_, name);
    if (!file) continue;
    // Earlier releases had a file for each period.
    name.starts_with(kPrefix) ? set_size(name, file->size()) : disk_.remove(name);
  }
}

void Volumes::set_size(const std::string& name, std::uint64_t bytes) {
  bytes_ += bytes - std::exchange((*sizes_)[name], bytes);
}

void Volumes::make_room() {
  const auto is_full = [this] {
    return sizes_->size() >= kMaxFiles || kFreeFactor * bytes_ > disk_.free_bytes();
  };
  while (!sizes_->empty() && is_full()) {
    const auto oldest = sizes_->extract(sizes_->begin());
    bytes_ -= oldest.mapped();
    // The newest volume is always stored, so that a disk that has room again is used again.
    if (!sizes_->empty())
      floor_ = std::max(floor_,
                        std::min(volume_in(oldest.key()) + 1s, volume_in(sizes_->rbegin()->first)));
    if (open_if_there(disk_, oldest.key())) disk_.remove(oldest.key());
  }
}

}  // namespace comove::history
