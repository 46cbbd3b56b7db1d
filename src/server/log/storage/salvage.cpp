#include "log/storage/salvage.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "wire/era.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kSectorBytes = 512;
/// A failing read is slow, so most of a file is taken in long ones.
constexpr std::size_t kStretchBytes = 256 << 10;

/// False if the system would not read that part.
bool read_into(std::string& content, File& file, std::uint64_t offset, std::size_t bytes) {
  try {
    const std::string part = file.read(offset, bytes);
    content.replace(offset, part.size(), part);
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// Whether the block at the front of `bytes` begins as an entry from `first` to `last` does. This
/// spares nearly every checksum, each of which could cover the rest of the file.
bool looks_like_entry(std::string_view bytes, Index first, Index last) {
  constexpr std::uint32_t kIndexTag = wire::LogEntry::kIndexFieldNumber << 3;
  constexpr std::uint32_t kTermTag = wire::LogEntry::kTermFieldNumber << 3;
  if (bytes.size() <= kPrefixBytes || bytes[kPrefixBytes] != char{kIndexTag}) return false;
  const std::string_view head = bytes.substr(kPrefixBytes + 1, 16);
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(head.data()),
                                               static_cast<int>(head.size()));
  std::uint64_t index = 0;
  return input.ReadVarint64(&index) && first <= index && index <= last &&
         input.ReadTag() == kTermTag;
}

}  // namespace

std::vector<Entries> read_set_aside(Disk& disk) {
  std::vector<Entries> files;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with("aside-") || !name.ends_with("-open")) continue;
    try {
      files.push_back(find_entries(read_around_bad_sectors(*disk.open(name))));
    } catch (const Error& error) {
      spdlog::warn("log: cannot read {}: {}", name, error.what());
    }
  }
  return files;
}

std::set<Position> find_ends(const std::vector<Entries>& files) {
  std::set<Position> ends;
  for (const Entries& file : files) {
    const auto last =
        std::find_if(file.rbegin(), file.rend(), [](const Entry& it) { return !it->barrier(); });
    if (last != file.rend()) ends.insert(position_of(**last));
  }
  return ends;
}

bool is_any_left_out(const std::set<Position>& ends, Term settled, Position last,
                     const Eras& eras) {
  return std::ranges::any_of(ends, [&](Position end) {
    return end.term > settled && (end > last || era_at(eras, end.index) > wire::era_of(end.term));
  });
}

std::string read_around_bad_sectors(File& file) {
  std::string content(file.size(), '\0');
  for (std::uint64_t at = 0; at < content.size(); at += kStretchBytes) {
    if (read_into(content, file, at, kStretchBytes)) continue;
    for (std::uint64_t sector = at; sector < at + kStretchBytes && sector < content.size();
         sector += kSectorBytes) {
      read_into(content, file, sector, kSectorBytes);
    }
  }
  return content;
}

Entries find_entries(std::string_view bytes, std::optional<Position> after) {
  Entries found;
  for (std::size_t skipped = 0; !bytes.empty();) {
    const Index first = after.value_or(kOrigin).index + 1;
    wire::LogEntry entry;
    if (looks_like_entry(bytes, first, after ? first + skipped / kPrefixBytes : ~Index{0}) &&
        take_block(bytes, entry)) {
      after = position_of(entry);
      found.push_back(share(std::move(entry)));
      skipped = 0;
    } else {
      bytes.remove_prefix(1);
      ++skipped;
    }
  }
  return found;
}

}  // namespace comove::log
