#include "cluster/credentials.hpp"

#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <set>

namespace comove {
namespace {

std::shared_ptr<X509> parse(const std::string& pem) {
  const std::shared_ptr<BIO> text(BIO_new_mem_buf(pem.c_str(), -1), BIO_free);
  return {PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free};
}

TEST(Credentials, CertificateNamesEveryHostAndOnlyItsAuthoritySignedIt) {
  const Credentials ours = create_credentials({"a.example", "192.0.2.7", "2001:db8::1"}, 30);
  const auto certificate = parse(ours.certificate);
  EXPECT_EQ(X509_check_host(certificate.get(), "a.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_host(certificate.get(), "b.example", 0, 0, nullptr), 0);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "192.0.2.7", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "2001:db8::1", 0), 1);
  EXPECT_EQ(X509_check_ca(certificate.get()), 0);

  const Credentials theirs = create_credentials({"a.example"}, 30);
  EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(parse(ours.authority).get())), 1);
  EXPECT_NE(X509_verify(certificate.get(), X509_get0_pubkey(parse(theirs.authority).get())), 1);
  const std::set tokens{ours.node_token, ours.feed_token, ours.view_token, theirs.view_token};
  EXPECT_EQ(tokens.size(), 4);
}

TEST(Credentials, TheLongestLifeIs825DaysWithBothEndsCounted) {
  const std::string pem = create_credentials({"a.example"}, kMaxCertificateDays).certificate;
  const auto certificate = parse(pem);
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, X509_get0_notBefore(certificate.get()),
                 X509_get0_notAfter(certificate.get()));
  EXPECT_EQ(days * 24h + (seconds + 1) * 1s, 825 * 24h);
}

std::int64_t days_left(const Credentials& credentials) {
  return (find_expiry(credentials).value_or(UnixNanos{}) - std::chrono::system_clock::now()) / 24h;
}

TEST(Credentials, ACertificateOfTheChainThatNoCallerUsesDoesNotCount) {
  const Credentials ours = create_credentials({"a.example"}, 30);
  const std::string spare = create_credentials({"a.example"}, 10).authority;
  EXPECT_EQ(days_left({.authority = ours.authority, .certificate = ours.certificate + spare}), 29);
  EXPECT_EQ(find_expiry({}), std::nullopt);
}

TEST(Credentials, ACertificateExpiresWithItsAuthorityAndNoOther) {
  const Credentials ours = create_credentials({"a.example"}, 30);
  const auto authority = parse(ours.authority);
  X509_gmtime_adj(X509_getm_notAfter(authority.get()), 20 * 86'400L - 60);
  i2d_re_X509_tbs(authority.get(), nullptr);
  const std::shared_ptr<BIO> text(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(text.get(), authority.get());
  std::string shorter(BIO_pending(text.get()), ' ');
  BIO_read(text.get(), shorter.data(), static_cast<int>(shorter.size()));

  const std::string other = create_credentials({"a.example"}, 10).authority;
  EXPECT_EQ(days_left({.authority = other + ours.authority, .certificate = ours.certificate}), 29);
  EXPECT_EQ(days_left({.authority = other + shorter, .certificate = ours.certificate}), 19);
  // A signer that the node sends counts, unless callers have their own copy.
  EXPECT_EQ(days_left({.authority = other, .certificate = ours.certificate + shorter}), 19);
  EXPECT_EQ(days_left({.authority = ours.authority, .certificate = ours.certificate + shorter}),
            29);
}

}  // namespace
}  // namespace comove
