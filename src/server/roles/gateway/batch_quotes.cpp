#include "roles/gateway/batch_quotes.hpp"

#include <cstring>
#include <utility>

namespace comove {

// A vector would copy quote by quote, and read each line of its memory before it writes it.
BatchQuotes BatchQuotes::held() const {
  BatchQuotes held = *this;
  if (copy_ || empty()) return held;
  auto bytes = std::make_unique_for_overwrite<std::byte[]>(quotes_.size_bytes());
  const void* const copied = std::memcpy(bytes.get(), quotes_.data(), quotes_.size_bytes());
  held.quotes_ = {static_cast<const Quote*>(copied), size()};
  held.copy_ = std::move(bytes);
  return held;
}

}  // namespace comove
