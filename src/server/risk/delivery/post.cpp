#include "risk/delivery/post.hpp"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <curl/curl.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "risk/delivery/alert_json.hpp"
#include "screen/json.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;

constexpr long kConnectingMs = 5000;
constexpr long kPatienceMs = 15'000;
constexpr curl_off_t kLongestRetryAfterSeconds = 3600;
constexpr std::string_view kEncodedMark = "whsec_";

std::string signature(std::string_view secret, std::string_view text) {
  const std::string key = signing_key(secret);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return "v1," + absl::Base64Escape(digest);
}

json::object for_alertmanager(const Notice& notice, std::string_view cluster) {
  const wire::Alert& alert = *notice.alert;
  const json::object own = describe_alert(alert);
  json::object labels{{"alertname", "comove_" + std::string{own.at("kind").get_string()}},
                      {"cluster", cluster},
                      {"id", std::to_string(alert.id())}};
  for (const char* key : {"rule", "owner", "view", "book"}) {
    if (const json::value* value = own.if_contains(key)) labels[key] = *value;
  }
  json::object annotations{{"summary", own.at("text")},
                           {"version", std::to_string(alert.version())}};
  if (own.contains("group")) annotations["group"] = std::to_string(alert.group());
  // Alertmanager refuses an alert that ends before it starts.
  const absl::Time end = std::max(absl::FromUnixNanos(count(notice.ends_at)),
                                  absl::FromUnixMicros(static_cast<std::int64_t>(alert.id())));
  return {{"labels", labels},
          {"annotations", annotations},
          {"startsAt", own.at("time")},
          {"endsAt", absl::FormatTime("%FT%R:%E3SZ", end, absl::UTCTimeZone())}};
}

std::size_t discard(const char* /*bytes*/, std::size_t /*one*/, std::size_t size, void* /*to*/) {
  return size;
}

int is_stopped(const std::stop_token* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return stop->stop_requested() ? 1 : 0;
}

}  // namespace

std::string signing_key(std::string_view secret) {
  if (!secret.starts_with(kEncodedMark)) return std::string{secret};
  std::string key;
  if (!absl::Base64Unescape(std::string{secret.substr(kEncodedMark.size())}, &key)) {
    throw Error("a secret that starts with {} goes on in base64", kEncodedMark);
  }
  return key;
}

Post webhook_post(const wire::Destination& destination, std::span<const wire::Alert> alerts,
                  std::string_view cluster, UnixNanos now) {
  const std::string body = screen::compact(
      json::object{{"cluster", cluster}, {"alerts", screen::array_of(alerts, describe_alert)}});
  // Two destinations may be one receiver, and get different alerts between the same two.
  const std::string id = fmt::format("alerts_{}_{}_{:016x}", alerts.front().id(),
                                     alerts.back().id(), lists::stable_hash(body));
  const auto second = now.time_since_epoch() / 1s;
  const std::string text = fmt::format("{}.{}.{}", id, second, body);
  std::string signatures = signature(destination.secret(), text);
  if (!destination.second_secret().empty()) {
    signatures += " " + signature(destination.second_secret(), text);
  }
  return {destination.url(),
          body,
          {"webhook-id: " + id, fmt::format("webhook-timestamp: {}", second),
           "webhook-signature: " + signatures}};
}

Post alertmanager_post(const wire::Destination& destination, std::span<const Notice> notices,
                       std::string_view cluster) {
  const std::string& url = destination.url();
  const auto convert = [&](const Notice& notice) { return for_alertmanager(notice, cluster); };
  return {url.substr(0, url.find_last_not_of('/') + 1) + "/api/v2/alerts",
          screen::compact(screen::array_of(notices, convert))};
}

Reply send_by_http(const Post& post, const std::stop_token& stop) {
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kCurl{curl_easy_init(),
                                                                               curl_easy_cleanup};
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all};
  for (const std::string& header : post.headers) curl_slist_append(headers.get(), header.c_str());
  const auto set = [](CURLoption option, auto value) {
    curl_easy_setopt(kCurl.get(), option, value);
  };
  set(CURLOPT_URL, post.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT_MS, kConnectingMs);
  set(CURLOPT_TIMEOUT_MS, kPatienceMs);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_POSTFIELDS, post.body.c_str());
  set(CURLOPT_WRITEFUNCTION, discard);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, is_stopped);
  set(CURLOPT_XFERINFODATA, &stop);
  const CURLcode failure = curl_easy_perform(kCurl.get());
  long status = 0;
  curl_easy_getinfo(kCurl.get(), CURLINFO_RESPONSE_CODE, &status);
  curl_off_t wait_s = 0;
  curl_easy_getinfo(kCurl.get(), CURLINFO_RETRY_AFTER, &wait_s);
  curl_easy_reset(kCurl.get());
  if (failure != CURLE_OK) {
    return {.error = curl_easy_strerror(failure),
            .is_too_large = failure == CURLE_OPERATION_TIMEDOUT};
  }
  if (status / 100 == 2) return {};
  return {.error = fmt::format("it answers {}", status),
          .retry_after = 1s * std::clamp<curl_off_t>(wait_s, 0, kLongestRetryAfterSeconds),
          .is_overloaded = status == 429 || status == 502 || status == 504,
          .is_too_large = status == 413,
          .is_gone = status == 410};
}

}  // namespace comove::risk
