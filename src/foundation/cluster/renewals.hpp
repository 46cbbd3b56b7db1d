#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/credentials.hpp"

namespace comove {

/// The authority, certificate and key of some Credentials, ready for use.
struct Certificates {
  /// Throws Error if they are damaged, or if the key is not the certificate's.
  explicit Certificates(const Credentials& credentials);

  std::vector<Certificate> authorities;
  /// The node's own certificate comes first. A client has none, and no key.
  std::vector<Certificate> chain;
  std::shared_ptr<EVP_PKEY> key;
  /// As find_expiry() gives it.
  std::optional<UnixNanos> expiry;
};

/// Follows the files that those came from, so that a renewal needs no restart. Any thread may call.
class Renewals {
 public:
  static constexpr Duration kLookEvery = 1s;

  explicit Renewals(Credentials credentials);

  /// The newest that were sound together. A renewal replaces its files one by one.
  std::shared_ptr<const Certificates> current() const;

 private:
  void look() const;

  mutable std::mutex mutex_;
  /// What the files last held, sound or not.
  mutable Credentials seen_;
  mutable Instant looked_at_;
  mutable std::shared_ptr<const Certificates> current_;
};

}  // namespace comove
