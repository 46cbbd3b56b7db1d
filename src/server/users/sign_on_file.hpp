#pragma once

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "users/keyring.hpp"

namespace comove::users {

/// The file that the cluster file names as credentials.sign_on. See docs/security.md.
struct SignOnFile {
  std::string issuer;
  std::string client_id;
  std::string client_secret;
  /// The path of the certificates that the provider's is checked by, or empty for the system's.
  std::string authority;
  std::string scopes = "openid";
  std::string user_claim = "sub";
  std::string teams_claim = "groups";
  Duration session_length = kMaxSessionLength;
  /// Who has each right, as is_among() takes it.
  std::vector<std::pair<Right, std::string>> grants;
};

/// Throws Error with the file, line and cause.
SignOnFile load_sign_on(const std::filesystem::path& path);

}  // namespace comove::users
