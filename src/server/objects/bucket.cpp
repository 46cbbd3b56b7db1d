#include "objects/bucket.hpp"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <utility>

#include "base/error.hpp"

namespace comove::objects {
namespace {

/// A call fails once next to nothing has moved for this long, however large its object is.
constexpr long kPatienceSeconds = 20;
constexpr long kLeastBytesPerSecond = 1024;
constexpr std::uint64_t kMaxErrorBytes = 64 << 10;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::string sha256(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

struct Call {
  const char* method = "GET";
  std::optional<std::string_view> body;
  std::string range;
  std::uint64_t expected_bytes = 0;
};

struct Answer {
  std::uint64_t max_bytes = 0;
  long status = 0;
  std::string body;

  /// Such as NoSuchKey.
  std::string code() const {
    constexpr std::string_view kTag = "<Code>";
    const std::size_t tag = body.find(kTag);
    if (tag == std::string::npos) return {};
    const std::size_t start = tag + kTag.size();
    return body.substr(start, std::min<std::size_t>(body.find('<', start) - start, 64));
  }
};

std::size_t collect(const char* bytes, std::size_t /*one*/, std::size_t size, Answer* answer) {
  return answer->body.append(bytes, size).size() <= answer->max_bytes ? size : 0;
}

int is_set(const std::atomic<bool>* flag, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *flag ? 1 : 0;
}

class Bucket final : public ObjectStore {
 public:
  Bucket(std::string url, const std::string& region)
      : url_(std::move(url)), signing_(fmt::format("aws:amz:{}:s3", region)) {}

  void put(const std::string& name, std::string_view content) override {
    require_success(name, call(name, {.method = "PUT", .body = content}));
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    Answer answer = call(
        name, {.range = fmt::format("{}-{}", offset, offset + bytes - 1), .expected_bytes = bytes});
    if (answer.status == 404 && answer.code() == "NoSuchKey") return {};
    if (answer.status == 416) return std::string();  // It ends before the offset.
    require_success(name, answer);
    return std::move(answer.body);
  }

  void remove(const std::string& name) override {
    const Answer answer = call(name, {.method = "DELETE"});
    if (answer.code() != "NoSuchKey") require_success(name, answer);
  }

  void interrupt() override { is_interrupted_ = true; }

 private:
  void require_success(const std::string& name, const Answer& answer) const {
    if (answer.status / 100 == 2) return;
    throw Error("{} answers {} {} for {}", url_, answer.status, answer.code(), name);
  }

  Answer call(const std::string& name, const Call& request) const {
    if (key_.empty() || secret_.empty()) {
      throw Error("{} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment", url_);
    }
    // Each thread keeps its connection open.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kCurl{curl_easy_init(),
                                                                                 curl_easy_cleanup};
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{
        curl_slist_append(nullptr, "Content-Type: application/octet-stream"), curl_slist_free_all};
    const auto add = [&](const std::string& line) {
      curl_slist_append(headers.get(), line.c_str());
    };
    add("x-amz-content-sha256: " + sha256(request.body.value_or("")));
    if (!session_.empty()) add("x-amz-security-token: " + session_);
    const auto set = [](CURLoption option, auto value) {
      curl_easy_setopt(kCurl.get(), option, value);
    };
    Answer answer{.max_bytes = request.expected_bytes + kMaxErrorBytes};
    set(CURLOPT_URL, fmt::format("{}/{}", url_, name).c_str());
    set(CURLOPT_PROTOCOLS_STR, "http,https");
    set(CURLOPT_CUSTOMREQUEST, request.method);
    set(CURLOPT_AWS_SIGV4, signing_.c_str());
    set(CURLOPT_USERNAME, key_.c_str());
    set(CURLOPT_PASSWORD, secret_.c_str());
    set(CURLOPT_HTTPHEADER, headers.get());
    if (!request.range.empty()) set(CURLOPT_RANGE, request.range.c_str());
    if (request.body) {
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
      set(CURLOPT_POSTFIELDS, request.body->data());
    }
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT, kPatienceSeconds);
    set(CURLOPT_LOW_SPEED_TIME, kPatienceSeconds);
    set(CURLOPT_LOW_SPEED_LIMIT, kLeastBytesPerSecond);
    set(CURLOPT_WRITEFUNCTION, collect);
    set(CURLOPT_WRITEDATA, &answer);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, is_set);
    set(CURLOPT_XFERINFODATA, &is_interrupted_);
    const CURLcode failure = curl_easy_perform(kCurl.get());
    curl_easy_getinfo(kCurl.get(), CURLINFO_RESPONSE_CODE, &answer.status);
    curl_easy_reset(kCurl.get());
    if (failure != CURLE_OK) throw Error("cannot reach {}: {}", url_, curl_easy_strerror(failure));
    return answer;
  }

  std::string url_;
  std::string signing_;
  std::string key_ = variable("AWS_ACCESS_KEY_ID");
  std::string secret_ = variable("AWS_SECRET_ACCESS_KEY");
  std::string session_ = variable("AWS_SESSION_TOKEN");
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> open_bucket(const std::string& url, const std::string& region) {
  return std::make_shared<Bucket>(url, region);
}

}  // namespace comove::objects
