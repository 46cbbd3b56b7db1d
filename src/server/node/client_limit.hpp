#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <string>

#include "runtime/env.hpp"

namespace comove {

/// Bounds the links of clients so that one token cannot shut out the others. Any may take the
/// `shared` places. Beyond those, a token gets one of the `reserve` only while it holds fewer links
/// than there are places left.
class ClientLimit {
 public:
  ClientLimit(std::size_t shared, std::size_t reserve) : shared_(shared), reserve_(reserve) {}

  /// A place, which may outlive this. Null if there is none for `token`.
  [[nodiscard]] Handle take(const std::string& token);

 private:
  struct Counts {
    std::size_t total = 0;
    std::map<std::string, std::size_t> by_token;
  };

  std::size_t shared_;
  std::size_t reserve_;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

}  // namespace comove
