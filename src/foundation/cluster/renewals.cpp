#include "cluster/renewals.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"
#include "cluster/certificate_stack.hpp"
#include "cluster/file_keys.hpp"
#include "cluster/small_file.hpp"

namespace comove {
namespace {

/// Other nodes, with the same files, would otherwise refuse this one at their next call.
void require_vouched(const Certificates& files) {
  if (files.chain.empty()) return;
  const auto trusted = stack_of(files.authorities);
  const auto sent = stack_of(files.chain);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> path{X509_STORE_CTX_new(),
                                                                             X509_STORE_CTX_free};
  X509_STORE_CTX_init(path.get(), nullptr, files.chain[0].get(), sent.get());
  X509_STORE_CTX_set0_trusted_stack(path.get(), trusted.get());
  X509_STORE_CTX_set_flags(path.get(), X509_V_FLAG_NO_CHECK_TIME);
  const bool holds = X509_verify_cert(path.get()) == 1;
  ERR_clear_error();
  if (!holds) throw Error("the file of authorities lacks the one that signed the certificate");
}

}  // namespace

Certificates::Certificates(const Credentials& credentials)
    : authorities(read_certificates(credentials.authority)),
      chain(read_certificates(credentials.certificate)),
      expiry(find_expiry(credentials)) {
  if (!credentials.authority_file.empty() && authorities.empty()) {
    throw Error("cannot use the cluster's certificate or key: the authority is no certificate");
  }
  if (credentials.private_key.empty()) return;
  const std::unique_ptr<BIO, decltype(&BIO_free)> text{
      BIO_new_mem_buf(credentials.private_key.c_str(), -1), BIO_free};
  std::string no_password;
  key.reset(PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, no_password.data()),
            EVP_PKEY_free);
  const bool fits = key && !chain.empty() && X509_check_private_key(chain[0].get(), key.get()) == 1;
  ERR_clear_error();
  if (!fits)
    throw Error("cannot use the cluster's certificate or key: they do not belong together");
}

Renewals::Renewals(Credentials credentials)
    : seen_(std::move(credentials)), current_(std::make_shared<Certificates>(seen_)) {}

std::shared_ptr<const Certificates> Renewals::current() const {
  const std::scoped_lock lock(mutex_);
  if (const Instant now = std::chrono::steady_clock::now(); now >= looked_at_ + kLookEvery) {
    looked_at_ = now;
    look();
  }
  return current_;
}

void Renewals::look() const {
  bool has_changed = false;
  for (const file_keys::Credential& each : file_keys::kCredentials) {
    std::string& text = seen_.*each.text;
    if (each.source == nullptr || (seen_.*each.source).empty() || text.empty()) continue;
    try {
      std::string found = read_small_file(seen_.*each.source);
      if (found.empty() || found == text) continue;
      text = std::move(found);
      has_changed = true;
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  if (!has_changed) return;
  try {
    auto renewed = std::make_shared<const Certificates>(seen_);
    require_vouched(*renewed);
    current_ = std::move(renewed);
    spdlog::debug("took the renewed certificates");
  } catch (const Error& error) {
    spdlog::warn("{}; the earlier files stay in use", error.what());
  }
}

}  // namespace comove
