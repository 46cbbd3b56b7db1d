#include "users/provider.hpp"

#include <curl/curl.h>

#include <boost/json/parse.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <memory>

#include "base/error.hpp"

namespace comove::users {
namespace {

constexpr long kPatienceMs = 5000;
constexpr std::size_t kMaxAnswerBytes = 1 << 20;
constexpr long kOk = 200;

std::string encoded(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::size_t append(const char* bytes, std::size_t /*one*/, std::size_t size, std::string* body) {
  if (body->size() + size > kMaxAnswerBytes) return 0;
  body->append(bytes, size);
  return size;
}

/// With a `form`, it is a POST with the client's secret.
std::string ask(const SignOnFile& file, const std::string& url, const std::string& form = {},
                const std::string& bearer = {}) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl{curl_easy_init(),
                                                                 curl_easy_cleanup};
  const auto set = [&](CURLoption option, auto value) {
    if (!curl || curl_easy_setopt(curl.get(), option, value) != CURLE_OK) {
      throw Error("cannot set up a request to {}", url);
    }
  };
  std::string body;
  set(CURLOPT_URL, url.c_str());
  const bool is_tls = file.issuer.starts_with("https");
  set(CURLOPT_PROTOCOLS_STR, is_tls ? "https" : "http");
  set(CURLOPT_USERAGENT, "comove");
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, kPatienceMs);
  set(CURLOPT_WRITEFUNCTION, append);
  set(CURLOPT_WRITEDATA, &body);
  if (!file.authority.empty()) {
    set(CURLOPT_CAINFO, file.authority.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // Or the system's would count too.
  }
  // The client's secret must not go to a proxy in the clear.
  if (!is_tls) set(CURLOPT_PROXY, "");
  if (!form.empty()) {
    set(CURLOPT_USERNAME, encoded(file.client_id).c_str());
    set(CURLOPT_PASSWORD, encoded(file.client_secret).c_str());
    set(CURLOPT_POSTFIELDS, form.c_str());
  }
  if (!bearer.empty()) {
    set(CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    set(CURLOPT_XOAUTH2_BEARER, bearer.c_str());
  }
  if (const CURLcode failure = curl_easy_perform(curl.get()); failure != CURLE_OK) {
    throw Error("cannot reach the provider at {}: {}", url, curl_easy_strerror(failure));
  }
  long status = 0;
  curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status == kOk) return body;
  boost::system::error_code ignored;
  const boost::json::value answer = boost::json::parse(body, ignored);
  throw Error("the provider at {} answers {} {}", url, status,
              answer.is_object() ? text_in(answer.get_object(), "error") : "");
}

}  // namespace

Endpoints discover(const SignOnFile& file) {
  const std::string base = file.issuer.substr(0, file.issuer.find_last_not_of('/') + 1);
  const boost::json::object found = parse_object(
      ask(file, base + "/.well-known/openid-configuration"), "the provider's configuration");
  if (const std::string issuer = text_in(found, "issuer"); issuer != file.issuer) {
    throw Error("the provider calls itself {}; put that in the sign-on file as issuer", issuer);
  }
  const auto address = [&](std::string_view key) {
    std::string url = text_in(found, key);
    if (!boost::urls::parse_uri(url)) throw Error("the provider's configuration has no {}", key);
    return url;
  };
  return {address("authorization_endpoint"), address("token_endpoint"), address("jwks_uri"),
          text_in(found, "userinfo_endpoint")};
}

Tokens redeem(const SignOnFile& file, const Endpoints& endpoints, std::string_view code,
              std::string_view verifier, std::string_view redirect) {
  const std::string form = form_of({{"grant_type", "authorization_code"},
                                    {"code", code},
                                    {"code_verifier", verifier},
                                    {"redirect_uri", redirect}});
  const auto answer = parse_object(ask(file, endpoints.token, form), "the provider's answer");
  return {text_in(answer, "id_token"), text_in(answer, "access_token")};
}

boost::json::object fetch_user_info(const SignOnFile& file, const Endpoints& endpoints,
                                    const Tokens& tokens) {
  if (file.scopes == "openid" || endpoints.user_info.empty() || tokens.access.empty()) return {};
  return parse_object(ask(file, endpoints.user_info, {}, tokens.access), "the provider's UserInfo");
}

std::string fetch_keys(const SignOnFile& file, const Endpoints& endpoints) {
  return ask(file, endpoints.keys);
}

std::string form_of(const std::vector<std::pair<std::string_view, std::string_view>>& fields) {
  std::string form;
  for (const auto& [name, value] : fields) {
    form += fmt::format("{}{}={}", form.empty() ? "" : "&", name, encoded(value));
  }
  return form;
}

boost::json::object parse_object(std::string_view text, std::string_view what) {
  boost::system::error_code error;
  boost::json::value parsed = boost::json::parse(text, error);
  if (!parsed.is_object()) throw Error("{} is not a JSON object", what);
  return std::move(parsed.get_object());
}

std::string text_in(const boost::json::object& object, std::string_view key) {
  const boost::json::value* value = object.if_contains(key);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

}  // namespace comove::users
