#pragma once

#include <openssl/types.h>

#include "cluster/renewals.hpp"

namespace comove {

// These have each handshake of `context` go by what is current. `renewals` outlives it.

void trust_current_authorities(SSL_CTX* context, Renewals& renewals);
void show_current_certificate(SSL_CTX* context, Renewals& renewals);

}  // namespace comove
