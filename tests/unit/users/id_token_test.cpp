#include "users/id_token.hpp"

#include <absl/strings/escaping.h>
#include <cjose/cjose.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "base/error.hpp"

namespace comove::users {
namespace {

using testing::HasSubstr;
using Key = std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)>;

Key elliptic_key() {
  return {cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), cjose_jwk_release};
}

std::string key_set(const Key& key, bool with_secret = false) {
  const std::unique_ptr<char, cjose_dealloc_fn_t> text{
      cjose_jwk_to_json(key.get(), with_secret, nullptr), cjose_get_dealloc()};
  return fmt::format(R"({{"keys": [7, {{}}, {}]}})", text.get());
}

std::string claims(const boost::json::object& changes = {}) {
  boost::json::object all{
      {"iss", "https://id.test"}, {"aud", "comove"}, {"exp", 2000}, {"nonce", "n"}, {"sub", "ann"},
      {"groups", {"a", "risk"}}};
  for (const auto& [key, value] : changes) all[key] = value;
  return boost::json::serialize(all);
}

std::string sign(const Key& key, const std::string& text, const char* algorithm = "ES256") {
  const std::unique_ptr<cjose_header_t, decltype(&cjose_header_release)> header{
      cjose_header_new(nullptr), cjose_header_release};
  cjose_header_set(header.get(), "alg", algorithm, nullptr);
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> token{
      cjose_jws_sign(key.get(), header.get(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr),
      cjose_jws_release};
  const char* compact = nullptr;
  EXPECT_TRUE(cjose_jws_export(token.get(), &compact, nullptr));
  return compact;
}

class IdToken : public testing::Test {
 protected:
  Caller user(const std::string& token) const {
    return user_in(token, keys_, file_, "n", to_version(1000));
  }
  std::string refusal(const std::string& token) const try {
    return "accepted " + user(token).name;
  } catch (const Error& error) {
    return error.what();
  }

  Key key_ = elliptic_key();
  std::string keys_ = key_set(key_);
  SignOnFile file_{.issuer = "https://id.test",
                   .client_id = "comove",
                   .grants = {{Right::kRead, "everyone"},
                              {Right::kReadAllBooks, "team:risk"},
                              {Right::kOperate, "user:olga"}}};
};

TEST_F(IdToken, NamesAUserWhoseTeamsGiveRights) {
  const Caller ann = user(sign(key_, claims()));
  EXPECT_EQ(ann.name, "user:ann");
  EXPECT_THAT(ann.teams, testing::ElementsAre("a", "risk"));
  EXPECT_EQ(ann.rights, (Rights{Right::kRead, Right::kReadAllBooks}));
}

TEST_F(IdToken, TakesTheClaimsThatItLacksFromTheSameUsersUserInfo) {
  file_.user_claim = "email";
  const auto user_by = [&](const boost::json::object& info) {
    return user_in(sign(key_, claims()), keys_, file_, "n", to_version(1000), [&] { return info; });
  };
  const Caller ann = user_by({{"sub", "ann"}, {"email", "ann@firm.test"}, {"groups", "other"}});
  EXPECT_EQ(ann.name, "user:ann@firm.test");
  EXPECT_THAT(ann.teams, testing::ElementsAre("a", "risk"));
  EXPECT_THROW(user_by({{"sub", "bob"}, {"email", "bob@firm.test"}}), Error);
  EXPECT_THROW(user_by({{"sub", "ann"}, {"email", "a@firm.test"}, {"email_verified", false}}),
               Error);
}

TEST_F(IdToken, IsRefusedIfExpiredOrMeantForAnother) {
  const auto with = [&](const char* key, const boost::json::value& value) {
    boost::json::object changes;
    changes[key] = value;
    return refusal(sign(key_, claims(changes)));
  };
  EXPECT_THAT(with("exp", 900), HasSubstr("expired"));
  EXPECT_THAT(with("exp", nullptr), HasSubstr("expired"));
  EXPECT_THAT(with("nbf", 1100), HasSubstr("not valid yet"));
  EXPECT_THAT(with("iss", "https://other.test"), HasSubstr("another issuer"));
  EXPECT_THAT(with("aud", "mail"), HasSubstr("another client"));
  EXPECT_THAT(with("aud", boost::json::array{"comove", "mail"}), HasSubstr("another client"));
  EXPECT_THAT(with("azp", "mail"), HasSubstr("another client"));
  EXPECT_THAT(with("nonce", "m"), HasSubstr("another sign-in"));
  EXPECT_THAT(with("sub", ""), HasSubstr("claim sub"));
}

TEST_F(IdToken, MaySayInTextWhetherAnEmailAddressIsVerified) {
  file_.user_claim = "email";
  const auto with = [&](const boost::json::value& verified) {
    boost::json::object changes{{"email", "ann@example.com"}};
    changes["email_verified"] = verified;
    return refusal(sign(key_, claims(changes)));
  };
  EXPECT_EQ(with("true"), "accepted user:ann@example.com");
  EXPECT_EQ(with(true), "accepted user:ann@example.com");
  EXPECT_THAT(with("false"), HasSubstr("not verified"));
  EXPECT_THAT(with(false), HasSubstr("not verified"));
}

TEST_F(IdToken, NeedNotSayWhetherAnEmailAddressIsVerified) {
  file_.user_claim = "email";
  EXPECT_EQ(refusal(sign(key_, claims({{"email", "ann@example.com"}}))),
            "accepted user:ann@example.com");
}

TEST_F(IdToken, NamesNobodyByAnEmailAddressThatItCallsUnverified) {
  const auto with = [&](boost::json::object changes) {
    changes["email"] = "ann@example.com";
    return refusal(sign(key_, claims(changes)));
  };
  EXPECT_THAT(with({{"email_verified", false}}), HasSubstr("accepted"));
  file_.user_claim = "email";
  for (const char* claim : {"email_verified", "xms_edov"}) {
    for (const auto& no : boost::json::array{false, "false", "0", 0, "", nullptr}) {
      EXPECT_THAT(with({{claim, no}}), HasSubstr("not verified")) << claim << no;
    }
    for (const auto& yes : boost::json::array{true, "True", "1"}) {
      EXPECT_EQ(with({{claim, yes}}), "accepted user:ann@example.com") << claim << yes;
    }
  }
  EXPECT_THAT(with({{"email_verified", true}, {"xms_edov", false}}), HasSubstr("not verified"));
  EXPECT_THAT(with({{"email_verified", false}, {"xms_edov", true}}), HasSubstr("not verified"));
}

TEST_F(IdToken, IsRefusedUnlessTheProviderHasSignedIt) {
  const auto part = [](const std::string& text) { return absl::WebSafeBase64Escape(text); };
  const std::string good = sign(key_, claims());
  for (const std::string& token :
       {sign(elliptic_key(), claims()), part(R"({"alg":"none"})") + "." + part(claims()) + ".",
        good.substr(0, good.rfind('.') + 1),
        good.substr(0, good.find('.') + 1) + part(claims({{"sub", "olga"}})) +
            good.substr(good.rfind('.')),
        std::string(), std::string("..")}) {
    EXPECT_THAT(refusal(token), HasSubstr("not signed")) << token;
  }
  const Key shared{cjose_jwk_create_oct_random(256, nullptr), cjose_jwk_release};
  keys_ = key_set(shared, true);
  EXPECT_THAT(refusal(sign(shared, claims(), "HS256")), HasSubstr("not signed"));
}

}  // namespace
}  // namespace comove::users
