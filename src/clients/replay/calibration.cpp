#include "replay/calibration.hpp"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/crew.hpp"
#include "base/random.hpp"
#include "graph/edge_set.hpp"
#include "groups/ranked_search.hpp"
#include "measure/stripe.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

constexpr std::array<std::uint32_t, 7> kHorizons{1, 2, 5, 10, 20, 30, Calibrator::kLeadIn};
/// Thresholds are tried from the highest down, in these steps.
constexpr std::uint32_t kHighestE4 = 9500;
constexpr std::uint32_t kStrideE4 = 500;
constexpr std::size_t kThresholds = kHighestE4 / kStrideE4;

/// Between half of this many windows and this many are sampled, and fewer of a wide market.
constexpr std::size_t kMostSamples = 24;
constexpr std::size_t kMostSampledSlots = 50'000;

/// The bounds on the further draws for the setting that is recommended.
constexpr std::size_t kMostDraws = 48;
constexpr std::size_t kMostDrawnSlots = 150'000;

constexpr double kMostChanceShare = 0.1;
/// A graph is sparse if an instrument has at most this share of the others as neighbours, or, in a
/// small market, this many.
constexpr double kMostDensity = 0.02;
constexpr double kFewNeighbours = 6;
/// A shorter horizon reacts sooner, so it wins if it shows this share of the best one's members.
constexpr double kNearlyAsMuch = 0.75;
constexpr Work kSearchWork = 3'000'000;

/// What one window gives at one threshold.
struct Outcome {
  std::uint64_t edges = 0;
  std::vector<std::uint32_t> sizes;
};

/// One window at one horizon. It stops at the first threshold that is far too dense.
struct Ladder {
  std::uint32_t instruments = 0;
  std::uint32_t min_size = 0;
  std::vector<Outcome> real;
  std::vector<Outcome> by_chance;
};

double most_edges(double instruments) {
  return instruments * std::max(kFewNeighbours, kMostDensity * instruments) / 2;
}

/// How many places decide a window of that length in the view of `like`, at any horizon.
std::size_t places_for(const Window& like, std::uint32_t length) {
  return (like.earlier() ? like.earlier()->length() : 0) + length + Calibrator::kLeadIn;
}

struct Paths {
  const WholeMarket& market;
  std::vector<Version> versions;
  /// The one-step returns in those places, of every instrument that has moved there, by symbol.
  std::map<std::string, std::vector<std::int32_t>> returns;
};

Paths paths_of(const WholeMarket& market, std::span<const WindowPtr> windows,
               std::uint32_t length) {
  const auto size = static_cast<std::int64_t>(places_for(*windows.back(), length));
  Paths paths{market, std::vector<Version>(size)};
  const auto copy = [&](const Window& window, std::int64_t end) {
    const auto places = window.places().last(std::clamp<std::int64_t>(end, 0, window.length()));
    std::ranges::transform(
        places, paths.versions.begin() + std::max<std::int64_t>(end, 0) - std::ssize(places),
        &Place::version);
    for (Vertex v = 0; v < window.instruments(); ++v) {
      const std::string& name = window.symbols().names[v];
      const auto step = [&](const Place& place) { return window.step_at(place, v); };
      if (name.empty() || std::ranges::none_of(places, step)) continue;
      std::vector<std::int32_t>& path = paths.returns.try_emplace(name, size).first->second;
      std::ranges::transform(places, path.begin() + end - std::ssize(places), step);
    }
  };
  for (const WindowPtr& window : windows) {
    const auto age = static_cast<std::int64_t>(windows.back()->position() - window->position());
    if (window->earlier()) copy(*window->earlier(), size - age - window->length());
    copy(*window, size - age);
  }
  return paths;
}

/// The window that the last of these returns close, in the view of `like` but for its
/// length and horizon.
WindowPtr window_over(const Paths& paths, const Window& like, std::uint32_t length,
                      std::uint32_t horizon) {
  wire::Step step;
  wire::Settings& settings = *step.mutable_settings() = like.settings();
  settings.set_trading_time(false);
  // Chance must be measured also in groups that are too small to be listed.
  settings.set_min_size(std::min(settings.min_size(), 3U));
  settings.clear_views();
  wire::View& view = *settings.add_views() = like.view();
  view.set_horizon(horizon);
  view.window() != 0 ? view.set_window(length) : settings.set_window(length);
  for (const auto& [name, path] : paths.returns) step.add_new_symbols(name);
  const std::size_t end = paths.returns.empty() ? 1 : paths.versions.size();
  Tape tape;
  for (std::size_t t = end - std::min<std::size_t>(end, reach(view, settings)); t < end; ++t) {
    step.set_previous(step.version());
    step.set_version(step.version() + settings.step_s());
    step.clear_returns();
    for (const auto& [name, path] : paths.returns) step.add_returns(path[t]);
    tape.push(step, paths.market.at(horizon, paths.versions[t]));
    step.clear_new_symbols();
  }
  return tape.windows().front();
}

