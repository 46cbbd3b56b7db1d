#include "system/renewed_tls.hpp"

#include <openssl/ssl.h>

#include <span>

#include "cluster/certificate_stack.hpp"

namespace comove {
namespace {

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
