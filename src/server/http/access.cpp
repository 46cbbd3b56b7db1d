#include "http/access.hpp"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "screen/client.hpp"
#include "system/own_host.hpp"

namespace comove::http {
namespace {

using boost::beast::iequals;
using std::chrono::sys_seconds;

bool is_same_secret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

void collect(const Request& request, Field field, char separator, std::string_view prefix,
             std::vector<std::string_view>& found) {
  for (const std::string_view part : split(request, field, separator)) {
    if (iequals(part.substr(0, prefix.size()), prefix)) found.push_back(part.substr(prefix.size()));
  }
}

/// Those that the caller has put in the request itself, unlike a cookie.
std::vector<std::string_view> shown_secrets(const Request& request) {
  std::vector<std::string_view> found;
  collect(request, Field::authorization, '\n', "Bearer ", found);
  collect(request, Field::sec_websocket_protocol, ',', "ticket.", found);
  return found;
}

}  // namespace

Access::Access(const Cluster& cluster)
    : cluster_(cluster),
      scheme_(cluster.credentials.secured() ? "https://" : "http://"),
      // Cookies ignore ports, so two clusters on one host need two names.
      cookie_name_("__Host-comove-" + sign("cookie").substr(0, 8)) {
  std::string peers;
  for (const Address& address : screen::publisher_addresses(cluster)) {
    publishers_.push_back(scheme_ + screen::url_authority(address));
    if (address.port == (cluster.credentials.secured() ? 443 : 80)) {
      // As browsers write it.
      publishers_.back().erase(publishers_.back().rfind(':'));
    }
    origins_.push_back(publishers_.back());
    if (address.host == "127.0.0.1" || address.host == "localhost") {
      const char* alias = address.host == "localhost" ? "127.0.0.1" : "localhost";
      origins_.push_back(fmt::format("{}{}:{}", scheme_, alias, address.port));
    }
    peers += fmt::format(" {0} ws{1}", publishers_.back(), publishers_.back().substr(4));
  }
  page_policy_ = fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
      "connect-src 'self'{}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
      peers);
}

void Access::check_host(const Request& request) const {
  if (!is_own_host(cluster_, request[Field::host])) {
    throw Refusal(Status::forbidden,
                  "the Host header is not this cluster's; use the address in the cluster file, and "
                  "have any proxy send that as the Host");
  }
}

void Access::check_origin(const Request& request, UnixNanos now) const {
  const auto origin = request.find(Field::origin);
  if (origin == request.end() || is_own_origin(origin->value(), request[Field::host])) return;
  if (!expiry_of(shown_secrets(request), now)) {
    throw Refusal(Status::forbidden, "only pages from this cluster's publishers may read from it");
  }
}

bool Access::is_own_origin(std::string_view origin, std::string_view authority) const {
  return iequals(origin, scheme_ + std::string{authority}) ||
         std::ranges::any_of(origins_,
                             [&](const std::string& own) { return iequals(origin, own); });
}

std::optional<sys_seconds> Access::expiry_of(const std::vector<std::string_view>& secrets,
                                             UnixNanos now) const {
  const Credentials& credentials = cluster_.credentials;
  const auto second = std::chrono::floor<std::chrono::seconds>(now);
  for (const std::string_view secret : secrets) {
    if (is_same_secret(secret, credentials.secured() ? credentials.view_token : pass())) {
      return second + kSessionLength;
    }
    std::int64_t expiry = 0;
    std::from_chars(secret.data(), secret.data() + secret.size(), expiry);
    if (to_version(expiry) > second && is_same_secret(secret, ticket(to_version(expiry)))) {
      return to_version(expiry);
    }
  }
  return std::nullopt;
}

sys_seconds Access::authenticate(const Request& request, UnixNanos now) const {
  if (!cluster_.credentials.secured()) {
    return std::chrono::floor<std::chrono::seconds>(now) + kSessionLength;
  }
  std::vector<std::string_view> secrets = shown_secrets(request);
  collect(request, Field::cookie, ';', cookie_name_ + "=", secrets);
  if (const auto expiry = expiry_of(secrets, now)) return *expiry;
  throw Refusal(Status::unauthorized,
                "sign in, or send the cluster's view token as Authorization: Bearer");
}

std::string Access::ticket(sys_seconds expiry) const {
  return fmt::format("{}.{}", count(expiry), sign(fmt::format("ticket {}", count(expiry))));
}

std::string Access::cookie(std::optional<sys_seconds> expiry, UnixNanos now) const {
  const auto left = expiry ? std::chrono::floor<std::chrono::seconds>(*expiry - now) : 0s;
  return fmt::format("{}={}; Max-Age={}; Path=/; Secure; HttpOnly; SameSite=Strict", cookie_name_,
                     expiry ? ticket(*expiry) : "", left.count());
}

std::string Access::sign(std::string_view text) const {
  const Credentials& credentials = cluster_.credentials;
  const std::string& key = credentials.secured() ? credentials.view_token : cluster_.id;
  std::array<unsigned char, 32> digest{};
  const unsigned char* done = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                                   reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                                   digest.data(), nullptr);
  invariant(done != nullptr, "HMAC-SHA256 is available");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace comove::http
