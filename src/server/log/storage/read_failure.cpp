#include "log/storage/read_failure.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// A failure of the whole disk may end between a read and the look at another file.
constexpr int kTries = 3;

bool reads_a_small_file(Disk& disk) {
  return std::ranges::any_of(std::array{"vote", "roster"}, [&](const char* name) {
    try {
      const auto file = disk.open(name);
      file->forget_cache();
      return !file->read(0, 1).empty();
    } catch (const Error&) {
      return false;
    }
  });
}

}  // namespace

std::unique_ptr<File> open_if_there(Disk& disk, const std::string& name) {
  try {
    return disk.open(name);
  } catch (const Error&) {
    if (std::ranges::binary_search(disk.list(), name)) throw;
    return nullptr;
  }
}

bool try_read(Disk& disk, const std::function<void()>& read) {
  for (int tries = 0; tries < kTries; ++tries) {
    try {
      read();
      return true;
    } catch (const Error&) {
      if (!reads_a_small_file(disk)) throw;
    }
  }
  return false;
}

}  // namespace comove::log
