#include "roles/gateway/attachments/files.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "comove/log.pb.h"
#include "log/storage/compression.hpp"
#include "log/storage/read_failure.hpp"

namespace comove {
namespace {

constexpr std::string_view kPrefix = "attachments-";
constexpr const char* kDraftName = "attachments.new";
/// A file grows to about this size. Each growth rewrites it.
constexpr std::size_t kFileBytes = 2 << 20;

std::string name_of(std::uint64_t number) { return fmt::format("{}{:016}", kPrefix, number); }

std::vector<std::uint64_t> list_numbers(Disk& disk) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : disk.list()) {
    std::uint64_t number = 0;
    if (name.starts_with(kPrefix) && absl::SimpleAtoi(name.substr(kPrefix.size()), &number) &&
        name == name_of(number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

/// Empty at a bad sector.
std::string read_part(Disk& disk, File& file, std::uint64_t offset, std::size_t bytes) {
  std::string part;
  log::try_read(disk, [&] { part = file.read(offset, bytes); });
  return part;
}

bool parse(std::string_view block, wire::LogEntry& entry) {
  return log::take_block(block, entry, kPrefix);
}

}  // namespace

bool AttachmentFiles::are_in(Disk& disk) { return !list_numbers(disk).empty(); }

AttachmentFiles::AttachmentFiles(log::Folder folder) : folder_(std::move(folder)) {
  for (const std::uint64_t number : list_numbers(folder_.disk())) {
    last_number_ = number;
    for (const auto& [place, spot] : scan(number)) note(place, spot);
  }
}

AttachmentFiles::Spots AttachmentFiles::scan(std::uint64_t number) {
  Disk& disk = folder_.disk();
  Stock& stock = files_[number];
  Spots found;
  const std::unique_ptr<File> file = log::open_if_there(disk, name_of(number));
  if (!file) {
    note_damage(number);
    return found;
  }
  file->forget_cache();
  const std::uint64_t size = file->size();
  std::uint64_t offset = folder_.header().size();
  bool is_sound = read_part(disk, *file, 0, offset) == folder_.header();
  stock.bytes = std::max(stock.bytes, size - std::min(size, offset));
  for (wire::LogEntry entry; offset < size;) {
    const std::size_t bytes =
        log::stated_block_bytes(read_part(disk, *file, offset, log::kPrefixBytes));
    if (bytes == 0 || bytes > size - offset) break;
    if (parse(read_part(disk, *file, offset, bytes), entry)) {
      found[{entry.key(), entry.stream()}] = {number, offset, bytes};
    } else {
      is_sound = false;
    }
    offset += bytes;
  }
  if (!is_sound || offset != folder_.header().size() + stock.bytes) note_damage(number);
  return found;
}

void AttachmentFiles::note(const AttachmentPlace& place, const Spot& spot) {
  if (const auto former = spots_.find(place); former != spots_.end()) forget(former);
  spots_[place] = spot;
  files_.at(spot.file).used_bytes += spot.bytes;
}

AttachmentFiles::Spots::iterator AttachmentFiles::forget(Spots::iterator spot) {
  files_.at(spot->second.file).used_bytes -= spot->second.bytes;
  return spots_.erase(spot);
}

void AttachmentFiles::note_damage(std::uint64_t number) {
  if (!damage_) damage_.emplace();
  if (std::exchange(files_.at(number).is_damaged, true)) return;
  spdlog::warn("log: {} is damaged", name_of(number));
}

AttachmentFiles::Spots::iterator AttachmentFiles::lose(Spots::iterator spot) {
  note_damage(spot->second.file);
  damage_->push_back(spot->first);
  return forget(spot);
}

std::vector<AttachmentPlace> AttachmentFiles::list(std::uint64_t from, std::size_t most) const {
  std::vector<AttachmentPlace> places;
  for (auto spot = spots_.lower_bound({from, {}}); spot != spots_.end(); ++spot) {
    if (places.size() >= most && spot->first.first != places.back().first) break;
    places.push_back(spot->first);
  }
  return places;
}

std::optional<std::string> AttachmentFiles::read(const AttachmentPlace& place) {
  const auto found = spots_.find(place);
  if (found == spots_.end()) return {};
  const Spot spot = found->second;
  Disk& disk = folder_.disk();
  const std::unique_ptr<File> file = log::open_if_there(disk, name_of(spot.file));
  wire::LogEntry entry;
  wire::LogEntry expanded;
  if (file && parse(read_part(disk, *file, spot.offset, spot.bytes), entry) &&
      AttachmentPlace{entry.key(), entry.stream()} == place &&
      log::expand(entry.payload(), expanded)) {
    return std::move(*expanded.mutable_payload());
  }
  lose(found);
  return {};
}

void AttachmentFiles::add(const AttachmentBytes& attachments) {
  AttachmentBytes batch;
  std::size_t bytes = 0;
  for (const auto& [place, attachment] : attachments) {
    if (has(place)) continue;
    batch[place] = attachment;
    bytes += attachment.size();
    if (bytes < kFileBytes) continue;
    write(std::exchange(batch, {}), {});
    bytes = 0;
  }
  if (batch.empty()) return;
  const auto smallest =
      std::ranges::min_element(files_, {}, [](const auto& it) { return it.second.used_bytes; });
  const bool joins = smallest != files_.end() && smallest->second.used_bytes < kFileBytes;
  write(std::move(batch), joins ? std::optional(smallest->first) : std::nullopt);
}

void AttachmentFiles::write(AttachmentBytes attachments, std::optional<std::uint64_t> old) {
  std::vector<AttachmentPlace> moved;
  for (const auto& [place, spot] : spots_) {
    if (spot.file == old) moved.push_back(place);
  }
  for (const AttachmentPlace& place : moved) {
    if (auto bytes = read(place)) attachments[place] = std::move(*bytes);
  }
  Disk& disk = folder_.disk();
  if (!attachments.empty()) {
    const std::uint64_t number = ++last_number_;
    std::string content = folder_.header();
    Spots written;
    for (auto& [place, bytes] : attachments) {
      wire::LogEntry entry;
      entry.set_payload(std::move(bytes));
      // A segment may be all books, and is as large as the reserve of a full disk.
      entry.set_payload(log::compress(entry));
      entry.set_key(static_cast<std::int64_t>(place.first));
      entry.set_stream(place.second);
      written[place] = {number, content.size(), log::block_bytes(entry)};
      log::put_block(content, entry, kPrefix);
    }
    const std::unique_ptr<File> file = disk.create(kDraftName);
    file->write(0, content);
    file->sync();
    disk.rename(kDraftName, name_of(number));
    disk.sync_names();
    files_[number].bytes = content.size() - folder_.header().size();
    for (const auto& [place, spot] : written) note(place, spot);
  }
  if (!old) return;
  // Sound blocks may follow one whose length is damaged.
  if (files_.at(*old).is_damaged && log::open_if_there(disk, name_of(*old))) {
    log::set_aside(disk, name_of(*old));
  } else {
    log::remove_file(disk, name_of(*old));
  }
  files_.erase(*old);
}

void AttachmentFiles::keep_needed(const Catalog::Attached& present, std::uint64_t kept_from) {
  absl::flat_hash_set<std::string_view, std::hash<std::string_view>, std::equal_to<>> unmet;
  for (const auto& [revision, key] : present) unmet.insert(key);
  const auto keys = unmet;
  for (auto spot = spots_.end(); spot != spots_.begin();) {
    const auto& [revision, key] = (--spot)->first;
    const bool is_needed = revision >= kept_from
                               ? keys.contains(key)
                               : unmet.erase(key) != 0 || present.find(spot->first) != nullptr;
    if (!is_needed) spot = forget(spot);
  }
  // Beyond the files that are half empty, one in each pass is enough for all to go in time.
  std::vector<std::uint64_t> due;
  for (const auto& [number, stock] : files_) {
    const bool is_due = stock.is_damaged || stock.used_bytes <= stock.bytes / 2;
    if (is_due || (due.empty() && stock.used_bytes < stock.bytes)) due.push_back(number);
  }
  for (const std::uint64_t number : due) write({}, number);
}

void AttachmentFiles::scrub(std::size_t most) {
  for (std::size_t left = std::min(most, files_.size()); left > 0; --left) scrub_next();
}

void AttachmentFiles::scrub_next() {
  const auto next = files_.upper_bound(scrubbed_);
  scrubbed_ = (next != files_.end() ? next : files_.begin())->first;
  const Spots sound = scan(scrubbed_);
  for (auto spot = spots_.begin(); spot != spots_.end();) {
    const bool is_lost = spot->second.file == scrubbed_ && !sound.contains(spot->first);
    spot = is_lost ? lose(spot) : std::next(spot);
  }
}

}  // namespace comove
