#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace comove {

/// The object exists, but is in storage from which it must first be recalled.
class ColdObject : public Error {
 public:
  using Error::Error;
};

/// Named objects in S3-compatible storage or a folder. Calls block, and throw Error if the store
/// fails, so in a node they belong on a Lane. Different lanes may make them at once.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Atomically and durably creates or replaces the object. After a failure it may still do so.
  virtual void put(const std::string& name, std::string_view content) = 0;
  /// The same, but it leaves an object that exists as it is.
  virtual void create(const std::string& name, std::string_view content) = 0;
  /// Empty if there is no such object. It reads none of it, and may be 0 for a damaged one.
  virtual std::optional<std::uint64_t> size(const std::string& name) = 0;
  /// Up to `bytes` bytes, and fewer only at the object's end. Empty if there is no such object. One
  /// that keeps failing while the store answers is damaged, and gives no bytes.
  virtual std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                         std::uint64_t bytes) = 0;
  /// The same for a caller that has another place to ask, and so does not wait long.
  virtual std::optional<std::string> get_promptly(const std::string& name, std::uint64_t offset,
                                                  std::uint64_t bytes) {
    return get(name, offset, bytes);
  }
  /// It need not exist.
  virtual void remove(const std::string& name) = 0;
  /// Has calls that wait fail soon, now and from now on. It does not block.
  virtual void interrupt() {}
};

/// Does not block or throw. The store's calls do, if anything is wrong with the place.
using OpenObjectStore =
    std::function<std::shared_ptr<ObjectStore>(const std::string& url, const std::string& region)>;

}  // namespace comove
