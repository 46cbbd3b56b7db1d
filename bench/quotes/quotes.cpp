// What one quote costs at each stage of a gateway, on one core, and the room that it takes.

#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <ctime>

#include "base/error.hpp"
#include "files/quote_file.hpp"
#include "generator/generator.hpp"
#include "market/price_book.hpp"
#include "market/quote_codec.hpp"
#include "market/seal_arena.hpp"
#include "wire/client_frame.hpp"
#include "wire/frame.hpp"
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
  PriceBook book(wire::default_settings());
  SymbolMap numbers;
  enum Stage { kEncode, kParse, kDecode, kCompress, kExpand, kPack, kUnpack, kBook, kStages };
  std::array<Duration, kStages> taken{};
  const auto time = [&](Stage stage, const auto& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    taken[stage] += std::chrono::steady_clock::now() - start;
  };
  double sent_bytes = 0;
  double compressed_bytes = 0;
  double packed_bytes = 0;
  std::vector<Quote> read;
  std::string bytes;
  for (std::size_t done = 0; done < quotes.size(); done += batch_size) {
    const auto batch = quotes.subspan(done, std::min(batch_size, quotes.size() - done));
    time(kEncode, [&] {
      wire::Batch message;
      *message.mutable_quotes() = to_columns(batch);
      bytes = wire::encode_batch(std::move(message))->substr(wire::kFrameHeaderBytes);
    });
    sent_bytes += bytes.size();
    wire::Message message;
    time(kParse, [&] {
      wire::check_client_frame(bytes);
      invariant(wire::parse(bytes, message), "a batch parses");
    });
    time(kDecode, [&] { from_columns(message.feed().batch().quotes(), symbols.size(), read); });
    time(kCompress, [&] { bytes = compress_quotes(read); });
    compressed_bytes += bytes.size();
    time(kExpand, [&] { unpack_quotes(bytes, symbols.size(), read); });
    time(kPack, [&] { bytes = pack_quotes(read); });
    packed_bytes += bytes.size();
    time(kUnpack, [&] { unpack_quotes(bytes, symbols.size(), read); });
    invariant(std::ranges::equal(read, batch), "every form holds the quotes");
    numbers.renumber(read, symbols, book.symbols());
    time(kBook, [&] { book.add(read); });
    while (book.first_open() <= read.back().time) book.seal(*book.first_open());
  }
  fmt::print("{:>6} {:>7.2f} {:>7.2f} {:>7.2f}", batch_size, sent_bytes / quotes.size(),
             compressed_bytes / quotes.size(), packed_bytes / quotes.size());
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
  fmt::print("{}: median {:.3f} ms, worst {:.3f} ms\n", what, millis[millis.size() / 2],
             millis.back());
}

/// A gateway takes a checkpoint on the loop that acknowledges quotes.
void measure_checkpoints(const PriceBook& book) {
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
void measure_seals(const generator::Profile& profile) {
  constexpr std::size_t kWarmUp = 40;
  constexpr std::size_t kSeals = 40;
  generator::Generator source(
      {.profile = profile, .start = to_version(1'800'000'000), .history = 0s});
  PriceBook book(wire::default_settings());
  SymbolMap numbers;
  std::vector<double> first;
  std::vector<double> warm;
  std::vector<double> cold;
  std::vector<double> trails;
  std::size_t bytes = 0;
  int unslotted = 0;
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
      SealArena arena;
      auto& step = arena.make<wire::Step>();
      book.begin_seal(*book.first_open(), 0, step);
      const std::size_t step_bytes = wire::serialize(step).size();
      const Duration made = processor_time();
      auto& trail = arena.make<wire::Trail>();
      book.finish_seal(step, trail);
      bytes = std::max(bytes, step_bytes + trail.SerializeAsString().size());
      unslotted = step.unslotted_symbols_size();
      (is_cold ? cold : seals > kWarmUp ? warm : first).push_back(to_millis(made - start));
      if (is_cold) trails.push_back(to_millis(processor_time() - made));
    }
  }
  print_millis("the first seals, which give out the slots", first);
  print_millis("an encoded step, with warm caches", warm);
  print_millis("an encoded step, with cold caches", cold);
  print_millis("the rest of its seal", trails);
  fmt::print("the largest seal: {} bytes; the last spells {} instruments without a slot\n", bytes,
             unslotted);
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
  bool only_seals = false;
  app.add_flag("--only-seals", only_seals);
  bool only_quotes = false;
  app.add_flag("--only-quotes", only_quotes);
  bool avx2 = false;
  app.add_flag("--avx2", avx2, "Use no wider vectors");
  CLI11_PARSE(app, argc, argv);
  if (avx2) hwy::DisableTargets(HWY_AVX2 - 1);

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
  if (!only_seals) {
    const std::vector<Quote> quotes = read_quotes(*source, 6'000'000);
    fmt::print(
        "       bytes a quote           nanoseconds a quote\n"
        " batch    sent    zstd  packed  encode   parse  decode    zstd  unzstd    pack  unpack    "
        "book\n");
    for (const std::size_t size : {30, 300, 3000, 8192}) measure(quotes, source->symbols(), size);
  }
  if (file.empty() && !only_quotes) measure_seals(market);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
