#include "risk/gains/listed_symbols.hpp"

#include "view/digest.hpp"

namespace comove::risk {
namespace {

/// A table is read again at the first age, and waited for at the second.
constexpr Duration kFresh = 2s;
constexpr Duration kOld = 4s;
/// A slow gateway holds up no change of a book for longer.
constexpr Duration kPatience = 500ms;

}  // namespace

bool ListedSymbols::is_coming() {
  const Instant now = env_.now();
  if (!reading_ && now > asked_at_ + kFresh) {
    asked_at_ = now;
    const auto take = [this](wire::Summary& summary) {
      auto keys = std::make_shared<absl::flat_hash_set<std::uint64_t>>(summary.symbols_size());
      for (const std::string& symbol : summary.symbols()) keys->insert(symbol_key(symbol));
      keys_ = std::move(keys);
      read_at_ = env_.now();
    };
    reading_ = archive_.summary(take, [this](const std::optional<Error>& /*error*/) {
      const Handle own = std::move(reading_);
      on_read_();
    });
  }
  return reading_ && now > read_at_ + kOld && (!keys_ || now < asked_at_ + kPatience);
}

}  // namespace comove::risk
