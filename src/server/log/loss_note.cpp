#include "log/loss_note.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"

namespace comove::log {
namespace {

constexpr const char* kFile = "lost";
constexpr std::size_t kMaxBytes = 1024;
constexpr Duration kTendingPeriod = 1s;

bool has_note(Disk& disk) { return std::ranges::binary_search(disk.list(), kFile); }

std::string load(Disk& disk) {
  std::string text;
  try {
    text = disk.open(kFile)->read(0, kMaxBytes);
  } catch (const Error& failure) {
    spdlog::warn("log: {}", failure.what());
  }
  // Damage must not spoil the status that this goes into.
  std::erase_if(text, [](unsigned char each) { return each < ' ' || each > '~'; });
  return text.empty() ? "an earlier run found that" : text;
}

void store(Disk& disk, std::string_view evidence) {
  const std::unique_ptr<File> file = disk.create(kFile);
  file->write(0, fmt::format("{}\n", evidence));
  file->sync();
  disk.sync_names();
}

}  // namespace

LossNote::LossNote(Env& env, Lane& lane)
    : env_(env), lane_(lane), is_stored_(has_note(env.disk())) {
  set(is_stored_ ? load(env.disk()) : "");
}

void LossNote::take(std::string_view evidence) {
  if (!evidence_.empty()) return;
  set(std::string(evidence));
  tend();
}

void LossNote::take_now(std::string_view evidence) { store(env_.disk(), evidence); }

std::string LossNote::describe() const {
  if (evidence_.empty()) return {};
  return fmt::format(
      "{}. Restore from a newer folder or the archive, or feed those quotes again and delete the "
      "file `{}` in its folder",
      evidence_, kFile);
}

void LossNote::set(std::string evidence) {
  evidence_ = std::move(evidence);
  env_.metrics().set("log_lost_entries", evidence_.empty() ? 0 : 1);
  timer_.reset();
  if (evidence_.empty()) return;
  spdlog::error("log: confirmed entries are lost: {}", describe());
  timer_ = env_.every(kTendingPeriod, [this] { tend(); });
}

void LossNote::tend() {
  if (std::exchange(is_busy_, true)) return;
  const auto is_deleted = std::make_shared<bool>();
  const auto work = [&disk = env_.disk(), is_deleted, is_stored = is_stored_, text = evidence_] {
    if (!is_stored) store(disk, text);
    *is_deleted = !has_note(disk);
  };
  attempt(lane_, work, [this, is_deleted](const std::string& error) {
    is_busy_ = false;
    if (error.empty()) is_stored_ = !*is_deleted;
    if (*is_deleted) set({});
  });
}

}  // namespace comove::log
