#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "runtime/env.hpp"

namespace comove::log {

/// The version of every file of the log.
inline constexpr std::uint32_t kFormat = 1;

/// What comes before a block's message: its checksum and its length.
inline constexpr std::size_t kPrefixBytes = 12;

using Stored = google::protobuf::MessageLite;

/// Appends `message` as a block: a checksum, a length and the encoded message. The checksum also
/// covers `kind`, since one type of message often parses as another.
void put_block(std::string& out, const Stored& message, std::string_view kind = {});

/// How much put_block() appends.
std::size_t block_bytes(const Stored& message);

/// The size that the block at the front of `bytes` claims, or 0 if its prefix is cut short.
std::size_t stated_block_bytes(std::string_view bytes);

/// Decodes the block at the front of `bytes` and steps past it. False if it is torn or damaged.
bool take_block(std::string_view& bytes, Stored& message, std::string_view kind = {});

/// The data folder, and the cluster whose files it must hold. Calls block, as Disk's do.
class Folder {
 public:
  Folder(Disk& disk, std::string cluster_id);

  Disk& disk() const { return disk_; }

  /// The block that every file starts with.
  const std::string& header() const { return header_; }

  /// Steps past the header of file `name`. False if it is damaged; throws Error if it is sound but
  /// names another cluster or format.
  bool take_header(std::string_view& bytes, std::string_view name) const;

  /// Throws Error if less than `reserve_bytes` is free.
  void require_room(std::uint64_t reserve_bytes) const;

  /// Atomically and durably replaces a file of one message.
  void save(const std::string& name, const Stored& message) const;

  /// Reads such a file. False if it is missing or damaged. Throws as take_header() does, and
  /// for a failure that may pass.
  bool load(const std::string& name, Stored& message) const;

 private:
  Disk& disk_;
  std::string cluster_id_;
  std::string header_;
};

/// Removes the file, if it exists, and syncs: a crash cannot undo this yet keep a later change.
void remove_file(Disk& disk, const std::string& name);

/// Renames the file, so that the log ignores it from now on and nothing ever deletes it.
void set_aside(Disk& disk, const std::string& name);
/// The same, as if `file` had been called `name`.
void move_aside(Disk& disk, const std::string& file, const std::string& name);
/// Keeps `content`, which comes from the file `name`, in the same way.
void set_aside(Disk& disk, const std::string& name, std::string_view content);

/// Runs `work` on `lane`, and then `done` with the text of the Error that it threw, if any.
void attempt(Lane& lane, std::function<void()> work,
             std::function<void(const std::string& error)> done);

}  // namespace comove::log
