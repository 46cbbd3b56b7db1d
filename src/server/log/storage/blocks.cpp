#include "log/storage/blocks.hpp"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "comove/log_files.pb.h"
#include "log/storage/read_failure.hpp"

namespace comove::log {
namespace {

constexpr std::size_t kChecksumBytes = 8;

/// Covers the length as well as the body.
std::uint64_t checksum(const unsigned char* block, std::size_t body_bytes, std::string_view kind) {
  return XXH3_64bits_withSeed(block + kChecksumBytes, kPrefixBytes - kChecksumBytes + body_bytes,
                              kind.empty() ? 0 : XXH3_64bits(kind.data(), kind.size()));
}

}  // namespace

void move_aside(Disk& disk, const std::string& file, const std::string& name) {
  const std::vector<std::string> taken = disk.list();
  std::string free;
  for (int number = 1; free.empty() || std::ranges::binary_search(taken, free); ++number) {
    free = fmt::format("aside-{}-{}", number, name);
  }
  disk.rename(file, free);
  disk.sync_names();
  spdlog::warn("log: what cannot be used of {} is kept as {}", name, free);
}

void put_block(std::string& out, const Stored& message, std::string_view kind) {
  const std::size_t start = out.size();
  out.append(kPrefixBytes, '\0');
  message.AppendToString(&out);
  const std::size_t body_bytes = out.size() - start - kPrefixBytes;
  auto* block = reinterpret_cast<unsigned char*>(out.data() + start);
  boost::endian::store_little_u32(block + kChecksumBytes, static_cast<std::uint32_t>(body_bytes));
  boost::endian::store_little_u64(block, checksum(block, body_bytes, kind));
}

std::size_t block_bytes(const Stored& message) { return kPrefixBytes + message.ByteSizeLong(); }

std::size_t stated_block_bytes(std::string_view bytes) {
  if (bytes.size() < kPrefixBytes) return 0;
  const auto* block = reinterpret_cast<const unsigned char*>(bytes.data());
  return kPrefixBytes + boost::endian::load_little_u32(block + kChecksumBytes);
}

bool take_block(std::string_view& bytes, Stored& message, std::string_view kind) {
  if (bytes.size() < kPrefixBytes) {
    return false;
  }
  const auto* block = reinterpret_cast<const unsigned char*>(bytes.data());
  const std::size_t body_bytes = stated_block_bytes(bytes) - kPrefixBytes;
  if (body_bytes > bytes.size() - kPrefixBytes ||
      boost::endian::load_little_u64(block) != checksum(block, body_bytes, kind) ||
      !message.ParseFromArray(block + kPrefixBytes, static_cast<int>(body_bytes))) {
    return false;
  }
  bytes.remove_prefix(kPrefixBytes + body_bytes);
  return true;
}

Folder::Folder(Disk& disk, std::string cluster_id)
    : disk_(disk), cluster_id_(std::move(cluster_id)) {
  wire::FileHeader header;
  header.set_format(kFormat);
  header.set_cluster_id(cluster_id_);
  put_block(header_, header);
}

bool Folder::take_header(std::string_view& bytes, std::string_view name) const {
  wire::FileHeader header;
  if (!take_block(bytes, header)) {
    return false;
  }
  if (header.format() != kFormat) {
    throw Error("data file {} has format {}, but this comove reads format {}: run a newer comove",
                name, header.format(), kFormat);
  }
  if (header.cluster_id() != cluster_id_) {
    throw Error("data file {} belongs to cluster {}, not {}: give this node its own data folder",
                name, header.cluster_id(), cluster_id_);
  }
  return true;
}

void Folder::require_room(std::uint64_t reserve_bytes) const {
  if (disk_.free_bytes() < reserve_bytes) {
    throw Error("the disk is full (under {} MiB free): make room, or set a retention limit",
                reserve_bytes >> 20);
  }
}

void Folder::save(const std::string& name, const Stored& message) const {
  std::string bytes = header_;
  put_block(bytes, message, name);
  const std::string draft = name + ".new";
  const auto file = disk_.create(draft);
  file->write(0, bytes);
  file->sync();
  disk_.rename(draft, name);
  disk_.sync_names();
}

bool Folder::load(const std::string& name, Stored& message) const {
  const auto file = open_if_there(disk_, name);
  if (!file) return false;
  file->forget_cache();
  std::string content;
  if (!try_read(disk_, [&] { content = file->read(0, file->size()); })) return false;
  std::string_view bytes = content;
  return take_header(bytes, name) && take_block(bytes, message, name);
}

void remove_file(Disk& disk, const std::string& name) {
  try {
    disk.remove(name);
  } catch (const Error&) {
    // Only now, as a long log is slow to list.
    if (std::ranges::binary_search(disk.list(), name)) throw;
  }
  disk.sync_names();
}

void set_aside(Disk& disk, const std::string& name) { move_aside(disk, name, name); }

void set_aside(Disk& disk, const std::string& name, std::string_view content) {
  const std::string draft = "aside.new";
  const auto file = disk.create(draft);
  file->write(0, content);
  file->sync();
  move_aside(disk, draft, name);
}

void attempt(Lane& lane, std::function<void()> work,
             std::function<void(const std::string& error)> done) {
  auto error = std::make_shared<std::string>();
  lane.post(
      [error, work = std::move(work)] {
        try {
          work();
        } catch (const Error& failure) {
          *error = failure.what();
        }
      },
      [error, done = std::move(done)] { done(*error); });
}

}  // namespace comove::log
