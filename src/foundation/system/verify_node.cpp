#include "system/verify_node.hpp"

#include <array>
#include <boost/asio/ssl/host_name_verification.hpp>

#include "cluster/credentials.hpp"

namespace comove {
namespace {

namespace ssl = boost::asio::ssl;

bool is_from_own_authority(const X509* certificate) {
  std::array<char, 64> issuer{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(certificate), NID_commonName, issuer.data(),
                            issuer.size());
  return std::string_view(issuer.data()).starts_with(kOwnAuthorityPrefix);
}

}  // namespace

std::function<bool(bool, ssl::verify_context&)> verify_node(const std::string& host) {
  return [names_host = ssl::host_name_verification(host)](bool chain_holds,
                                                          ssl::verify_context& context) {
    return is_from_own_authority(X509_STORE_CTX_get0_cert(context.native_handle()))
               ? chain_holds
               : names_host(chain_holds, context);
  };
}

}  // namespace comove
