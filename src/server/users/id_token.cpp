#include "users/id_token.hpp"

#include <absl/strings/numbers.h>
#include <cjose/cjose.h>

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <memory>

#include "base/error.hpp"
#include "users/entries.hpp"
#include "users/provider.hpp"

namespace comove::users {
namespace {

namespace json = boost::json;

/// Only those with a public key, which no holder of the client's secret can sign with.
constexpr auto kAlgorithms = std::to_array<std::string_view>(
    {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"});
constexpr double kClockSkewS = 60;

/// A claim may be one text or a list of them.
std::vector<std::string> texts_in(const json::object& object, std::string_view key) {
  std::vector<std::string> texts;
  const json::value* value = object.if_contains(key);
  if (value == nullptr) return texts;
  for (const json::value& each : value->is_array() ? value->get_array() : json::array{*value}) {
    if (each.is_string()) texts.emplace_back(each.get_string());
  }
  return texts;
}

double number_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value != nullptr && value->is_number() ? value->to_number<double>() : 0;
}

/// Whether the claim is there and is not true. Some providers write it as text.
bool denies(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  if (value == nullptr || *value == true) return false;
  bool is_true = false;
  return !absl::SimpleAtob(text_in(object, key), &is_true) || !is_true;
}

bool is_signed_by(cjose_jws_t* token, const json::object& key, std::string_view algorithm) {
  if (text_in(key, "kty") != (algorithm.starts_with("ES") ? "EC" : "RSA") ||
      text_in(key, "use") == "enc") {
    return false;
  }
  const std::string text = json::serialize(key);
  const std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> imported{
      cjose_jwk_import(text.data(), text.size(), nullptr), cjose_jwk_release};
  return imported && cjose_jws_verify(token, imported.get(), nullptr);
}

json::object signed_claims(const std::string& id_token, std::string_view key_set) {
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> token{
      cjose_jws_import(id_token.data(), id_token.size(), nullptr), cjose_jws_release};
  const char* algorithm =
      token ? cjose_header_get(cjose_jws_get_protected(token.get()), "alg", nullptr) : nullptr;
  if (algorithm == nullptr || std::ranges::count(kAlgorithms, algorithm) == 0) {
    throw Error("the ID token is not signed with RSA or ECDSA");
  }
  const json::value keys = parse_object(key_set, "the provider's keys")["keys"];
  const auto has_signed = [&](const json::value& key) {
    return key.is_object() && is_signed_by(token.get(), key.get_object(), algorithm);
  };
  std::uint8_t* bytes = nullptr;
  std::size_t size = 0;
  if (!keys.is_array() || std::ranges::none_of(keys.get_array(), has_signed) ||
      !cjose_jws_get_plaintext(token.get(), &bytes, &size, nullptr)) {
    throw Error("the ID token is not signed by any of the provider's keys");
  }
  return parse_object({reinterpret_cast<const char*>(bytes), size}, "the ID token");
}

void check_claims(const json::object& claims, const SignOnFile& file, std::string_view nonce,
                  UnixNanos now) {
  if (text_in(claims, "iss") != file.issuer) throw Error("the ID token is of another issuer");
  const std::vector<std::string> audience = texts_in(claims, "aud");
  const bool names_party = audience.size() > 1 || claims.contains("azp");
  if (std::ranges::count(audience, file.client_id) == 0 ||
      (names_party && text_in(claims, "azp") != file.client_id)) {
    throw Error("the ID token is for another client");
  }
  const double second = std::chrono::duration<double>(now.time_since_epoch()).count();
  if (number_in(claims, "exp") + kClockSkewS < second ||
      number_in(claims, "nbf") - kClockSkewS > second) {
    throw Error("the ID token has expired or is not valid yet; check the clocks");
  }
  if (text_in(claims, "nonce") != nonce) throw Error("the ID token is of another sign-in");
}

void require_verified(const json::object& claims, const SignOnFile& file) {
  // The second is Microsoft Entra's, which sends neither unless it is set to.
  if (file.user_claim == "email" &&
      (denies(claims, "email_verified") || denies(claims, "xms_edov"))) {
    throw Error("the provider has not verified this email address");
  }
}

}  // namespace

Caller user_in(const std::string& id_token, std::string_view key_set, const SignOnFile& file,
               std::string_view nonce, UnixNanos now,
               const std::function<json::object()>& user_info) {
  json::object claims = signed_claims(id_token, key_set);
  check_claims(claims, file, nonce, now);
  require_verified(claims, file);
  if (user_info && !(claims.contains(file.user_claim) && claims.contains(file.teams_claim))) {
    const json::object more = user_info();
    if (!more.empty() && text_in(more, "sub") != text_in(claims, "sub")) {
      throw Error("the provider's UserInfo is of another user than the ID token");
    }
    require_verified(more, file);
    for (const auto& [name, value] : more) claims.emplace(name, value);
  }
  Caller user{.name = user_named("the ID token's claim " + file.user_claim,
                                 text_in(claims, file.user_claim)),
              .teams = texts_in(claims, file.teams_claim)};
  for (const auto& [right, whom] : file.grants) {
    if (is_among(user, whom)) user.rights.insert(right);
  }
  return user;
}

}  // namespace comove::users
