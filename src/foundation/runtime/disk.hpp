#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

/// An open file. Every call blocks and throws Error on failure, so after start-up they belong on a
/// Lane. What was written since the last sync() may be lost in a crash, wholly or in part.
class File {
 public:
  virtual ~File() = default;
  virtual std::uint64_t size() = 0;
  /// Up to `bytes` bytes; fewer only at the end of the file.
  virtual std::string read(std::uint64_t offset, std::size_t bytes) = 0;
  /// Asks that the next reads of what has been synced come from the medium, and not from memory.
  virtual void forget_cache() = 0;
  virtual void write(std::uint64_t offset, std::string_view data) = 0;
  virtual void truncate(std::uint64_t bytes) = 0;
  /// After a failed sync the unsynced data may be gone even though a later sync succeeds.
  virtual void sync() = 0;
  /// False once the name by which it was opened is gone, or is another file's.
  virtual bool is_in_place() = 0;
  /// When the file system made it, in ns, or 0 if it does not say. A copy has a time of its own.
  virtual std::int64_t birth_ns() = 0;
};

/// One flat folder. Calls block and throw as File's do, and different lanes may make them at once.
/// A new, renamed or removed name survives a crash only after sync_names().
class Disk {
 public:
  virtual ~Disk() = default;
  /// Sorted.
  virtual std::vector<std::string> list() = 0;
  /// Throws if there is no such file.
  virtual std::unique_ptr<File> open(const std::string& name) = 0;
  /// An empty file, in place of any that had the name.
  virtual std::unique_ptr<File> create(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  virtual void sync_names() = 0;
  virtual std::uint64_t free_bytes() = 0;
};

}  // namespace comove
