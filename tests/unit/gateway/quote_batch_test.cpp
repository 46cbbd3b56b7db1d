// The short cuts by which a gateway's loop does without a batch's quotes, against the long ways.
#include "roles/gateway/state/quote_batch.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "roles/gateway/state/line_time.hpp"
#include "system/system_env.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Version kT = to_version(1'800'000'000);
constexpr std::uint32_t kSymbols = 300;

class QuoteBatches : public testing::Test {
 protected:
  Duration up_to(Duration limit) { return Duration(random.below(limit.count())); }

  /// Half of the batches flow evenly. The others have leaps and stragglers.
  std::vector<Quote> next_quotes(std::size_t most) {
    const double odd = random.chance(0.5) ? 0 : 2.0 / static_cast<double>(most);
    const double unusable = random.chance(0.2) ? 0.95 : 0.1;
    const Duration disorder = random.chance(0.5) ? 1ns : 20ms;
    std::vector<Quote> quotes(random.below(most) + 1);
    for (Quote& quote : quotes) {
      now += up_to(random.chance(odd) ? 4s : 200ms / most);
      const Duration off = random.chance(odd) ? up_to(8s) - 4s : -up_to(disorder);
      const Price bid{Price::kOne + static_cast<std::int64_t>(random.below(100))};
      quote = {now + off, static_cast<SymbolId>(random.below(kSymbols)), bid,
               random.chance(unusable) ? Price{} : bid};
    }
    return quotes;
  }

  static QuoteBatch undecoded(const std::vector<Quote>& quotes) {
    const wire::QuoteColumns columns = to_columns(quotes);
    return {columns, QuoteBatch::times_of(columns)};
  }

  Random random{7};
  UnixNanos now = kT;
};

TEST_F(QuoteBatches, AnswerAsTheirQuotesDo) {
  for (int round = 0; round < 3000; ++round) {
    const std::vector<Quote> quotes = next_quotes(40);
    const UnixNanos limit = now - up_to(300ms);
    std::size_t before = 0;
    std::optional<UnixNanos> usable;
    for (const Quote& quote : quotes) {
      before += quote.time < limit ? 1 : 0;
      if (is_usable(quote, 100)) usable = quote.time;
    }
    for (const QuoteBatch& batch : {QuoteBatch(quotes), undecoded(quotes)}) {
      ASSERT_EQ(batch.last_usable(100), usable);
      ASSERT_EQ(batch.count_before(limit), before);
      ASSERT_TRUE(std::ranges::equal(batch.quotes(), quotes));
    }
  }
}

TEST_F(QuoteBatches, MoveALinesTimeAsAWalkThroughTheirQuotesDoes) {
  wire::LineTiming timing;
  for (int round = 0; round < 30'000; ++round) {
    if (random.chance(0.02)) timing.Clear();
    timing.set_gap_ns(up_to(100ms).count());
    timing.set_lag_ns(random.chance(0.1) ? 0 : up_to(1s).count());
    const std::vector<Quote> quotes = next_quotes(10);
    const Scrutiny scrutiny{now + up_to(1s), up_to(1500ms), random.chance(0.5) ? 0ms : 250ms,
                            random.chance(0.5) ? 0ms : 1500ms};
    BatchTimes doubtful = QuoteBatch(quotes).times();
    doubtful.longest_jump = Duration::max();
    wire::LineTiming walked = timing;
    const Span expected = advance(walked, {to_columns(quotes), doubtful}, scrutiny);
    const Span span = advance(timing, undecoded(quotes), scrutiny);
    ASSERT_EQ(std::tie(span.before, span.oldest, span.newest),
              std::tie(expected.before, expected.oldest, expected.newest));
    ASSERT_EQ(timing.SerializeAsString(), walked.SerializeAsString());
  }
}

TEST_F(QuoteBatches, ThatWaitForTheLaneCountInAllThatTheSealerAsks) {
  SystemEnv env;
  Ledger direct;
  wire::Record start;
  start.set_format(wire::kFirstActiveFormat);
  *start.mutable_settings() = wire::default_settings();
  direct.apply(start);
  for (std::uint32_t i = 0; i < kSymbols; ++i) direct.intern(std::to_string(i));
  std::vector<Quote> all(kSymbols);
  for (std::uint32_t i = 0; i < kSymbols; ++i) all[i] = {kT, SymbolId{i}, {1}, {1}};
  wire::QuotesRecord record;
  record.set_line("a");
  direct.apply(record, all);
  Ledger queued = direct;
  queued.use_lane(env);

  for (int round = 0; round < 300; ++round) {
    const QuoteBatch batch = undecoded(next_quotes(random.chance(0.1) ? 20'000 : 3));
    direct.apply(record, batch);
    queued.apply(record, batch);
    const PriceTable& book = direct.book();
    ASSERT_EQ(queued.first_open(), book.first_open());
    ASSERT_EQ(queued.last_open(), book.last_open());
    // A limit that is only just passed, or only just kept. Asking may finish the queue.
    const std::size_t less = random.below(2);
    switch (random.below(8)) {
      case 0:
        ASSERT_EQ(queued.has_open_prices_over(book.open_prices() - less), less > 0);
        break;
      case 1:
        ASSERT_EQ(queued.has_open_windows_over(book.open_windows() - less), less > 0);
        break;
      case 2:
        ASSERT_EQ(queued.has_open_bytes_over(book.open_bytes() - less), less > 0);
        break;
      case 3:
        if (const Version version = *book.first_open(); version <= now) {
          ASSERT_EQ(queued.seal(version, {}, now).SerializeAsString(),
                    direct.seal(version, {}, now).SerializeAsString());
        }
        break;
      default:
        break;
    }
  }
  EXPECT_EQ(queued.checkpoint(), direct.checkpoint());
}

}  // namespace
}  // namespace comove
