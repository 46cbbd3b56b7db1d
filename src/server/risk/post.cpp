#include "risk/post.hpp"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "risk/json.hpp"
#include "screen/json.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;

constexpr long kPatienceMs = 5000;

std::string hmac(std::string_view key, std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

json::object for_alertmanager(const wire::Alert& alert, std::string_view cluster) {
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
  return {{"labels", labels}, {"annotations", annotations}, {"startsAt", own.at("time")}};
}

std::size_t discard(const char* /*bytes*/, std::size_t /*one*/, std::size_t size, void* /*to*/) {
  return size;
}

int is_stopped(const std::stop_token* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return stop->stop_requested() ? 1 : 0;
}

}  // namespace

Post post_of(const wire::Destination& destination, std::span<const wire::Alert* const> alerts,
             std::string_view cluster, UnixNanos now) {
  const std::string& url = destination.url();
  if (destination.kind() == wire::Destination::ALERTMANAGER) {
    const auto convert = [&](const wire::Alert* it) { return for_alertmanager(*it, cluster); };
    return {url.substr(0, url.find_last_not_of('/') + 1) + "/api/v2/alerts",
            screen::compact(screen::array_of(alerts, convert))};
  }
  const auto convert = [](const wire::Alert* alert) { return describe_alert(*alert); };
  const std::string body = screen::compact(
      json::object{{"cluster", cluster}, {"alerts", screen::array_of(alerts, convert)}});
  const auto second = now.time_since_epoch() / 1s;
  return {url, body,
          fmt::format("t={},v1={}", second,
                      hmac(destination.secret(), fmt::format("{}.{}", second, body)))};
}

std::string send_by_http(const Post& post, const std::stop_token& stop) {
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kCurl{curl_easy_init(),
                                                                               curl_easy_cleanup};
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all};
  // A header with no value is left out.
  curl_slist_append(headers.get(), ("Comove-Signature: " + post.signature).c_str());
  const auto set = [](CURLoption option, auto value) {
    curl_easy_setopt(kCurl.get(), option, value);
  };
  set(CURLOPT_URL, post.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_NOSIGNAL, 1L);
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
  curl_easy_reset(kCurl.get());
  if (failure != CURLE_OK) return curl_easy_strerror(failure);
  return status / 100 == 2 ? "" : fmt::format("it answers {}", status);
}

}  // namespace comove::risk
