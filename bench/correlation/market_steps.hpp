#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "generator/generator.hpp"
#include "market/stepper.hpp"
#include "view/window.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

/// What the timings of a correlation step share: their market, and their clock.
namespace comove::bench {

struct MarketFlags {
  std::string profile = "desk";
  std::optional<std::uint32_t> instruments;
  std::uint64_t seed = 1;
  std::optional<double> tails;
  bool crashes = false;
  /// For so many steps from the start, quotes come too late to give returns.
  int late_steps = 0;
  std::uint32_t window = generator::kWindow;
  std::vector<std::string> views = {"plain"};

  void add_to(CLI::App& app) {
    app.add_option("--profile", profile, "As for comove gen");
    app.add_option("--instruments", instruments)->check(CLI::Range(1U, kMaxInstruments));
    app.add_option("--seed", seed);
    app.add_option("--tails", tails, "Degrees of freedom, for fat tails");
    app.add_option("--window", window);
    app.add_option("--views", views)
        ->delimiter(',')
        ->check(CLI::IsMember({"plain", "neutral", "robust", "robust-neutral", "emerging", "short",
                               "long", "horizon", "high"}));
  }

  wire::Settings settings() const {
    wire::Settings settings = wire::default_settings();
    settings.set_window(window);
    settings.clear_views();
    for (const std::string& kind : views) {
      wire::View& view = *settings.add_views();
      view.set_name(kind);
      view.set_threshold_e4(kind == "high" ? 6000 : generator::kThreshold * 10'000);
      view.set_horizon(kind == "horizon" ? 5 : 1);
      view.set_market_neutral(kind.ends_with("neutral"));
      view.set_robust(kind.starts_with("robust"));
      if (kind == "short") view.set_window(60);
      if (kind == "long") view.set_window(900);
      if (kind == "emerging") wire::make_emerging(view);
    }
    return settings;
  }
};

/// A market beside a timely line of one symbol, which has its first versions sealed without it.
class LateFeed : public QuoteSource {
 public:
  LateFeed(QuoteSource& market, Duration late_for) : market_(market), late_for_(late_for) {}

  std::span<const Quote> next() override {
    const std::span<const Quote> block = market_.next();
    if (block.empty()) return block;
    if (!first_) first_ = block.front().time;
    if (block.back().time + kLag >= *first_ + late_for_) return block;
    quotes_.assign(block.begin(), block.end());
    quotes_.back().symbol = SymbolId{0};
    quotes_.back().time += kLag;
    return quotes_;
  }
  std::span<const std::string> symbols() const override { return market_.symbols(); }

 private:
  static constexpr Duration kLag = 20s;

  QuoteSource& market_;
  Duration late_for_;
  std::optional<UnixNanos> first_;
  std::vector<Quote> quotes_;
};

/// The steps of a generated market.
class MarketSteps {
 public:
  explicit MarketSteps(const MarketFlags& flags)
      : quotes_(
            {.profile = profile(flags), .seed = flags.seed, .start = to_version(1'800'000'000)}),
        feed_(quotes_, flags.late_steps * 1s),
        steps_(feed_, flags.settings()) {}

  wire::Step next() { return *steps_.next(); }

  /// The step after `last`, with a fall of the whole market by about 30 standard deviations.
  wire::Step crash(const Window& last) {
    constexpr double kFall = 30 * 0.45;  // In a slot's own, at a usual market loading.
    wire::Step step = next();
    for (Vertex v = 0; v < last.instruments(); ++v) {
      const double usual = std::sqrt(static_cast<double>(last.moments(v).squares) / last.length());
      const int slot = static_cast<int>(v);
      step.set_returns(slot, step.returns(slot) - static_cast<std::int32_t>(kFall * usual));
    }
    return step;
  }

 private:
  static generator::Profile profile(const MarketFlags& flags) {
    generator::Profile profile = generator::find_profile(flags.profile);
    if (flags.instruments) profile = scaled(profile, *flags.instruments);
    profile.rate = 0;  // One quote an instrument and second gives the same returns.
    if (flags.tails) profile.tails = flags.tails;
    profile.crashes = profile.crashes || flags.crashes;
    return profile;
  }

  generator::Generator quotes_;
  LateFeed feed_;
  SourceStepper steps_;
};

double time_ms(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return to_millis(std::chrono::steady_clock::now() - start);
}

inline double quantile(std::vector<double> samples, double share) {
  std::ranges::sort(samples);
  return samples[static_cast<std::size_t>(share * (samples.size() - 1))];
}

inline constexpr long kFlushMib = 128;

/// A live node has a second between steps, in which other work takes over the caches.
inline void flush_caches() {
  static std::vector<char> other_work(kFlushMib << 20);
  for (std::size_t i = 0; i < other_work.size(); i += 64) ++other_work[i];
}

}  // namespace comove::bench
