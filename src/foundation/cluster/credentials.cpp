#include "cluster/credentials.hpp"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <iterator>
#include <memory>

#include "base/error.hpp"

namespace comove {
namespace {

constexpr std::size_t kTokenBytes = 24;
/// A certificate is valid from this long ago, for machines whose clocks are behind.
constexpr long kBackdatedS = 3600;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

/// OpenSSL fails with a null pointer or 0.
template <typename Result>
Result check(Result result) {
  if (result) return result;
  throw Error("cannot create credentials: {}", ERR_error_string(ERR_get_error(), nullptr));
}

Key make_key() { return {check(EVP_EC_gen("P-256")), EVP_PKEY_free}; }

Certificate begin_certificate(const std::string& name, const Key& key, int days) {
  Certificate certificate{check(X509_new()), X509_free};
  X509* raw = certificate.get();
  const std::uint64_t serial = std::stoull(random_hex(8), nullptr, 16);
  check(X509_set_version(raw, X509_VERSION_3));
  check(ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), serial));
  std::time_t start = std::time(nullptr) - kBackdatedS;
  check(X509_time_adj_ex(X509_getm_notBefore(raw), 0, 0, &start));
  // Both the first and the last second count towards its life.
  check(X509_time_adj_ex(X509_getm_notAfter(raw), days, -1, &start));
  check(X509_set_pubkey(raw, key.get()));
  check(X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "CN", MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                   0));
  return certificate;
}

void sign(const Certificate& subject, const Certificate& issuer, const Key& issuer_key,
          std::vector<std::pair<int, std::string>> extensions) {
  check(X509_set_issuer_name(subject.get(), X509_get_subject_name(issuer.get())));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.get(), subject.get(), nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [id, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension{
        check(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str())), X509_EXTENSION_free};
    check(X509_add_ext(subject.get(), extension.get(), -1));
  }
  check(X509_sign(subject.get(), issuer_key.get(), EVP_sha256()));
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    ASN1_OCTET_STRING* address = a2i_IPADDRESS(host.c_str());
    names.push_back((address != nullptr ? "IP:" : "DNS:") + host);
    ASN1_OCTET_STRING_free(address);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::string to_pem(const auto& write, const auto&... arguments) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory{check(BIO_new(BIO_s_mem())), BIO_free};
  check(write(memory.get(), arguments...));
  char* text = nullptr;
  const std::size_t bytes = BIO_get_mem_data(memory.get(), &text);
  return {text, bytes};
}

UnixNanos time_of(const ASN1_TIME* time) {
  std::tm parts{};
  check(ASN1_TIME_to_tm(time, &parts));
  // A certificate that never expires says 9999, which nanoseconds cannot hold.
  return UnixNanos{std::min(::timegm(&parts), Duration::max() / 1s) * 1s};
}

UnixNanos expiry_of(const Certificate& certificate) {
  return time_of(X509_get0_notAfter(certificate.get()));
}

}  // namespace

std::vector<Certificate> read_certificates(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text{check(BIO_new_mem_buf(pem.c_str(), -1)),
                                                       BIO_free};
  std::vector<Certificate> found;
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr)) {
    found.emplace_back(next, X509_free);
  }
  ERR_clear_error();  // The end of the text is reported as an error.
  return found;
}

Credentials create_credentials(const std::vector<std::string>& hosts, int days) {
  const Key authority_key = make_key();
  const Certificate authority =
      begin_certificate(std::string(kOwnAuthorityPrefix) + random_hex(4), authority_key, days);
  sign(authority, authority, authority_key,
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"}});

  const Key key = make_key();
  const Certificate certificate = begin_certificate("comove node", key, days);
  sign(certificate, authority, authority_key,
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth"},
        {NID_subject_alt_name, alternative_names(hosts)}});

  return {
      .authority = to_pem(PEM_write_bio_X509, authority.get()),
      .certificate = to_pem(PEM_write_bio_X509, certificate.get()),
      .private_key =
          to_pem(PEM_write_bio_PrivateKey, key.get(), nullptr, nullptr, 0, nullptr, nullptr),
      .node_token = random_hex(kTokenBytes),
      .feed_token = random_hex(kTokenBytes),
      .view_token = random_hex(kTokenBytes),
  };
}

std::optional<UnixNanos> find_expiry(const Credentials& credentials) {
  std::vector<Certificate> chain = read_certificates(credentials.certificate);
  if (chain.empty()) return std::nullopt;
  // Only the path that a caller verifies counts. As OpenSSL does, it takes a trusted signer before
  // one that the node sends, and a renewed copy before an old one.
  std::vector<Certificate> authorities = read_certificates(credentials.authority);
  std::ranges::sort(authorities, std::greater{}, expiry_of);
  std::ranges::sort(chain.begin() + 1, chain.end(), std::greater{}, expiry_of);
  std::move(chain.begin() + 1, chain.end(), std::back_inserter(authorities));
  chain.erase(chain.begin() + 1, chain.end());
  const auto has_signed = [&](const Certificate& authority) {
    return X509_verify(chain.back().get(), X509_get0_pubkey(authority.get())) == 1;
  };
  while (X509_self_signed(chain.back().get(), 1) != 1) {
    const auto signer = std::ranges::find_if(authorities, has_signed);
    if (signer == authorities.end()) break;
    chain.push_back(std::move(*signer));
    authorities.erase(signer);
  }
  ERR_clear_error();
  return expiry_of(*std::ranges::min_element(chain, {}, expiry_of));
}

std::optional<UnixNanos> find_start(const Credentials& credentials) {
  const std::vector<Certificate> chain = read_certificates(credentials.certificate);
  if (chain.empty() || is_from_own_authority(chain.front().get())) return std::nullopt;
  return time_of(X509_get0_notBefore(chain.front().get()));
}

bool is_from_own_authority(const X509* certificate) {
  std::array<char, 64> issuer{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(certificate), NID_commonName, issuer.data(),
                            issuer.size());
  return std::string_view(issuer.data()).starts_with(kOwnAuthorityPrefix);
}

std::string random_hex(std::size_t bytes) {
  std::vector<unsigned char> random(bytes);
  check(RAND_bytes(random.data(), static_cast<int>(bytes)) == 1);
  return fmt::format("{:02x}", fmt::join(random, ""));
}

}  // namespace comove
