#include "log/storage/birthmark.hpp"

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"

namespace comove::log {

bool knows_births(Disk& disk) try {
  const std::vector<std::string> names = disk.list();
  return !names.empty() && disk.open(names.back())->birth_ns() != 0;
} catch (const Error&) {
  return false;
}

bool is_copy(Disk& disk, wire::LogIdentity log) try {
  constexpr std::size_t kMaxBytes = 64;
  if (!std::ranges::binary_search(disk.list(), kBirthmarkFile)) return false;
  const std::unique_ptr<File> file = disk.open(kBirthmarkFile);
  const std::string text = file->read(0, kMaxBytes);
  std::istringstream words(text);
  wire::LogIdentity marked = 0;
  std::int64_t birth_ns = 0;
  // A crash may have cut it short.
  if (!text.ends_with('\n') || !(words >> marked >> birth_ns) || marked != log) return false;
  return birth_ns != 0 && file->birth_ns() != 0 && file->birth_ns() != birth_ns;
} catch (const Error&) {
  return false;
}

void make_birthmark(Disk& disk, wire::LogIdentity log) {
  remove_file(disk, kBirthmarkFile);
  const std::unique_ptr<File> file = disk.create(kBirthmarkFile);
  file->write(0, fmt::format("{} {}\n", log, file->birth_ns()));
  file->sync();
  disk.sync_names();
}

}  // namespace comove::log
