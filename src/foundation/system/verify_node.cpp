#include "system/verify_node.hpp"

#include <openssl/err.h>

#include <array>
#include <boost/asio/ssl/host_name_verification.hpp>

#include "cluster/credentials.hpp"
#include "runtime/link.hpp"

namespace comove {
namespace {

namespace ssl = boost::asio::ssl;

/// OpenSSL says only "certificate verify failed". A caller reports the first error that is queued.
void explain_dates(int error) {
  constexpr int kEarly = X509_V_ERR_CERT_NOT_YET_VALID;
  constexpr int kLate = X509_V_ERR_CERT_HAS_EXPIRED;
  static const std::string expired(kExpiredCertificate);
  static std::array<ERR_STRING_DATA, 3> reasons{
      {{ERR_PACK(ERR_LIB_USER, 0, kEarly),
        "the certificate is not valid yet, or this machine's clock is slow"},
       {ERR_PACK(ERR_LIB_USER, 0, kLate), expired.c_str()}}};
  [[maybe_unused]] static const int loaded = ERR_load_strings_const(reasons.data());
  if (error == kEarly || error == kLate) ERR_raise(ERR_LIB_USER, error);
}

}  // namespace

std::function<bool(bool, ssl::verify_context&)> verify_node(const std::string& host) {
  return [names_host = ssl::host_name_verification(host)](bool chain_holds,
                                                          ssl::verify_context& context) {
    X509_STORE_CTX* const store = context.native_handle();
    const bool is_own = is_from_own_authority(X509_STORE_CTX_get0_cert(store));
    if (chain_holds) return is_own || names_host(true, context);
    const int error = X509_STORE_CTX_get_error(store);
    if (is_own && error == X509_V_ERR_CERT_NOT_YET_VALID) return true;
    explain_dates(error);
    return false;
  };
}

}  // namespace comove
