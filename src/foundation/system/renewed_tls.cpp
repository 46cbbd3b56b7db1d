#include "system/renewed_tls.hpp"

#include <openssl/ssl.h>

#include <span>

namespace comove {
namespace {

/// It only points to them.
auto stack_of(std::span<const Certificate> certificates) {
  constexpr auto kFree = [](STACK_OF(X509) * stack) { sk_X509_free(stack); };
  std::unique_ptr<STACK_OF(X509), decltype(kFree)> stack{sk_X509_new_null()};
  for (const Certificate& each : certificates) sk_X509_push(stack.get(), each.get());
  return stack;
}

int verify(X509_STORE_CTX* chain, void* renewals) {
  const auto current = static_cast<Renewals*>(renewals)->current();
  const auto trusted = stack_of(current->authorities);
  X509_STORE_CTX_set0_trusted_stack(chain, trusted.get());
  return X509_verify_cert(chain) > 0 ? 1 : 0;
}

int choose(SSL* call, void* renewals) {
  const auto current = static_cast<Renewals*>(renewals)->current();
  const auto signers = stack_of(std::span(current->chain).subspan(1));
  return SSL_use_cert_and_key(call, current->chain[0].get(), current->key.get(), signers.get(), 1);
}

}  // namespace

void trust_current_authorities(SSL_CTX* context, Renewals& renewals) {
  SSL_CTX_set_cert_verify_callback(context, &verify, &renewals);
}

void show_current_certificate(SSL_CTX* context, Renewals& renewals) {
  SSL_CTX_set_cert_cb(context, &choose, &renewals);
}

}  // namespace comove
