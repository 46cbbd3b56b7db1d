#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "cluster/cluster.hpp"

namespace comove {

/// The longest life that Apple's systems accept in a certificate from a private authority.
inline constexpr int kMaxCertificateDays = 825;
/// How the name of each authority that create_credentials() makes begins.
inline constexpr std::string_view kOwnAuthorityPrefix = "comove authority ";

using Certificate = std::unique_ptr<X509, void (*)(X509*)>;

std::vector<Certificate> read_certificates(const std::string& pem);

/// Three random tokens, a new authority, and one certificate from it that names every host and
/// lasts `days`, less a second, from an hour ago. The authority's key is discarded, so it can vouch
/// for nothing else, which makes it safe for a browser to trust.
Credentials create_credentials(const std::vector<std::string>& hosts, int days);

/// When the nodes' certificate expires, or sooner an authority that it rests on. Nothing if there
/// is no certificate.
std::optional<UnixNanos> find_expiry(const Credentials& credentials);

/// When callers begin to accept the nodes' certificate. Nothing if there is none, or if it is from
/// create_credentials(), whose start nodes do not check.
std::optional<UnixNanos> find_start(const Credentials& credentials);

/// Whether its issuer is named as those of create_credentials() are. That alone proves nothing.
bool is_from_own_authority(const X509* certificate);

/// `bytes` unpredictable bytes, in hexadecimal.
std::string random_hex(std::size_t bytes);

}  // namespace comove
