#pragma once

#include <string>
#include <string_view>

#include "users/sign_on_file.hpp"

namespace comove::users {

/// The user whom an ID token of OpenID Connect names, with the teams and rights that `file` gives.
/// `key_set` is the provider's, as JSON. Keys and addresses inside the token are never used.
///
/// Throws Error unless the provider has signed it for this client and `nonce`, and it is current.
Caller user_in(const std::string& id_token, std::string_view key_set, const SignOnFile& file,
               std::string_view nonce, UnixNanos now);

}  // namespace comove::users