/// Goes down the thresholds until the graph has more than `limit` edges, or `most` have been tried.
std::vector<Outcome> descend(const Window& window, double limit, std::size_t most,
                             std::uint32_t highest_e4 = kHighestE4) {
  Stripe stripe;
  Graph graph(window.instruments());
  RankedSearch search(1);
  std::vector<Outcome> outcomes;
  for (std::uint32_t threshold = highest_e4; outcomes.size() < most; threshold -= kStrideE4) {
    apply_edge_set(
        stripe.advance(std::make_shared<Window>(window.with_threshold(threshold))).flips(), graph);
    Outcome& outcome = outcomes.emplace_back(Outcome{graph.edges()});
    search.begin(graph, GroupRules::of(window.settings()), search.groups());
    search.run(kSearchWork);
    search.finish();
    for (const Clique& group : search.groups()) outcome.sizes.push_back(group.size());
    if (static_cast<double>(graph.edges()) > limit) break;
  }
  return outcomes;
}

void flip_signs(Paths& paths, std::uint64_t seed) {
  Random random(seed);
  for (auto& [name, path] : paths.returns) {
    for (std::int32_t& value : path) value = random.below(2) == 0 ? value : -value;
  }
}

Ladder climb(const WholeMarket& market, std::span<const WindowPtr> sample, std::uint32_t length,
             std::uint32_t horizon, std::uint64_t seed) {
  Paths paths = paths_of(market, sample, length);
  const WindowPtr real = window_over(paths, *sample.back(), length, horizon);
  flip_signs(paths, seed);
  Ladder ladder{.min_size = sample.back()->settings().min_size()};
  for (Vertex v = 0; v < real->instruments(); ++v)
    ladder.instruments += real->moves_enough(v) ? 1 : 0;
  // Soundness is judged on the mean, so one window may be far denser than that allows.
  const double limit = 10 * most_edges(ladder.instruments);
  ladder.real = descend(*real, limit, kThresholds);
  ladder.by_chance =
      descend(*window_over(paths, *sample.back(), length, horizon), limit, ladder.real.size());
  return ladder;
}

std::uint32_t largest_of(const Outcome& outcome) {
  return outcome.sizes.empty() ? std::min<std::uint64_t>(outcome.edges + 1, 2)
                               : outcome.sizes.front();
}

/// The largest group that further draws of signs give, at a trial's horizon and threshold. A few
/// windows are enough to choose those, but not to say how far chance can go.
std::uint32_t largest_by_chance(const WholeMarket& market,
                                std::span<const std::vector<WindowPtr>> samples,
                                std::uint32_t length, const Trial& trial, unsigned threads) {
  const std::size_t affordable =
      kMostDrawnSlots / std::max<Vertex>(1, samples.back().back()->instruments());
  std::vector<std::uint32_t> largest(std::clamp<std::size_t>(affordable, 1, kMostDraws));
  Crew(threads).for_each(largest.size(), [&](std::size_t draw) {
    const std::vector<WindowPtr>& sample = samples[draw % samples.size()];
    Paths paths = paths_of(market, sample, length);
    flip_signs(paths, samples.size() + draw);
    const WindowPtr window = window_over(paths, *sample.back(), length, trial.horizon);
    largest[draw] = largest_of(descend(*window, 0, 1, trial.threshold_e4).front());
  });
  return std::ranges::max(largest);
}

/// Empty if some window was too dense before this threshold. Chance is known to give `least`.
std::optional<Trial> summarise(std::span<const Ladder> ladders, std::uint32_t horizon,
                               std::size_t rung, std::uint32_t least = 0) {
  Trial trial{horizon, static_cast<std::uint32_t>(kHighestE4 - rung * kStrideE4)};
  trial.chance_largest = least;
  for (const Ladder& ladder : ladders) {
    if (rung >= ladder.by_chance.size()) return std::nullopt;
    trial.chance_largest = std::max(trial.chance_largest, largest_of(ladder.by_chance[rung]));
  }
  for (const Ladder& ladder : ladders) {
    trial.instruments += ladder.instruments;
    trial.edges += static_cast<double>(ladder.real[rung].edges);
    trial.chance_edges += static_cast<double>(ladder.by_chance[rung].edges);
    trial.largest += largest_of(ladder.real[rung]);
    for (const std::uint32_t size : ladder.real[rung].sizes) {
      if (size <= trial.chance_largest || size < ladder.min_size) break;
      trial.groups += 1;
      trial.members += size;
    }
  }
  // They are divided last, since six sixths add up to less than one.
  for (double* sum : {&trial.instruments, &trial.edges, &trial.chance_edges, &trial.largest,
                      &trial.groups, &trial.members}) {
    *sum /= static_cast<double>(ladders.size());
  }
  return trial;
}

