#include "objects/bucket.hpp"

#include <atomic>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <utility>

#include "base/error.hpp"
#include "objects/s3_client.hpp"

namespace comove::objects {
namespace {

/// A repeated request may leave a version, so an object can have a few.
constexpr int kMaxVersions = 8;

class Bucket final : public ObjectStore {
 public:
  Bucket(const std::string& url, const std::string& region, Duration patience)
      : client_(url, region, patience) {}

  void put(const std::string& name, std::string_view content) override {
    const std::string replaced = find_version(name);
    const Answer answer = call({.method = "PUT", .target = name, .body = content});
    require_success(name, answer);
    if (!answer.version.empty() && answer.version != replaced) remove_version(name, replaced);
  }

  void create(const std::string& name, std::string_view content) override {
    const Answer answer =
        call({.method = "PUT", .target = name, .body = content, .only_creates = true});
    if (answer.status == 501) return put(name, content);  // Older stores know no conditions.
    if (answer.status != 412) require_success(name, answer);
  }

  std::optional<std::uint64_t> size(const std::string& name) override {
    const Answer answer = call({.method = "HEAD", .target = name});
    if (answer.status == 404) return {};
    if (answer.is_rotten) return 0;
    require_success(name, answer);
    return answer.length;
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    Answer answer = call({.target = name,
                          .range = fmt::format("{}-{}", offset, offset + bytes - 1),
                          .expected_bytes = bytes});
    const std::string code = answer.element("Code");
    if (answer.status == 404 && code == "NoSuchKey") return {};
    if (answer.status == 416) return std::string();  // It ends before the offset.
    if (answer.is_rotten) return std::string();
    if (code == "InvalidObjectState") {
      throw ColdObject("{} has {} in cold storage: recall it first", client_.url(), name);
    }
    require_success(name, answer);
    return std::move(answer.body);
  }

  void remove(const std::string& name) override {
    for (int left = kMaxVersions; is_versioned_ && left > 0; --left) {
      const Answer found = call({.method = "HEAD", .target = name});
      if (found.status == 404) return;
      if (!remove_version(name, found.version)) break;
    }
    const Answer answer = call({.method = "DELETE", .target = name});
    if (answer.element("Code") != "NoSuchKey") require_success(name, answer);
  }

  void interrupt() override { client_.interrupt(); }

 private:
  Answer call(const Request& request) {
    Answer answer = client_.call(request);
    if (!answer.version.empty() && answer.version != "null") is_versioned_ = true;
    return answer;
  }

  std::string find_version(const std::string& name) {
    if (!is_versioned_) return {};
    const Answer found = call({.method = "HEAD", .target = name});
    return found.succeeded() ? found.version : "";
  }

  bool remove_version(const std::string& name, const std::string& version) {
    if (version.empty()) return false;
    const std::string id = boost::urls::encode(version, boost::urls::unreserved_chars);
    return call({.method = "DELETE", .target = fmt::format("{}?versionId={}", name, id)})
        .succeeded();
  }

  void require_success(const std::string& name, const Answer& answer) const {
    if (answer.succeeded()) return;
    std::string reason = answer.element("Message");
    if (answer.status / 100 == 3) {
      reason = fmt::format("the bucket is in region {}, so give the address {}", answer.region,
                           answer.element("Endpoint"));
    }
    throw Error("{} answers {} {} for {}{}{}", client_.url(), answer.status, answer.element("Code"),
                name, reason.empty() ? "" : ": ", reason);
  }

  S3Client client_;
  std::atomic<bool> is_versioned_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> open_bucket(const std::string& url, const std::string& region,
                                         Duration patience) {
  return std::make_shared<Bucket>(url, region, patience);
}

}  // namespace comove::objects
