#include "roles/gateway/ingest/quote_packer.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

constexpr std::int64_t kCent = 10'000'000;

std::vector<Quote> bars() {
  std::vector<Quote> quotes;
  for (std::uint32_t i = 0; i < 2000; ++i) {
    const Price price{kCent * 97 * (1 + i % 100)};
    quotes.push_back({UnixNanos{60s * (i / 100)}, SymbolId{i % 100}, price, price});
  }
  return quotes;
}

std::vector<Quote> live() {
  Random random(1);
  std::vector<Quote> quotes;
  for (std::int64_t time_ns = 0; quotes.size() < 500; time_ns += random.below(1000)) {
    const std::int64_t bid = kCent * random.below(30'000);
    quotes.push_back({to_time(time_ns), SymbolId(random.below(4000)), {bid}, {bid + kCent}});
  }
  return quotes;
}

struct Tally {
  std::size_t bytes = 0;
  std::size_t trials = 0;
};

Tally pack(QuotePacker& packer, std::string_view line, std::span<const Quote> quotes, int batches) {
  Tally tally;
  for (int i = 0; i < batches; ++i) {
    QuotePacker::Task task = packer.plan(line);
    tally.bytes += task.pack(quotes).size();
    tally.trials += task.tries_both ? 1 : 0;
    packer.learn(task);
  }
  return tally;
}

TEST(QuotePacker, EachLineGetsItsSmallerFormAndLiveQuotesAreSeldomCompressed) {
  ASSERT_LT(compress_quotes(bars()).size(), pack_quotes(bars()).size());
  QuotePacker packer;
  constexpr int kRound = QuotePacker::kBatchesPerTrial;
  EXPECT_EQ(pack(packer, "a", bars(), kRound).bytes, kRound * compress_quotes(bars()).size());
  const Tally other = pack(packer, "b", live(), kRound);
  EXPECT_EQ(other.bytes, kRound * pack_quotes(live()).size());
  EXPECT_EQ(other.trials, 1);

  const Tally after_history = pack(packer, "a", live(), kRound);
  EXPECT_EQ(after_history.bytes, other.bytes);
  EXPECT_EQ(after_history.trials, QuotePacker::kPatience);
}

}  // namespace
}  // namespace comove
