#include "log/archive/blobs.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <exception>

#include "log/storage/compression.hpp"

namespace comove::archive {
namespace {

/// Parsed, a message takes up to about this many times its size, and this much more.
constexpr std::size_t kParsedFactor = 2;
constexpr std::size_t kCachedBytes = 512;

/// The end of an index.
struct Trailer {
  std::uint64_t root_offset = 0;
  std::uint64_t hash = 0;
};

std::uint64_t hash_index(std::string_view blobs, std::uint64_t root_offset) {
  return XXH3_64bits_withSeed(blobs.data(), blobs.size(), root_offset);
}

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

wire::ArchiveBlob Draft::add_root(const wire::ArchiveRuns& root) {
  wire::ArchiveBlob blob = add(root);
  const Trailer trailer{blob.offset(), hash_index(content, blob.offset())};
  content.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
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

std::optional<wire::ArchiveBlob> root_in(const std::string& name, std::string_view content) {
  Trailer trailer;
  if (content.size() < sizeof trailer) return {};
  content.remove_suffix(sizeof trailer);
  std::memcpy(&trailer, content.end(), sizeof trailer);
  if (trailer.root_offset > content.size() ||
      trailer.hash != hash_index(content, trailer.root_offset)) {
    return {};
  }
  content.remove_prefix(trailer.root_offset);
  wire::ArchiveBlob root;
  root.set_object(name);
  root.set_offset(trailer.root_offset);
  root.set_bytes(content.size());
  root.set_hash(XXH3_64bits(content.data(), content.size()));
  return root;
}

bool holds(std::string_view content, const wire::ArchiveBlob& blob) {
  return blob.offset() <= content.size() &&
         matches(content.substr(blob.offset(), blob.bytes()), blob);
}

std::size_t fetch(ObjectStore& store, const wire::ArchiveBlob& blob, Message& message, Get get) {
  std::optional<std::string> packed = (store.*get)(blob.object(), blob.offset(), blob.bytes());
  if ((!packed || !matches(*packed, blob)) && blob.object().ends_with(kIndex)) {
    packed = (store.*get)(copy_of(blob.object()), blob.offset(), blob.bytes());
  }
  if (!packed) throw Damage("the archive lacks {}", blob.object());
  if (!matches(*packed, blob) || !log::expand(*packed, message)) {
    throw Damage("the archive has damaged {}", blob.object());
  }
  return message.ByteSizeLong();
}

Stores open_stores(const wire::ArchivePlan& plan, const OpenObjectStore& open) {
  Stores stores{open(plan.url(), plan.region())};
  if (!plan.second_url().empty()) stores.push_back(open(plan.second_url(), plan.region()));
  return stores;
}

const std::string& url_of(const wire::ArchivePlan& plan, std::size_t place) {
  return place == 0 ? plan.url() : plan.second_url();
}

Stores without_lagging(Stores stores, const wire::ArchiveState& state) {
  if (!state.has_lag() || stores.size() < 2) return stores;
  return {stores[state.lag().place() == 0 ? 1 : 0]};
}

Stores Blobs::by_preference() const {
  Stores ordered = stores_;
  std::ranges::rotate(ordered, ordered.begin() + static_cast<std::ptrdiff_t>(preferred_.load()));
  return ordered;
}

std::size_t Blobs::fetch(const wire::ArchiveBlob& blob, Message& message) const {
  const std::size_t first = preferred_;
  std::size_t skipped = 0;
  std::exception_ptr failure;
  if (stores_.size() > 1) {
    try {
      return archive::fetch(*stores_[first], blob, message, &ObjectStore::get_promptly);
    } catch (const Damage&) {
      failure = std::current_exception();
      skipped = 1;
    } catch (const Error&) {
      preferred_ = (first + 1) % stores_.size();  // It is asked again, last.
    }
  }
  for (std::size_t turn = 1; turn + skipped <= stores_.size(); ++turn) {
    try {
      return archive::fetch(*stores_[(first + turn) % stores_.size()], blob, message);
    } catch (const Damage&) {
      if (!failure) failure = std::current_exception();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  std::rethrow_exception(failure);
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
  const std::size_t bytes = fetch(blob, *blank);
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
