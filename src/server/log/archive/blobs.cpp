#include "log/archive/blobs.hpp"

#include <xxhash.h>

#include "log/storage/compression.hpp"

namespace comove::archive {
namespace {

/// Parsed, a message takes up to about this many times its size, and this much more.
constexpr std::size_t kParsedFactor = 2;
constexpr std::size_t kCachedBytes = 512;

bool matches(std::string_view bytes, const wire::ArchiveBlob& blob) {
  return bytes.size() == blob.bytes() && XXH3_64bits(bytes.data(), bytes.size()) == blob.hash();
}

}  // namespace

wire::ArchiveBlob Draft::add(const Message& message) {
  const std::string packed = log::compress(message);
  wire::ArchiveBlob blob;
  blob.set_object(name);
  blob.set_offset(content.size());
  blob.set_bytes(packed.size());
  blob.set_hash(XXH3_64bits(packed.data(), packed.size()));
  content += packed;
  return blob;
}

void Draft::upload(ObjectStore& store) const {
  store.put(name, content);
  if (store.get(name, 0, content.size() + 1) != content) {
    throw Error("the archive does not give {} back as it was written", name);
  }
}

std::string copy_of(const std::string& index) {
  return index.substr(0, index.rfind(kIndex)) + kIndexCopy;
}

bool holds(std::string_view content, const wire::ArchiveBlob& blob) {
  return blob.offset() <= content.size() &&
         matches(content.substr(blob.offset(), blob.bytes()), blob);
}

std::size_t fetch(ObjectStore& store, const wire::ArchiveBlob& blob, Message& message) {
  std::optional<std::string> packed = store.get(blob.object(), blob.offset(), blob.bytes());
  if ((!packed || !matches(*packed, blob)) && blob.object().ends_with(kIndex)) {
    packed = store.get(copy_of(blob.object()), blob.offset(), blob.bytes());
  }
  if (!packed) throw Damage("the archive lacks {}", blob.object());
  if (!matches(*packed, blob) || !log::expand(*packed, message)) {
    throw Damage("the archive has damaged {}", blob.object());
  }
  return message.ByteSizeLong();
}

std::shared_ptr<const Message> Blobs::get(const wire::ArchiveBlob& blob,
                                          const std::shared_ptr<Message>& blank) {
  const Key key{blob.object(), blob.offset()};
  std::unique_lock lock(mutex_);
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    by_use_.splice(by_use_.begin(), by_use_, found->second);
    return found->second->message;
  }
  lock.unlock();
  const std::size_t bytes = fetch(*store_, blob, *blank);
  lock.lock();
  if (by_key_.contains(key)) return blank;
  const auto cost = static_cast<std::ptrdiff_t>(bytes * kParsedFactor + kCachedBytes);
  by_key_[key] = by_use_.insert(by_use_.begin(), {key, blank, cost});
  for (room_bytes_ -= cost; room_bytes_ < 0; by_use_.pop_back()) {
    room_bytes_ += by_use_.back().bytes;
    by_key_.erase(by_use_.back().key);
  }
  return blank;
}

}  // namespace comove::archive
