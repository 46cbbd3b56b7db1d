#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk.hpp"

namespace comove {

/// Creates the folder durably if it is missing, and locks it. Throws Error if another process has
/// it. Whatever an earlier process left unsynced there is synced first.
std::unique_ptr<Disk> open_folder(const std::filesystem::path& folder);

/// The same for a folder that must exist, and may be read-only. Its files cannot be written.
std::unique_ptr<Disk> open_folder_to_read(const std::filesystem::path& folder);

/// Whether open_folder() would find any. Folders within it, such as `lost+found`, do not count.
bool has_files(const std::filesystem::path& folder);

/// Whether it has been opened by one of these functions, and not yet closed.
bool is_folder_in_use(const std::filesystem::path& folder);

/// Makes its files those of its parent, which the caller has open, and which has none of their
/// names. If this is interrupted, the next open_folder() of the parent finishes it.
void move_up_folder(const std::filesystem::path& folder);

/// Files for a folder that has none, which get there all at once or not at all. They are written
/// within it, since it may be a mount point. The folder is locked meanwhile.
class FolderDraft {
 public:
  explicit FolderDraft(std::filesystem::path folder);
  FolderDraft(const FolderDraft&) = delete;
  FolderDraft& operator=(const FolderDraft&) = delete;
  ~FolderDraft();

  Disk& disk() { return *disk_; }
  const std::filesystem::path& folder() const { return folder_; }
  /// The files must have been synced. If this is interrupted, the next open_folder() finishes it.
  void publish();

 private:
  std::filesystem::path folder_;
  bool is_new_;
  std::unique_ptr<Disk> lock_;
  std::unique_ptr<Disk> disk_;
};

}  // namespace comove
