#include "synced_file.hpp"

#include <utility>

#include "log/storage/blocks.hpp"

namespace comove::quorum {

SyncedFile::SyncedFile(Env& env, const std::function<void(Note&)>& on_stored)
    : file_(env.disk().list().empty() ? env.disk().create("notes") : env.disk().open("notes")),
      lane_(env.make_lane("sync")) {
  env.disk().sync_names();
  const std::string stored = file_->read(0, file_->size());
  std::string_view rest = stored;
  for (Note note; log::take_block(rest, note);) on_stored(note);
  size_ = stored.size() - rest.size();
  file_->truncate(size_);
}

void SyncedFile::append(const Note& note, std::function<void()> on_synced) {
  log::put_block(waiting_, note);
  if (on_synced) callbacks_.push_back(std::move(on_synced));
  flush();
}

void SyncedFile::flush() {
  if (syncing_ || waiting_.empty()) return;
  syncing_ = true;
  // A failed write or sync ends the process.
  lane_->post(
      [this, bytes = std::exchange(waiting_, {})] {
        file_->write(size_, bytes);
        file_->sync();
        size_ += bytes.size();
      },
      [this, callbacks = std::exchange(callbacks_, {})] {
        syncing_ = false;
        flush();
        for (const auto& callback : callbacks) callback();
      });
}

}  // namespace comove::quorum
