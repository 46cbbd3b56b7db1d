#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.hpp"
#include "comove/archive_files.pb.h"
#include "runtime/object_store.hpp"

namespace comove::archive {

using Message = google::protobuf::MessageLite;

/// The objects of one upload are named by its stem and these.
inline constexpr const char* kEntries = ".entries";
inline constexpr const char* kHistory = ".history";
inline constexpr const char* kIndex = ".index";
/// Everything is found through the indexes, and no gateway could make one again.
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
  /// Stores it, and reads it back. Blocks.
  void upload(ObjectStore& store) const;
};

/// The name of the second copy of an index.
std::string copy_of(const std::string& index);

/// Whether the whole object `content` has the blob.
bool holds(std::string_view content, const wire::ArchiveBlob& blob);

/// Returns the blob's size when unpacked. A damaged index is read from its copy. Blocks, and throws
/// Damage or the store's Error.
std::size_t fetch(ObjectStore& store, const wire::ArchiveBlob& blob, Message& message);

/// A store's blobs, of which it keeps those that were used last. Lanes may share it.
class Blobs {
 public:
  static constexpr std::size_t kCacheBytes = 64 << 20;

  explicit Blobs(std::shared_ptr<ObjectStore> store, std::size_t cache_bytes = kCacheBytes)
      : store_(std::move(store)), room_bytes_(static_cast<std::ptrdiff_t>(cache_bytes)) {}

  ObjectStore& store() const { return *store_; }

  /// As fetch().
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

  std::shared_ptr<ObjectStore> store_;
  std::mutex mutex_;
  std::ptrdiff_t room_bytes_;
  std::list<Cached> by_use_;
  std::map<Key, std::list<Cached>::iterator> by_key_;
};

}  // namespace comove::archive
