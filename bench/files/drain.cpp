// Times a quote source alone: the file reader or the generator.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "base/random.hpp"
#include "files/quote_file.hpp"
#include "generator/generator.hpp"

namespace {

using namespace comove;

/// Prints the count, a checksum of the quotes in order, and the time since `start`.
void drain(QuoteSource& source, Instant start) {
  std::uint64_t quotes = 0;
  std::uint64_t checksum = 0;
  for (auto block = source.next(); !block.empty(); block = source.next()) {
    quotes += block.size();
    for (const Quote& quote : block) {
      checksum = 31 * checksum + mix(count(quote.time) ^ quote.bid.nanos) +
                 mix(quote.ask.nanos ^ index(quote.symbol));
    }
  }
  const double seconds = to_millis(std::chrono::steady_clock::now() - start) / 1000;
  fmt::print("{} quotes, checksum {:016x}, {:.3f} s, {:.1f} M quotes/s\n", quotes, checksum,
             seconds, static_cast<double>(quotes) / seconds / 1e6);
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app{"Times the file reader or the generator."};
  app.require_subcommand(1);

  std::string path;
  ReadOptions reading;
  CLI::App& read = *app.add_subcommand("read");
  read.add_option("file", path)->required();
  read.add_option("--threads", reading.threads);
  read.add_option("--sort-memory", reading.memory_mib);
  read.add_flag("--in-order", reading.in_order);

  std::string profile;
  int history_s = 0;
  int length_s = 10;
  CLI::App& generate = *app.add_subcommand("generate");
  generate.add_option("profile", profile)->required();
  generate.add_option("--history", history_s);
  generate.add_option("--seconds", length_s);
  CLI11_PARSE(app, argc, argv);

  const Instant start = std::chrono::steady_clock::now();
  if (read.parsed()) {
    drain(*open_quote_file(path, reading), start);
  } else {
    generator::Generator source{{.profile = generator::find_profile(profile),
                                 .start = to_version(1'800'000'000),
                                 .history = std::chrono::seconds{history_s},
                                 .length = std::chrono::seconds{length_s}}};
    drain(source, start);
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
