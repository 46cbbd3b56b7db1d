#pragma once

#include <atomic>
#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "comove/archive_files.pb.h"
#include "runtime/object_store.hpp"

namespace comove::archive {

using Message = google::protobuf::MessageLite;
/// Places that have the same objects.
using Stores = std::vector<std::shared_ptr<ObjectStore>>;

/// For ObjectStore::get(): more than any object has.
inline constexpr std::uint64_t kWholeObject = std::uint64_t{1} << 40;

/// The objects of one upload are named by its stem and these.
inline constexpr const char* kEntries = ".entries";
inline constexpr const char* kHistory = ".history";
inline constexpr const char* kIndex = ".index";
/// Everything is found through the indexes, so each has a copy.
inline constexpr const char* kIndexCopy = ".index-copy";

/// The store answers, but lacks an object or has other bytes in it.
class Damage : public Error {
 public:
  using Error::Error;
};

/// An object that is being put together.
struct Draft {
  std::string name;
  std::string content;

  wire::ArchiveBlob add(const Message& message);
  /// Ends an index with its root, and with a checksum of all of it.
  wire::ArchiveBlob add_root(const wire::ArchiveRuns& root);
  /// Stores it, and reads it back. Blocks.
  void upload(ObjectStore& store) const;
};

/// The name of the second copy of an index.
std::string copy_of(const std::string& index);

/// The root in the index `name` or in its copy, whose bytes are `content`. Empty if any is damaged.
std::optional<wire::ArchiveBlob> root_in(const std::string& name, std::string_view content);

/// Whether the whole object `content` has the blob.
bool holds(std::string_view content, const wire::ArchiveBlob& blob);

using Get = decltype(&ObjectStore::get);

/// Returns the blob's size when unpacked. A damaged index is read from its copy. Blocks, and throws
/// Damage or the store's Error.
std::size_t fetch(ObjectStore& store, const wire::ArchiveBlob& blob, Message& message,
                  Get get = &ObjectStore::get);

/// The plan's one or two places.
Stores open_stores(const wire::ArchivePlan& plan, const OpenObjectStore& open);

/// 0 is the first place, and 1 the second.
const std::string& url_of(const wire::ArchivePlan& plan, std::size_t place);

/// Those of the plan's places that have missed no upload.
Stores without_lagging(Stores stores, const wire::ArchiveState& state);

/// An archive's blobs, of which it keeps those that were used last. Lanes may share it.
class Blobs {
 public:
  static constexpr std::size_t kCacheBytes = 64 << 20;

  explicit Blobs(Stores stores, std::size_t cache_bytes = kCacheBytes)
      : stores_(std::move(stores)), room_bytes_(static_cast<std::ptrdiff_t>(cache_bytes)) {}

  const Stores& stores() const { return stores_; }
  /// The same, with one that has just failed or been slow last.
  Stores by_preference() const;
  void interrupt() const {
    for (const auto& store : stores_) store->interrupt();
  }

  /// As archive::fetch(), from any place that has it. Only if none has is that Damage.
  std::size_t fetch(const wire::ArchiveBlob& blob, Message& message) const;

  /// The same, through the cache.
  template <typename Kind>
  std::shared_ptr<const Kind> get(const wire::ArchiveBlob& blob) {
    return std::static_pointer_cast<const Kind>(get(blob, std::make_shared<Kind>()));
  }

 private:
  using Key = std::pair<std::string, std::uint64_t>;
  struct Cached {
    Key key;
    std::shared_ptr<const Message> message;
    std::ptrdiff_t bytes = 0;
  };

  std::shared_ptr<const Message> get(const wire::ArchiveBlob& blob,
                                     const std::shared_ptr<Message>& blank);

  Stores stores_;
  mutable std::atomic<std::size_t> preferred_ = 0;
  std::mutex mutex_;
  std::ptrdiff_t room_bytes_;
  std::list<Cached> by_use_;
  std::map<Key, std::list<Cached>::iterator> by_key_;
};

}  // namespace comove::archive
