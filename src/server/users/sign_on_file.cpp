#include "users/sign_on_file.hpp"

#include <boost/url/parse.hpp>

#include "cluster/small_file.hpp"
#include "cluster/toml_section.hpp"

namespace comove::users {
namespace {

namespace fs = std::filesystem;

void require_issuer(const std::string& issuer) {
  const auto url = boost::urls::parse_uri(issuer);
  if (!url || (url->scheme() != "https" &&
               (url->scheme() != "http" || !is_loopback(url->host_address())))) {
    throw Error("issuer must be the provider's address, which starts with https://");
  }
}

void read_rights(TomlSection section, SignOnFile& file) {
  for (const Right right : {Right::kRead, Right::kCreate, Right::kReadAllBooks, Right::kExport,
                            Right::kOperate, Right::kManageAllViews}) {
    for (const std::string& whom : section.texts(to_string(right))) {
      if (whom != "everyone" && !whom.starts_with("user:") && !whom.starts_with("team:")) {
        throw section.error(to_string(right), "a right is for user:NAME, team:NAME or everyone");
      }
      file.grants.emplace_back(right, whom);
    }
  }
  section.refuse_unknown_keys();
}

}  // namespace

SignOnFile load_sign_on(const fs::path& path) try {
  const toml::table document = toml::parse(read_small_file(path), path.string());
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw Error("{0} is open to every user; run: chmod o= {0}", path.string());
  }
  TomlSection root(document);
  const auto required = [&](std::string_view key) {
    std::string text = root.text(key).value_or("");
    if (text.empty()) throw root.error(key, fmt::format("{} is missing", key));
    return text;
  };
  SignOnFile file{.issuer = required("issuer"),
                  .client_id = required("client_id"),
                  .client_secret = required("client_secret")};
  root.checking("issuer", [&] { require_issuer(file.issuer); });
  if (const auto authority = root.text("authority")) {
    file.authority = path.parent_path() / *authority;
    root.checking("authority", [&] { read_small_file(file.authority); });
  }
  for (const std::string& scope : root.texts("scopes")) file.scopes += " " + scope;
  file.user_claim = root.text("user_claim").value_or(file.user_claim);
  file.teams_claim = root.text("teams_claim").value_or(file.teams_claim);
  if (const auto hours = root.integer("session_hours", 1, kMaxSessionLength.count())) {
    file.session_length = std::chrono::hours{*hours};
  }
  const auto rights = root.section("rights");
  root.refuse_unknown_keys();
  if (!rights) throw root.error("rights", R"([rights] is missing, such as read = ["everyone"])");
  read_rights(*rights, file);
  return file;
} catch (const toml::parse_error& error) {
  throw Error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
}

}  // namespace comove::users
