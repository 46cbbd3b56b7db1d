// What one quote costs at each stage of a gateway, on one core, and the room that it takes.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>

#include "files/quote_file.hpp"
#include "generator/generator.hpp"
#include "market/price_book.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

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
  enum Stage { kEncode, kDecode, kPack, kUnpack, kBook, kStages };
  std::array<Duration, kStages> taken{};
  const auto time = [&](Stage stage, const auto& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    taken[stage] += std::chrono::steady_clock::now() - start;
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

/// What a seal costs once every instrument has its slot. It lies between a close and its result.
void measure_seals(generator::Profile profile) {
  constexpr int kWarmUp = 30;
  constexpr int kSeals = 200;
  profile.rate = 0;
  generator::Generator source({.profile = profile, .start = to_version(1'800'000'000)});
  PriceBook book(wire::default_settings());
  SymbolMap numbers;
  std::vector<double> millis;
  while (millis.size() < kWarmUp + kSeals) {
    const auto block = source.next();
    std::vector<Quote> quotes(block.begin(), block.end());
    numbers.renumber(quotes, source.symbols(), book.symbols());
    book.add(quotes);
    while (book.first_open() <= quotes.back().time) {
      wire::Trail trail;
      const auto start = std::chrono::steady_clock::now();
      book.seal(*book.first_open(), 0, &trail).SerializeAsString();
      millis.push_back(to_millis(std::chrono::steady_clock::now() - start));
    }
  }
  millis.erase(millis.begin(), millis.begin() + kWarmUp);
  std::ranges::sort(millis);
  fmt::print("a seal: median {:.2f} ms, worst {:.2f} ms\n", millis[millis.size() / 2],
             millis.back());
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
  CLI11_PARSE(app, argc, argv);

  std::unique_ptr<QuoteSource> source;
  if (file.empty()) {
    source = std::make_unique<generator::Generator>(
        generator::Options{.profile = generator::find_profile(profile),
                           .start = to_version(1'800'000'000),
                           .history = 0s});
  } else {
    source = open_quote_file(file, {});
  }
  const std::vector<Quote> quotes = read_quotes(*source, 6'000'000);
  fmt::print(" batch  B sent  B stored  encode  decode    pack  unpack    book (ns)\n");
  for (const std::size_t batch_size : {64, 600, 8192})
    measure(quotes, source->symbols(), batch_size);
  if (file.empty()) measure_seals(generator::find_profile(profile));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
