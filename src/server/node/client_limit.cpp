#include "node/client_limit.hpp"

namespace comove {

Handle ClientLimit::take(const std::string& token) {
  const auto found = counts_->by_token.find(token);
  const std::size_t held = found == counts_->by_token.end() ? 0 : found->second;
  if (counts_->total >= shared_ && held >= shared_ + reserve_ - counts_->total) return nullptr;
  ++counts_->total;
  ++counts_->by_token[token];
  return {counts_.get(), [counts = counts_, token](Counts*) {
            --counts->total;
            if (--counts->by_token[token] == 0) counts->by_token.erase(token);
          }};
}

}  // namespace comove
