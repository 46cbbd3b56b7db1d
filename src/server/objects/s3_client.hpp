#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace comove::objects {

struct Request {
  std::string method = "GET";
  /// The object's name, and any query.
  std::string target;
  std::optional<std::string_view> body;
  /// The PUT is to fail if the object exists.
  bool only_creates = false;
  std::string range;
  std::uint64_t expected_bytes = 0;
};

struct Answer {
  long status = 0;
  std::string body;
  /// These three are from its headers.
  std::uint64_t length = 0;
  std::string version;
  std::string region;

  /// If the answer broke off: how much of its body had come.
  std::optional<std::size_t> broken_at;
  /// The object keeps failing to be read, while the store answers for others.
  bool is_rotten = false;

  bool succeeded() const { return status / 100 == 2; }
  /// The text of an element of an error, such as NoSuchKey in "Code".
  std::string element(std::string_view name) const;
};

/// Signs requests, and sends them to no address but `url`. Threads may share it.
class S3Client {
 public:
  /// A request that meets a passing error is repeated, with growing pauses, for `patience`.
  S3Client(std::string url, std::string region, Duration patience)
      : url_(std::move(url)), patience_(patience), region_(std::move(region)) {}

  const std::string& url() const { return url_; }

  /// Blocks. Throws Error if there is no answer. It goes over to any region that a refusal names.
  Answer call(const Request& request);
  /// As ObjectStore::interrupt().
  void interrupt() { is_interrupted_ = true; }

 private:
  /// Without an answer, the status is 0 and the body says why.
  Answer send(const Request& request, const std::string& region) const;
  /// Whether the store says at once that a name beside that of `failed` is no object's.
  bool answers_beside(const Request& failed) const;
  /// Remembers whether the object is rotten, and returns what was known of that.
  bool note_rot(const std::string& name, bool is_rotten);
  std::string region() const;
  bool take_region(const Answer& refusal);
  void pause(Duration longest) const;

  const std::string url_;
  const Duration patience_;
  mutable std::mutex mutex_;
  std::string region_;
  std::set<std::string> rotten_;
  /// Until then a failure to connect is more likely a wrong address than a passing error.
  std::atomic<bool> has_answered_ = false;
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace comove::objects
