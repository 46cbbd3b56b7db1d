// What one quote costs at each stage of a gateway, on one core, and the room that it takes.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <ctime>

#include "files/quote_file.hpp"
#include "generator/generator.hpp"
#include "market/price_table.hpp"
#include "market/quote_codec.hpp"
#include "wire/long_columns.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

Duration processor_time() {
  timespec now{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds{now.tv_sec} + std::chrono::nanoseconds{now.tv_nsec};
}

std::vector<Quote> read_quotes(QuoteSource& source, std::size_t limit) {
  std::vector<Quote> quotes;
  for (auto block = source.next(); !block.empty() && quotes.size() < limit; block = source.next()) {
    quotes.insert(quotes.end(), block.begin(), block.end());
  }
  return quotes;
}

void measure(std::span<const Quote> quotes, std::span<const std::string> symbols,
             std::size_t batch_size) {
  PriceTable book(wire::default_settings());
  SymbolMap numbers;
  enum Stage { kEncode, kDecode, kPack, kUnpack, kBook, kStages };
  std::array<Duration, kStages> taken{};
  const auto time = [&](Stage stage, const auto& work) {
    const Duration start = processor_time();
    work();
    taken[stage] += processor_time() - start;
  };
  double sent_bytes = 0;
  double stored_bytes = 0;
  std::vector<Quote> read;
  std::string bytes;
  for (std::size_t done = 0; done < quotes.size(); done += batch_size) {
    const auto batch = quotes.subspan(done, std::min(batch_size, quotes.size() - done));
    time(kEncode, [&] { bytes = to_columns(batch).SerializeAsString(); });
    sent_bytes += bytes.size();
    time(kDecode, [&] {
      wire::QuoteColumns columns;
      columns.ParseFromString(bytes);
      from_columns(columns, symbols.size(), read);
    });
    time(kPack, [&] { bytes = pack_quotes(read); });
    stored_bytes += bytes.size();
    time(kUnpack, [&] { unpack_quotes(bytes, symbols.size(), read); });
    numbers.renumber(read, symbols, book.symbols());
    time(kBook, [&] {
      book.add(read);
      while (book.first_open() <= read.back().time) book.seal(*book.first_open());
    });
  }
  fmt::print("{:>6} {:>7.2f} {:>9.2f}", batch_size, sent_bytes / quotes.size(),
             stored_bytes / quotes.size());
  for (const Duration stage : taken) fmt::print(" {:>7.1f}", 1.0 * stage.count() / quotes.size());
  fmt::print("\n");
}

/// Pushes everything else out of the caches, as the farm does between two closes on a machine that
/// it shares with a gateway.
void evict_caches() {
  static std::vector<std::uint64_t> ballast((128 << 20) / sizeof(std::uint64_t));
  for (std::size_t i = 0; i < ballast.size(); i += 64 / sizeof(std::uint64_t)) ++ballast[i];
}

void print_millis(std::string_view what, std::vector<double> millis) {
  std::ranges::sort(millis);
  fmt::print("{}: median {:.2f} ms, worst {:.2f} ms\n", what, millis[millis.size() / 2],
             millis.back());
}

/// A gateway takes a checkpoint on the loop that acknowledges quotes.
void measure_checkpoints(const PriceTable& book) {
  std::vector<double> millis(11);
  for (double& each : millis) {
    evict_caches();
    const Duration start = processor_time();
    {
      google::protobuf::Arena arena;
      auto& state = *google::protobuf::Arena::CreateMessage<wire::BookState>(&arena);
      book.save(state);
      state.SerializeAsString();
    }
    each = to_millis(processor_time() - start);
  }
  print_millis("a checkpoint, with cold caches", millis);
}

/// What a seal costs once every instrument has its slot. It lies between a close and its result.
void measure_seals(generator::Profile profile) {
  constexpr std::size_t kWarmUp = 40;
  constexpr std::size_t kSeals = 40;
  // Quotes at random, as well as one for each instrument, so that they come in no fixed order.
  profile.rate = std::min<decltype(profile.rate)>(profile.rate, 2 * profile.instruments);
  generator::Generator source(
      {.profile = profile, .start = to_version(1'800'000'000), .history = 0s});
  PriceTable book(wire::default_settings());
  SymbolMap numbers;
  std::vector<double> first;
  std::vector<double> warm;
  std::vector<double> cold;
  std::size_t bytes = 0;
  for (std::size_t seals = 0; cold.size() < kSeals;) {
    const auto block = source.next();
    std::vector<Quote> quotes(block.begin(), block.end());
    numbers.renumber(quotes, source.symbols(), book.symbols());
    for (std::span<const Quote> rest = quotes; !rest.empty();) {
      const auto batch = rest.first(std::min<std::size_t>(rest.size(), 600));
      rest = rest.subspan(batch.size());
      book.add(batch);
      if (*book.first_open() > batch.back().time) continue;
      const bool is_cold = ++seals > kWarmUp + kSeals;
      if (is_cold) evict_caches();
      const Duration start = processor_time();
      wire::Record record;
      *record.mutable_seal() = book.seal(*book.first_open(), 0, record.mutable_trail());
      bytes = std::max(bytes, wire::serialize(record).size());
      (is_cold           ? cold
       : seals > kWarmUp ? warm
                         : first)
          .push_back(to_millis(processor_time() - start));
    }
  }
  print_millis("the first seals, which give out the slots", first);
  print_millis("a seal, with warm caches", warm);
  print_millis("a seal, with cold caches", cold);
  fmt::print("the largest seal: {} bytes\n", bytes);
  measure_checkpoints(book);
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  using namespace comove;
  CLI::App app{"Bytes and nanoseconds a quote, for a profile of the generator or for a file."};
  std::string profile = "desk";
  std::string file;
  app.add_option("--profile", profile);
  app.add_option("--file", file);
  std::optional<std::uint32_t> instruments;
  std::optional<double> tails;
  app.add_option("--instruments", instruments);
  app.add_option("--tails", tails);
  CLI11_PARSE(app, argc, argv);

  generator::Profile market = generator::find_profile(profile);
  if (instruments) market.instruments = *instruments;
  if (tails) market.tails = tails;
  std::unique_ptr<QuoteSource> source;
  if (file.empty()) {
    source = std::make_unique<generator::Generator>(
        generator::Options{.profile = market, .start = to_version(1'800'000'000), .history = 0s});
  } else {
    source = open_quote_file(file, {});
  }
  const std::vector<Quote> quotes = read_quotes(*source, 6'000'000);
  fmt::print(" batch  B sent  B stored  encode  decode    pack  unpack    book (ns)\n");
  for (const std::size_t batch_size : {600, 8192}) measure(quotes, source->symbols(), batch_size);
  if (file.empty()) measure_seals(market);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
