#include "objects/s3_client.hpp"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>
#include <random>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "objects/keys.hpp"

namespace comove::objects {
namespace {

using Clock = std::chrono::steady_clock;

/// A call fails once next to nothing has moved for this long, however large its object is.
constexpr long kStallSeconds = 20;
constexpr long kLeastBytesPerSecond = 1024;
constexpr std::uint64_t kMaxErrorBytes = 64 << 10;
constexpr std::size_t kMaxElementBytes = 200;
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 10s;
/// An object is rotten once it has failed alike this often and this long, or for all the patience.
constexpr int kFailuresOfRot = 4;
constexpr Duration kTimeOfRot = 10s;
constexpr std::size_t kMaxRotten = 4096;

std::string digest(const EVP_MD* kind, std::string_view text) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
  unsigned size = 0;
  if (EVP_Digest(text.data(), text.size(), bytes.data(), &size, kind, nullptr) != 1) {
    throw Error("OpenSSL offers no {}", EVP_MD_get0_name(kind));
  }
  return {bytes.begin(), bytes.begin() + size};
}

struct Sink {
  std::string& body;
  std::uint64_t max_bytes;
};

std::size_t collect(const char* bytes, std::size_t /*one*/, std::size_t size, Sink* sink) {
  return sink->body.append(bytes, size).size() <= sink->max_bytes ? size : 0;
}

int is_set(const std::atomic<bool>* flag, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *flag ? 1 : 0;
}

std::string header_of(CURL* curl, const char* name) {
  curl_header* found = nullptr;
  return curl_easy_header(curl, name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK ? found->value : "";
}

bool is_passing(const Answer& answer) {
  constexpr std::array kStatuses{408, 429, 500, 502, 503, 504};
  constexpr std::array<std::string_view, 4> kCodes{
      "RequestTimeout", "BadDigest", "OperationAborted", "ConditionalRequestConflict"};
  return std::ranges::count(kStatuses, answer.status) > 0 ||
         std::ranges::count(kCodes, answer.element("Code")) > 0;
}

/// A store that checks its own sums refuses a damaged object, or breaks off at the damage. S3's
/// SlowDown is about the rate of requests, and may be for only some names.
bool may_be_rot(const Request& request, const Answer& answer) {
  if (request.method != "GET" && request.method != "HEAD") return false;
  return answer.broken_at ||
         ((answer.status == 500 || answer.status == 503) && answer.element("Code") != "SlowDown");
}

}  // namespace

std::string Answer::element(std::string_view name) const {
  const std::string tag = fmt::format("<{}>", name);
  const std::size_t found = succeeded() ? std::string::npos : body.find(tag);
  if (found == std::string::npos) return {};
  const std::size_t start = found + tag.size();
  std::string text = body.substr(start, std::min(body.find('<', start) - start, kMaxElementBytes));
  std::ranges::replace_if(
      text, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
  return text;
}

Answer S3Client::call(const Request& request) {
  const Clock::time_point deadline = Clock::now() + patience_;
  const Clock::time_point rotten_from = Clock::now() + std::min(patience_, kTimeOfRot);
  const bool was_rotten = note_rot(request.target, false);
  bool has_moved = false;
  int failures = 0;
  std::optional<std::size_t> broken_at;
  for (Duration longest = kFirstPause;; longest = std::min(2 * longest, kLongestPause)) {
    const std::string signed_for = region();
    Answer answer = send(request, signed_for);
    if (answer.status != 0 || answer.broken_at) has_answered_ = true;
    if (std::exchange(broken_at, answer.broken_at) != answer.broken_at) failures = 0;
    failures = may_be_rot(request, answer) && answers_beside(request) ? failures + 1 : 0;
    if (was_rotten ? failures > 0 : failures >= kFailuresOfRot && Clock::now() >= rotten_from) {
      note_rot(request.target, true);
      return {.is_rotten = true};
    }
    if (!has_moved && take_region(answer) && region() != signed_for) {
      has_moved = true;
      continue;
    }
    const bool may_pass = answer.status == 0 ? has_answered_.load() : is_passing(answer);
    const bool is_in_doubt = failures > 0 && Clock::now() < deadline + kTimeOfRot;
    if (may_pass && !is_interrupted_ && (Clock::now() < deadline || is_in_doubt)) {
      pause(longest);
    } else if (answer.status == 0) {
      throw Error("cannot reach {}: {}", url_, answer.body);
    } else {
      return answer;
    }
  }
}

bool S3Client::answers_beside(const Request& failed) const {
  return send({.target = failed.target + ".absent"}, region()).element("Code") == "NoSuchKey";
}

bool S3Client::note_rot(const std::string& name, bool is_rotten) {
  const std::scoped_lock lock(mutex_);
  const bool was_rotten = rotten_.erase(name) > 0;
  if (is_rotten && rotten_.size() < kMaxRotten) rotten_.insert(name);
  return was_rotten;
}

std::string S3Client::region() const {
  const std::scoped_lock lock(mutex_);
  return region_;
}

bool S3Client::take_region(const Answer& refusal) {
  const std::string named = refusal.region.empty() ? refusal.element("Region") : refusal.region;
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
  if (refusal.succeeded() || named.empty() || !std::ranges::all_of(named, is_plain)) return false;
  const std::scoped_lock lock(mutex_);
  region_ = named;
  return true;
}

/// For a random part of that, so that many callers do not return at once.
void S3Client::pause(Duration longest) const {
  std::random_device entropy;
  const double share = std::uniform_real_distribution(0.5, 1.0)(entropy);
  const auto end = Clock::now() + longest * share;
  while (!is_interrupted_ && Clock::now() < end) std::this_thread::sleep_for(10ms);
}

Answer S3Client::send(const Request& request, const std::string& region) const {
  const Keys keys = find_keys(url_);
  // Each thread keeps its connection open.
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kCurl{curl_easy_init(),
                                                                               curl_easy_cleanup};
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{
      curl_slist_append(nullptr, "Content-Type: application/octet-stream"), curl_slist_free_all};
  const auto add = [&](const std::string& line) { curl_slist_append(headers.get(), line.c_str()); };
  add("x-amz-content-sha256: " +
      absl::BytesToHexString(digest(EVP_sha256(), request.body.value_or(""))));
  if (request.body) add("Content-MD5: " + absl::Base64Escape(digest(EVP_md5(), *request.body)));
  if (request.only_creates) add("If-None-Match: *");
  if (!keys.session.empty()) add("x-amz-security-token: " + keys.session);
  const auto set = [](CURLoption option, auto value) {
    curl_easy_setopt(kCurl.get(), option, value);
  };
  Answer answer;
  Sink sink{answer.body, request.expected_bytes + kMaxErrorBytes};
  set(CURLOPT_URL, fmt::format("{}/{}", url_, request.target).c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set(CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region).c_str());
  set(CURLOPT_USERNAME, keys.id.c_str());
  set(CURLOPT_PASSWORD, keys.secret.c_str());
  set(CURLOPT_HTTPHEADER, headers.get());
  if (const std::string authority = variable("AWS_CA_BUNDLE"); !authority.empty()) {
    set(CURLOPT_CAINFO, authority.c_str());
  }
  if (!request.range.empty()) set(CURLOPT_RANGE, request.range.c_str());
  if (request.body) {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
    set(CURLOPT_POSTFIELDS, request.body->data());
  }
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kStallSeconds);
  set(CURLOPT_LOW_SPEED_TIME, kStallSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, kLeastBytesPerSecond);
  set(CURLOPT_WRITEFUNCTION, collect);
  set(CURLOPT_WRITEDATA, &sink);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, is_set);
  set(CURLOPT_XFERINFODATA, &is_interrupted_);
  if (const CURLcode failure = curl_easy_perform(kCurl.get()); failure != CURLE_OK) {
    if (failure == CURLE_PARTIAL_FILE) answer.broken_at = answer.body.size();
    answer.body = curl_easy_strerror(failure);
  } else {
    curl_off_t length = 0;
    curl_easy_getinfo(kCurl.get(), CURLINFO_RESPONSE_CODE, &answer.status);
    curl_easy_getinfo(kCurl.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    answer.length = std::max<curl_off_t>(length, 0);
    answer.version = header_of(kCurl.get(), "x-amz-version-id");
    answer.region = header_of(kCurl.get(), "x-amz-bucket-region");
  }
  curl_easy_reset(kCurl.get());
  return answer;
}

}  // namespace comove::objects
