#include "log/storage/birthmark.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"

namespace comove::log {
namespace {

constexpr Duration kRenewalPeriod = 60s;

bool knows_births(Disk& disk) try {
  const std::vector<std::string> names = disk.list();
  return !names.empty() && disk.open(names.back())->birth_ns() != 0;
} catch (const Error&) {
  return false;
}

/// A file keeps its time of birth when it is renamed, so a crash leaves one true mark or the other.
void make(Disk& disk, wire::LogIdentity log) {
  const std::string draft = fmt::format("{}.new", kBirthmarkFile);
  const std::unique_ptr<File> file = disk.create(draft);
  file->write(0, fmt::format("{} {}\n", log, file->birth_ns()));
  file->sync();
  disk.rename(draft, kBirthmarkFile);
  disk.sync_names();
}

/// A copy that was put there while the replica ran stays a copy.
void renew(Disk& disk, wire::LogIdentity log) {
  if (std::ranges::binary_search(disk.list(), kBirthmarkFile) && !is_copy(disk, log)) {
    make(disk, log);
  }
}

void warn(std::string_view error) {
  spdlog::warn("log: a copy of this folder may not show: {}", error);
}

}  // namespace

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

Birthmark::~Birthmark() {
  if (!is_made_) return;
  try {
    renew(env_.disk(), log_);
  } catch (const std::exception& error) {
    warn(error.what());
  }
}

void Birthmark::poll(Lane& lane, wire::LogIdentity log) {
  log_ = log;
  if (!std::exchange(is_polled_, true) && knows_births(env_.disk())) due_ = env_.now();
  if (!due_ || env_.now() < *due_) return;
  due_.reset();
  attempt(
      lane, [&disk = env_.disk(), log, write = is_made_ ? renew : make] { write(disk, log); },
      [this](const std::string& error) {
        due_ = env_.now() + kRenewalPeriod;
        is_made_ |= error.empty();
        if (!error.empty()) warn(error);
      });
}

}  // namespace comove::log
