#include "log/storage/abandoned.hpp"

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "log/storage/blocks.hpp"

namespace comove::log {
namespace {

constexpr const char* kMarkFile = "abandoned";

}  // namespace

bool is_of_the_log(std::string_view name) {
  constexpr std::array kStarts{"vote",     "roster",   "checkpoint", "segment-",
                               "earlier-", "history-", "retained",   "attachments-"};
  return std::ranges::any_of(kStarts, [&](const char* start) { return name.starts_with(start); });
}

void mark_abandoned(Disk& disk) {
  disk.create(kMarkFile)->sync();
  disk.sync_names();
}

Disk& clear_if_abandoned(Disk& disk) {
  const std::vector<std::string> names = disk.list();
  if (!std::ranges::binary_search(names, kMarkFile)) return disk;
  disk.sync_names();
  for (const std::string& name : names) {
    if (is_of_the_log(name)) set_aside(disk, name);
  }
  remove_file(disk, kMarkFile);
  return disk;
}

}  // namespace comove::log
