#include "users/keyring.hpp"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/error.hpp"
#include "users/entries.hpp"

namespace comove::users {
namespace {

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

// A change of either token ends every session.
Keyring::Keyring(const Cluster& cluster)
    : credentials_(cluster.credentials),
      key_(credentials_.secured() ? credentials_.node_token + " " + credentials_.view_token
                                  : cluster.id) {}

std::optional<Caller> Keyring::holder_of_file(std::string_view secret) const {
  if (!credentials_.secured()) return Caller{.name = std::string(kAnyone), .is_unlimited = true};
  if (secret.empty()) return std::nullopt;
  if (is_same_secret(secret, credentials_.node_token)) {
    return Caller{.name = std::string(kNodeFile), .is_unlimited = true};
  }
  Caller caller;
  if (is_same_secret(secret, credentials_.view_token)) {
    caller = {.name = std::string(kViewFile), .rights = {Right::kRead, Right::kExport}};
  }
  // One secret may serve as both.
  if (is_same_secret(secret, credentials_.feed_token)) {
    if (caller.name.empty()) caller.name = kFeedFile;
    caller.rights.insert(Right::kFeed);
  }
  return caller.name.empty() ? std::nullopt : std::optional(caller);
}

Finding Keyring::identify(std::string_view secret, const Catalog* catalog, UnixNanos now) const {
  if (auto caller = holder_of_file(secret)) return {Verdict::kValid, std::move(*caller)};
  std::optional<Caller> caller;
  if (secret.starts_with(kTokenMark)) {
    if (catalog == nullptr) return {Verdict::kUndecided};
    const wire::CatalogEntry* entry = catalog->find(token_key(secret));
    if (entry == nullptr) {
      const wire::CatalogEntry* held = catalog->find(kHeldPrefix + token_key(secret));
      if (held != nullptr) caller = caller_in(held->value());
      return {.may_be_new = true, .is_held = caller && now < caller->until};
    }
    caller = caller_in(entry->value());
  } else if (const auto grant = unseal("ticket", secret)) {
    caller = caller_in(*grant);
  }
  if (!caller) return {};
  const Verdict verdict = verdict_on(*caller, catalog, now);
  if (verdict == Verdict::kValid) return {verdict, std::move(*caller)};
  // A session of a token may have begun at a node that knows more.
  return {.verdict = verdict,
          .may_be_new = verdict == Verdict::kEnded && caller->revision > catalog->revision(),
          .is_revoked = verdict == Verdict::kEnded && was_revoked(*caller, *catalog)};
}

std::string Keyring::ticket(const Caller& caller) const {
  invariant(!caller.session.empty() && !caller.is_unlimited, "a ticket is a limited session's");
  return seal("ticket", packed_grant_of(caller));
}

std::string Keyring::status_pass(const Caller& caller, UnixNanos now) const {
  return seal("ticket", grant_of({.name = caller.name, .since = now, .until = now + 10min}));
}

std::string Keyring::sign(std::string_view text) const {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  const unsigned char* done =
      HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()), bytes_of(text), text.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  invariant(done != nullptr, "HMAC-SHA256 is available");
  return absl::BytesToHexString(digest);
}

std::string Keyring::seal(std::string_view purpose, std::string_view bytes) const {
  const std::string text = absl::WebSafeBase64Escape(std::string(bytes));
  return text + "." + sign(fmt::format("{} {}", purpose, text));
}

std::optional<std::string> Keyring::unseal(std::string_view purpose,
                                           std::string_view sealed) const {
  const std::string text(sealed.substr(0, sealed.find('.')));
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || !is_same_secret(sealed, seal(purpose, bytes))) {
    return std::nullopt;
  }
  return bytes;
}

Verdict verdict_on(const Caller& caller, const Catalog* catalog, UnixNanos now) {
  if (!caller.is_revocable()) return now < caller.until ? Verdict::kValid : Verdict::kUnknown;
  if (catalog == nullptr) return Verdict::kUndecided;
  if (now >= caller.until) return Verdict::kUnknown;
  return has_ended(caller, *catalog) ? Verdict::kEnded : Verdict::kValid;
}

bool is_same_secret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string sha256(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(bytes_of(text), text.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace comove::users
