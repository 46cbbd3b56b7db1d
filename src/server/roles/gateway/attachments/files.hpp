#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "log/storage/blocks.hpp"

namespace comove {

/// The revision of the change that holds an attachment, and its entry's key.
using AttachmentPlace = std::pair<std::uint64_t, std::string>;
using AttachmentBytes = std::map<AttachmentPlace, std::string>;

/// The files `attachments-N`, which hold what is still needed of the changes that retention has
/// deleted. A file never changes, and is removed only once what it is needed for is in another.
///
/// Every call blocks. It throws Error for a failure that may pass, and forgets what is damaged.
class AttachmentFiles {
 public:
  static bool are_in(Disk& disk);

  /// Reads every file, and changes none.
  explicit AttachmentFiles(log::Folder folder);

  /// In order, from that revision on. It stops at the end of a revision, once it has `most`.
  std::vector<AttachmentPlace> list(std::uint64_t from = 0, std::size_t most = SIZE_MAX) const;
  bool has(const AttachmentPlace& place) const { return spots_.contains(place); }
  std::optional<std::string> read(const AttachmentPlace& place);

  /// Durably adds those that it lacks.
  void add(const AttachmentBytes& attachments);

  /// Of each key in `present`, keeps that attachment, the last before the revision `kept_from`, and
  /// all later ones. Those are the ones that applied at any time which the log still has.
  void keep_needed(const Catalog::Attached& present, std::uint64_t kept_from);

  /// Reads the next files from the medium again.
  void scrub(std::size_t most);
  /// If damage has been found since the last call, those that it is known to have hit.
  std::optional<std::vector<AttachmentPlace>> take_damage() { return std::exchange(damage_, {}); }

 private:
  struct Spot {
    std::uint64_t file = 0;
    std::uint64_t offset = 0;
    std::size_t bytes = 0;
  };
  struct Stock {
    /// Of all its blocks, and of those that are in `spots_`.
    std::uint64_t bytes = 0;
    std::uint64_t used_bytes = 0;
    bool is_damaged = false;
  };
  using Spots = std::map<AttachmentPlace, Spot>;

  /// The sound blocks of a file.
  Spots scan(std::uint64_t number);
  void note(const AttachmentPlace& place, const Spot& spot);
  Spots::iterator forget(Spots::iterator spot);
  void scrub_next();
  void note_damage(std::uint64_t number);
  Spots::iterator lose(Spots::iterator spot);
  /// Writes one file with these and with what is used of `old`, which it then removes.
  void write(AttachmentBytes attachments, std::optional<std::uint64_t> old);

  log::Folder folder_;
  std::map<std::uint64_t, Stock> files_;
  Spots spots_;
  std::uint64_t last_number_ = 0;
  std::uint64_t scrubbed_ = 0;
  std::optional<std::vector<AttachmentPlace>> damage_;
};

}  // namespace comove
