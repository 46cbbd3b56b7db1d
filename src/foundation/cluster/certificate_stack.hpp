#pragma once

#include <openssl/x509.h>

#include <memory>
#include <span>

#include "cluster/credentials.hpp"

namespace comove {

/// The list that OpenSSL takes. It only points to them.
inline auto stack_of(std::span<const Certificate> certificates) {
  constexpr auto kFree = [](STACK_OF(X509) * stack) { sk_X509_free(stack); };
  std::unique_ptr<STACK_OF(X509), decltype(kFree)> stack{sk_X509_new_null()};
  for (const Certificate& each : certificates) sk_X509_push(stack.get(), each.get());
  return stack;
}

}  // namespace comove
