#include "users/sign_on_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "cluster/credentials.hpp"

namespace comove::users {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// What is said of a sound file once `right` in it has become `wrong`.
std::string complaint(const std::string& right, const std::string& wrong,
                      fs::perms permissions = fs::perms::owner_read) {
  std::string text = R"(issuer = "https://id.test"
client_id = "comove"
client_secret = "s"
[rights]
read = ["team:desks"]
)";
  text.replace(text.find(right), right.size(), wrong);
  const fs::path path = fs::temp_directory_path() / random_hex(8);
  std::ofstream(path) << text;
  fs::permissions(path, permissions);
  std::string said;
  try {
    load_sign_on(path);
  } catch (const Error& error) {
    said = error.what();
  }
  fs::remove(path);
  return said;
}

TEST(SignOnFile, EachMistakeIsNamed) {
  EXPECT_EQ(complaint("", ""), "");
  EXPECT_EQ(complaint("https://id.test", "http://localhost:8080"), "");
  EXPECT_EQ(complaint("read", "manage_all_views"), "");
  EXPECT_THAT(complaint("", "", fs::perms::all), HasSubstr("chmod o="));
  EXPECT_THAT(complaint("https", "http"), HasSubstr("starts with https://"));
  EXPECT_THAT(complaint("client_secret", "# client_secret"), HasSubstr("client_secret is missing"));
  EXPECT_THAT(complaint("team:desks", "desks"), HasSubstr("team:NAME"));
  EXPECT_THAT(complaint("read", "feed"), HasSubstr("feed"));
  EXPECT_THAT(complaint("[rights]", "[rights"), HasSubstr(":4: "));
}

}  // namespace
}  // namespace comove::users