std::optional<Trial> lowest_sound(std::span<const Ladder> ladders, std::uint32_t horizon) {
  std::optional<Trial> sound;
  for (std::size_t rung = 0; rung < kThresholds; ++rung) {
    const std::optional<Trial> trial = summarise(ladders, horizon, rung);
    if (!trial || trial->edges > most_edges(trial->instruments)) break;
    if (trial->edges > 0 && trial->chance_share() <= kMostChanceShare) sound = trial;
  }
  return sound;
}

}  // namespace

void WholeMarket::take(const Tape& tape, const wire::View& view) {
  Track::Shape kind = MarketReturns::kind_of(view, tape.settings());
  for (const std::uint32_t horizon : kHorizons) {
    kind.horizon = std::min(horizon, wire::reach(tape.settings()));
    auto& [returns, series] = horizons_[horizon];
    if (!returns || returns->kind() != kind) returns.emplace(kind);
    returns->extend(tape, series);
  }
}

std::optional<std::int64_t> WholeMarket::at(std::uint32_t horizon, Version version) const {
  if (horizons_.empty()) return std::nullopt;
  const MarketReturns::Series& series = horizons_.at(horizon).series;
  const auto found =
      std::ranges::lower_bound(series, version, {}, [](auto& it) { return it.first; });
  return found != series.end() && found->first == version ? found->second : 0;
}

void Calibrator::take(const WindowPtr& window, bool is_wanted) {
  const WindowPtr before = std::exchange(last_, window);
  const auto age = [&](const WindowPtr& old) { return window->position() - old->position(); };
  // An empty version has no window, so the one that would follow without overlap may never come.
  if (before && before != recent_.back() && age(recent_.back()) > window->length()) {
    recent_.push_back(before);
  }
  const bool is_due =
      is_wanted && (!considered_ || window->position() - *considered_ >= window->length());
  if (is_due || recent_.empty()) recent_.push_back(window);
  while (recent_.size() > 1 && age(recent_.front()) >= places_for(*window, length())) {
    recent_.pop_front();
  }
  if (!is_due) return;
  considered_ = window->position();
  full_ = window->warming_up() ? 0 : full_ + 1;
  if (full_ == 0 || full_ % stretch_ != 0 || offered_++ % stride_ != 0) return;

  samples_.emplace_back(recent_.begin(), recent_.end());
  const std::size_t affordable = kMostSampledSlots / std::max<Vertex>(1, window->instruments());
  if (samples_.size() <= std::clamp<std::size_t>(affordable, 2, kMostSamples)) return;
  std::erase_if(samples_, [i = 0](const Sample&) mutable { return i++ % 2 == 1; });
  stride_ *= 2;
}

std::uint32_t Calibrator::length() const {
  return std::min(stretch_ * last_->length(), wire::kMaxWindow);
}

Calibration Calibrator::calibrate(unsigned threads) const {
  if (samples_.empty()) return {length()};
  std::map<std::uint32_t, std::vector<Ladder>> by_horizon;
  boost::asio::thread_pool pool(threads);
  for (const std::uint32_t horizon : kHorizons) {
    // A window must hold several returns that do not overlap.
    if (horizon > 1 && 5 * horizon > length()) break;
    std::vector<Ladder>& ladders = by_horizon[horizon];
    ladders.resize(samples_.size());
    for (std::size_t i = 0; i < samples_.size(); ++i) {
      boost::asio::post(pool, [&, horizon, i] {
        ladders[i] = climb(market_, samples_[i], length(), horizon, i);
      });
    }
  }
  pool.join();

  Calibration calibration{length(), samples_.size()};
  for (const auto& [horizon, ladders] : by_horizon) {
    if (const auto trial = lowest_sound(ladders, horizon)) calibration.trials.push_back(*trial);
  }
  // Further draws may show that chance gives more at the chosen setting, which then loses.
  for (std::set<std::uint32_t> drawn; !calibration.trials.empty();) {
    const double most = std::ranges::max(calibration.trials, {}, &Trial::members).members;
    if (most == 0) break;
    Trial& chosen = *std::ranges::find_if(calibration.trials, [&](const Trial& trial) {
      return trial.members >= kNearlyAsMuch * most;
    });
    if (!drawn.insert(chosen.horizon).second) {
      calibration.recommended = chosen;
      break;
    }
    chosen = summarise(by_horizon[chosen.horizon], chosen.horizon,
                       (kHighestE4 - chosen.threshold_e4) / kStrideE4,
                       largest_by_chance(market_, samples_, length(), chosen, threads))
                 .value_or(chosen);
  }
  return calibration;
}

}  // namespace comove
