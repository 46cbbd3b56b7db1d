#include "objects/keys.hpp"

#include <boost/property_tree/ini_parser.hpp>
#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove::objects {
namespace {

using boost::property_tree::ptree;

/// Empty if no file is named, and the usual one does not exist.
ptree read_credentials() {
  std::string path = variable("AWS_SHARED_CREDENTIALS_FILE");
  if (path.empty()) {
    path = variable("HOME") + "/.aws/credentials";
    if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return {};
  }
  std::istringstream text(read_small_file(path));
  ptree sections;
  try {
    boost::property_tree::read_ini(text, sections);
  } catch (const boost::property_tree::ini_parser_error& failure) {
    throw Error("{}:{}: {}", path, failure.line(), failure.message());
  }
  return sections;
}

Keys keys_in(const ptree& section) {
  return {section.get("aws_access_key_id", ""), section.get("aws_secret_access_key", ""),
          section.get("aws_session_token", "")};
}

}  // namespace

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

Keys find_keys(const std::string& url) {
  const ptree sections = read_credentials();
  Keys keys{variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"),
            variable("AWS_SESSION_TOKEN")};
  const std::string profile = variable("AWS_PROFILE");
  if (const auto found = sections.find(profile.empty() ? "default" : profile);
      keys.id.empty() && found != sections.not_found()) {
    keys = keys_in(found->second);
  }
  std::size_t longest = 0;
  for (const auto& [name, section] : sections) {
    const std::string start = name.ends_with('/') ? name : name + '/';
    if (start.size() <= longest || !(url + '/').starts_with(start)) continue;
    longest = start.size();
    keys = keys_in(section);
  }
  if (keys.id.empty() || keys.secret.empty()) {
    throw Error(
        "{} needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or name a file of them in "
        "AWS_SHARED_CREDENTIALS_FILE",
        url);
  }
  return keys;
}

}  // namespace comove::objects
