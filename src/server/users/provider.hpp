// Requests to the identity provider. They block, for a few seconds at most, and throw Error.
#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "users/sign_on_file.hpp"

namespace comove::users {

struct Endpoints {
  std::string authorization;
  std::string token;
  std::string keys;
  /// Empty if the provider has none.
  std::string user_info;
};

Endpoints discover(const SignOnFile& file);

struct Tokens {
  std::string id;
  std::string access;
};

/// Trades the code that the browser has brought back.
Tokens redeem(const SignOnFile& file, const Endpoints& endpoints, std::string_view code,
              std::string_view verifier, std::string_view redirect);

std::string fetch_keys(const SignOnFile& file, const Endpoints& endpoints);

/// The claims of the sign-on file's scopes, which need not be in the ID token. Empty if the file or
/// the provider has no such thing.
boost::json::object fetch_user_info(const SignOnFile& file, const Endpoints& endpoints,
                                    const Tokens& tokens);

/// NAME=VALUE&..., with the values percent-encoded.
std::string form_of(const std::vector<std::pair<std::string_view, std::string_view>>& fields);

/// Throws Error, naming `what`, unless the text is a JSON object.
boost::json::object parse_object(std::string_view text, std::string_view what);
/// Empty unless the field is a string.
std::string text_in(const boost::json::object& object, std::string_view key);

}  // namespace comove::users
