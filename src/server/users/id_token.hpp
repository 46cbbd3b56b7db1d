#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <string>
#include <string_view>

#include "users/sign_on_file.hpp"

namespace comove::users {

/// The user whom an ID token of OpenID Connect names, with the teams and rights that `file` gives.
/// `key_set` is the provider's, as JSON. Keys and addresses inside the token are never used.
/// `user_info` is asked for the user or the teams if the token lacks them.
///
/// Throws Error unless the provider has signed it for this client and `nonce`, and it is current.
Caller user_in(const std::string& id_token, std::string_view key_set, const SignOnFile& file,
               std::string_view nonce, UnixNanos now,
               const std::function<boost::json::object()>& user_info = {});

}  // namespace comove::users
