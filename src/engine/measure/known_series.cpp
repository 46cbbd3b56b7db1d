#include "measure/known_series.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <type_traits>
#include <utility>

namespace comove {
namespace {

/// A residual in floats has passed through at most this many roundings, of 2^-24 each, of series
/// that are no longer than the slot's returns.
constexpr double kFloatError = 16 * 0x1p-24;
/// Returns that are longer than their residual by more than this factor are faint.
constexpr double kMostCancellation = 32;
/// Covers the rounding of the threshold, of the sum that is compared with it, and of both angles.
/// Each of those has four roundings of terms that are up to kMostCancellation times its length.
constexpr float kAngleError = 2e-5F;
constexpr float kFaint = std::numeric_limits<float>::quiet_NaN();

/// Less than this is not worth handing to another thread.
constexpr std::size_t kTaskSlots = 4096;

}  // namespace

bool KnownSeries::prepare(const WindowPtr& last) {
  if (last == window_ && !is_closed_) return false;
  leave_out(last, 0);
  is_closed_ = false;
  for (Vertex v = 0; v < slots(); ++v) {
    const float spread = fits_[v / kTile].spreads[v % kTile];
    const bool is_eligible = last->moves_enough(v) && spread > 0;
    const auto size = static_cast<float>(std::abs(last->at(last->places().front(), v)));
    cosines_[v / kTile][v % kTile] = is_eligible ? 1 : 0;
    sines_[v / kTile][v % kTile] = 0;
    leaving_[v / kTile][v % kTile] = is_eligible ? size / spread : 0;
  }
  return true;
}

bool KnownSeries::close(const WindowPtr& window) {
  bool holds = false;
  if (window_ && is_followed_by(*window)) {
    const bool was_prepared = !prepare(window_);
    const WindowPtr before = std::exchange(window_, window);
    if (replace_slots(*before)) {
      holds = was_prepared;
    } else {
      leave_out(window, window->length() - 1);
    }
  } else {
    leave_out(window, window->length() - 1);
    std::ranges::fill(leaving_, Line<float>{});
  }
  take_newest();
  is_closed_ = true;
  return holds;
}

bool KnownSeries::is_followed_by(const Window& window) const {
  const auto key = [](const Place& place) { return std::pair{place.returns.get(), place.market}; };
  return window.length() == window_->length() && window.instruments() >= slots() &&
         window.threshold_e4() == window_->threshold_e4() &&
         std::ranges::equal(window_->places().subspan(1),
                            window.places().first(window.length() - 1), {}, key, key);
}

void KnownSeries::grow(Vertex slots) {
  units_.grow(count_tiles(slots) * kTile * returns_.stride() * sizeof(std::int16_t));
  while (all_.size() < slots) all_.push_back(all_.size());
  all_.resize(slots);
  fits_.resize(count_tiles(slots));
  for (auto* lines : {&cosines_, &sines_, &leaving_}) lines->resize(count_tiles(slots));
  is_unforeseen_.resize(slots);
}

/// Makes all the window's places but one the known ones. That one is its first or its last.
void KnownSeries::leave_out(const WindowPtr& window, std::size_t place) {
  if (window->instruments() < slots()) {
    returns_ = {};
    units_ = {};
    fits_.clear();
    for (auto* lines : {&cosines_, &sines_, &leaving_}) lines->clear();
  }
  window_ = window;
  // After many steps, copying all places is quicker than sliding.
  returns_.move_to(window, 1 + window->length() / 16, crew_);
  returns_.keep_last_steps(0);
  gap_ = returns_.index(place);
  oldest_ = returns_.index(place == 0 ? 1 : 0);
  replaced_.clear();
  unforeseen_.clear();
  is_unforeseen_.clear();
  grow(window->instruments());

  const Place& left_out = window->places()[place];
  const std::int64_t known = window->length() - 1;
  market_ = {window->market().sum - left_out.market,
             window->market().squares - static_cast<__int128_t>(left_out.market) * left_out.market};
  market_scatter_ = static_cast<double>(known * market_.squares - market_.sum * market_.sum);
  const auto length = static_cast<double>(known);
  constant_.assign(returns_.stride(), 0);
  direction_.assign(returns_.stride(), 0);
  for (std::size_t t = 0; t < window->length(); ++t) {
    if (t == place) continue;
    constant_[returns_.index(t)] = static_cast<float>(1 / std::sqrt(length));
    if (market_scatter_ == 0) continue;
    const __int128_t centred =
        static_cast<__int128_t>(known) * window->places()[t].market - market_.sum;
    direction_[returns_.index(t)] =
        static_cast<float>(static_cast<double>(centred) / std::sqrt(market_scatter_ * length));
  }

  std::vector<float> errors(count_pieces(slots(), kTaskSlots) + 1);
  crew_.for_each(errors.size() - 1, [&](std::size_t task) {
    float error = 0;
    for (const Vertex v : piece<Vertex>(all_, task, kTaskSlots)) {
      error = std::max(error, round_slot(v, left_out, returns_.of(v)));
    }
    errors[task] = error;
  });
  error_ = std::ranges::max(errors);
}

/// Returns a bound on the length of the difference from the slot's true series.
float KnownSeries::round_slot(Vertex v, const Place& left_out, const float* returns) {
  const Window& window = *window_;
  const std::size_t stride = returns_.stride();
  const std::int64_t known = window.length() - 1;
  const auto length = static_cast<double>(known);
  const std::int64_t x = window.at(left_out, v);
  const __int128_t sum = window.moments(v).sum - x;
  const __int128_t squares = window.moments(v).squares - x * x;
  const __int128_t with_market =
      window.moments(v).with_market - static_cast<__int128_t>(x) * left_out.market;

  const auto shared = static_cast<double>(known * with_market - sum * market_.sum);
  const double beta = market_scatter_ == 0 ? 0 : shared / market_scatter_;
  const double unexplained =
      (static_cast<double>(known * squares - sum * sum) - beta * shared) / length;
  const auto all = static_cast<double>(squares);
  const bool is_faint = all > kMostCancellation * kMostCancellation * unexplained;
  const double spread = is_faint ? kFaint : std::sqrt(unexplained);
  kernel::Fits& fits = fits_[v / kTile];
  fits.means[v % kTile] = static_cast<float>(static_cast<double>(sum) / length);
  fits.betas[v % kTile] = static_cast<float>(beta);
  fits.spreads[v % kTile] = static_cast<float>(spread);

  std::int16_t* const out = units_.as<std::int16_t>() + v * stride;
  if (is_faint || squares == 0) {
    std::fill_n(out, stride, 0);
    return 0;
  }
  const double scale = kLength / spread;
  const kernel::Removal fit{
      .constant = constant_.data(),
      .mean = static_cast<float>(static_cast<double>(sum) / std::sqrt(length)),
      .direction = direction_.data(),
      .market = static_cast<float>(beta * std::sqrt(market_scatter_ / length)),
      .scale = static_cast<float>(scale)};
  thread_local std::vector<Chunk> room;
  room.resize(stride / kernel::kPlacesAtOnce);
  auto* const copy = reinterpret_cast<float*>(room.data());
  std::copy_n(returns, stride, copy);
  copy[gap_] = 0;
  const float changes = kernel::round_residual(copy, fit, stride, out);
  // The spare thousandth covers the rounding of that sum.
  return 1.001F * std::sqrt(changes) + static_cast<float>(kFloatError * std::sqrt(all) * scale);
}

/// Takes from the window, which has closed, the known places of the slots that are not as they were
/// before. Returns false if starting afresh is quicker.
bool KnownSeries::replace_slots(const Window& before) {
  const Window& window = *window_;
  const bool has_new_holders = &window.symbols() != &before.symbols();
  if (has_new_holders || !std::ranges::equal(window.caps(), before.caps())) {
    for (Vertex v = 0; v < window.instruments(); ++v) {
      if (v >= slots() || window.cap(v) != before.cap(v) ||
          (has_new_holders && window.symbols().keys[v] != before.symbols().keys[v])) {
        unforeseen_.push_back(v);
      }
    }
  }
  if (unforeseen_.size() > kTile + slots() / 8) return false;
  const Vertex old_slots = slots();
  grow(window.instruments());

  std::vector<float*> rings;
  for (const Vertex v : unforeseen_) {
    std::vector<Chunk>& ring = replaced_[v];
    ring.resize(returns_.stride() / kernel::kPlacesAtOnce);
    rings.push_back(reinterpret_cast<float*>(ring.data()));
  }
  // Every return is a cache miss. Taken a place at a time, many of those overlap.
  for (std::size_t t = 0; t + 1 < window.length() && !rings.empty(); ++t) {
    const std::size_t at = (oldest_ + t) % window.length();
    for (std::size_t i = 0; i < rings.size(); ++i) {
      rings[i][at] = static_cast<float>(window.at(window.places()[t], unforeseen_[i]));
    }
  }
  for (std::size_t i = 0; i < rings.size(); ++i) {
    const Vertex v = unforeseen_[i];
    // A vacant slot keeps its last holder's returns, but not their fit.
    if (v < old_slots && window.symbols().keys[v] == before.symbols().keys[v]) {
      // A new cap changes nothing if no known return reaches it or the old one.
      rings[i][gap_] = returns_.of(v)[gap_];
      if (std::equal(rings[i], rings[i] + window.length(), returns_.of(v))) continue;
    }
    is_unforeseen_[v] = 1;
    error_ = std::max(error_, round_slot(v, window.places().back(), rings[i]));
  }
  std::erase_if(unforeseen_, [&](Vertex v) { return !is_unforeseen(v); });
  return true;
}

/// The newest place adds to each slot's residual one part that is square to all the known ones: its
/// surprise under their fit, scaled down for how far that fit had to reach.
void KnownSeries::take_newest() {
  const Window& window = *window_;
  const Place& place = window.places().back();
  const std::int64_t known = window.length() - 1;
  const auto length = static_cast<double>(known);
  const double market =
      static_cast<double>(static_cast<__int128_t>(known) * place.market - market_.sum) / length;
  // A market that has never varied before explains all of this place, and the scale is then 0.
  const double leverage = market == 0 ? 0 : market * market * length / market_scatter_;
  const double scale = 1 / std::sqrt(1 + 1 / length + leverage);
  for (std::size_t tile = 0; tile < fits_.size(); ++tile) {
    const auto some = piece<Vertex>(all_, tile, kTile);
    Line<std::int32_t> returns{};
    window.read(place, some.front(), std::span(returns).first(some.size()));
    std::uint64_t faint =
        kernel::find_angles(fits_[tile], returns, static_cast<float>(market),
                            static_cast<float>(scale), cosines_[tile], sines_[tile]);
    for (; faint != 0; faint &= faint - 1) {
      const Vertex v = some[std::countr_zero(faint)];
      if (loading(window, v).spread == 0) {
        rule_out(v);
      } else if (std::exchange(is_unforeseen_[v], 1) == 0) {
        unforeseen_.push_back(v);
      }
    }
    for (const Vertex v : some) {
      if (!window.moves_enough(v)) rule_out(v);
    }
  }
}

std::vector<Vertex> KnownSeries::list_over(std::span<const Line<float>> values, float sign,
                                           float bar) {
  std::vector<Vertex> slots;
  for (std::size_t tile = 0; tile < values.size(); ++tile) {
    for (auto rest = kernel::find_over(values[tile], sign, bar); rest != 0; rest &= rest - 1) {
      slots.push_back(tile * kTile + std::countr_zero(rest));
    }
  }
  return slots;
}

void KnownSeries::rule_out(Vertex v) {
  cosines_[v / kTile][v % kTile] = sines_[v / kTile][v % kTile] = 0;
}

/// A bound on the error of a stored correlation. Each rounded series is the true one plus one of
/// length `error_` at most. By the Cauchy-Schwarz inequality, that bounds what those add to a
/// product. Storing it loses one unit more.
float KnownSeries::doubt() const {
  const auto share = static_cast<float>(error_ / kLength);
  return 2 * share + share * share + 1 / kUnit + kAngleError;
}

/// With r the known correlation, the pair's is at most the length of (r * cosine, sine) for either
/// slot, whatever the other's angle. That needs r to be no less than 0, so a lower bar is useless.
std::int16_t KnownSeries::far_product(float calm) const {
  const float far = std::sqrt((threshold() * threshold() - calm * calm) / (1 - calm * calm));
  const float product = (far - 2 * doubt()) * kUnit;
  return static_cast<std::int16_t>(product > 1 ? product : INT16_MIN);
}

template <std::size_t kWidth>
void KnownSeries::multiply(std::span<const Vertex> columns, std::span<const Vertex> rows,
                           Products<kWidth>* out) const {
  using Packed = std::conditional_t<kWidth == kFew, kernel::Few, Line<std::int32_t>>;
  const kernel::Shelf shelf{units_.as<std::int16_t>(), returns_.stride()};
  std::vector<Packed> packed((window_->length() + 1) / 2);
  // A cache line of each series at a time, so that what is written stays in the nearest cache.
  constexpr std::size_t kAtOnce = 16;
  Packed* const entries = packed.data();
  for (std::size_t first = 0, count = packed.size(); first < count; first += kAtOnce) {
    const std::size_t end = std::min(count, first + kAtOnce);
    for (std::size_t c = 0; c < columns.size(); ++c) {
      const std::int16_t* const series = shelf.first + columns[c] * shelf.stride;
#pragma GCC unroll 16
      for (std::size_t t = first; t < end; ++t) {
        std::memcpy(&entries[t][c], series + 2 * t, sizeof entries[t][c]);
      }
    }
  }
  crew_.for_each(count_pieces(rows.size(), kTaskSlots), [&](std::size_t task) {
    kernel::store_products(packed, shelf, piece(rows, task, kTaskSlots), out + task * kTaskSlots);
  });
}

template <std::size_t kWidth>
void KnownSeries::find_misses(std::span<const Vertex> columns, kernel::StoredRows<kWidth> rows,
                              Misses* out) const {
  const float margin = is_closed_ ? doubt() : 0;
  kernel::ColumnAngles angles{.low = threshold() - margin, .high = threshold() + margin};
  for (std::size_t c = 0; c < columns.size(); ++c) {
    angles.cosines[c] = angle(columns[c]).cosine / kUnit;
    angles.sines[c] = angle(columns[c]).sine;
  }
  kernel::find_misses(angles, rows, {cosines_.front().data(), sines_.front().data()}, out);
}

template void KnownSeries::multiply(std::span<const Vertex>, std::span<const Vertex>,
                                    Products<KnownSeries::kFew>*) const;
template void KnownSeries::multiply(std::span<const Vertex>, std::span<const Vertex>,
                                    Products<kTile>*) const;
template void KnownSeries::find_misses(std::span<const Vertex>,
                                       kernel::StoredRows<KnownSeries::kFew>, Misses*) const;
template void KnownSeries::find_misses(std::span<const Vertex>, kernel::StoredRows<kTile>,
                                       Misses*) const;

std::vector<KnownSeries::Misses> KnownSeries::find_misses(std::span<const Vertex> columns,
                                                          std::span<const Vertex> rows) const {
  std::vector<Misses> misses(rows.size());
  const auto find = [&]<std::size_t kWidth> {
    const auto products = std::make_unique_for_overwrite<Products<kWidth>[]>(rows.size());
    multiply(columns, rows, products.get());
    find_misses<kWidth>(columns, {products.get(), rows.data(), first(rows.size())}, misses.data());
  };
  if (rows.empty()) return misses;
  columns.size() <= kFew ? find.operator()<kFew>() : find.operator()<kTile>();
  return misses;
}

std::uint64_t KnownSeries::settle(std::span<const Vertex> columns, Vertex row, Misses misses,
                                  std::uint64_t among) const {
  std::uint64_t word = misses.sure & among;
  for (auto rest = is_closed_ ? misses.possible & among & ~word : 0; rest != 0; rest &= rest - 1) {
    const int c = std::countr_zero(rest);
    word |= std::uint64_t{!are_linked(columns[c], row)} << c;
  }
  return word;
}

void KnownSeries::multiply(std::span<const Edge> pairs, std::vector<std::int16_t>& products) const {
  products.resize(pairs.size());
  kernel::store_products(pairs, {units_.as<std::int16_t>(), returns_.stride()}, products.data());
}

std::vector<std::uint32_t> KnownSeries::find_links(std::span<const Edge> pairs,
                                                   std::span<const std::int16_t> products) const {
  const float* const cosines = cosines_.front().data();
  const float* const sines = sines_.front().data();
  const auto correlation = [&](std::uint32_t i) {
    const auto [a, b] = pairs[i];
    return static_cast<float>(products[i]) * (1 / kUnit) * cosines[a] * cosines[b] +
           sines[a] * sines[b];
  };
  const float low = threshold() - doubt();
  const float high = threshold() + doubt();
  std::vector<std::uint32_t> places(pairs.size());
  std::size_t count = 0;
  // The links come in no pattern, so a branch would be guessed wrong for each.
  for (std::uint32_t i = 0; i < pairs.size(); ++i) {
    places[count] = i;
    count += correlation(i) < low ? 0 : 1;
  }
  places.resize(count);
  std::erase_if(places, [&](std::uint32_t i) {
    return !(correlation(i) > high) && !are_linked(pairs[i].a, pairs[i].b);
  });
  return places;
}

/// The known places come first, as the units have them, and then the newest.
KnownSeries::Direction KnownSeries::sum_of(std::span<const Vertex> slots) const {
  const std::size_t stride = returns_.stride();
  Direction sum(stride + 1);
  for (const Vertex v : slots) {
    const auto [cosine, sine] = angle_unless_faint(v);
    kernel::add_multiple(units_.as<std::int16_t>() + v * stride,
                         cosine / static_cast<float>(kLength), std::span(sum).first(stride));
    sum.back() += sine;
  }
  return sum;
}

std::vector<std::vector<float>> KnownSeries::shares_of(std::span<const Direction> directions,
                                                       std::span<const Vertex> rows) const {
  constexpr std::size_t kTaskRows = 512;
  const kernel::Shelf shelf{units_.as<std::int16_t>(), returns_.stride()};
  std::vector<std::vector<kernel::Few>> packed(count_pieces(directions.size(), kFew),
                                               std::vector<kernel::Few>(shelf.stride / 2));
  std::vector<float> sines;
  for (std::size_t d = 0; const Direction& x : directions) {
    const float scale = 1 / std::sqrt(std::inner_product(x.begin(), x.end(), x.begin(), 1e-20F));
    sines.push_back(x.back() * scale);
    for (std::size_t t = 0; t < shelf.stride; t += 2) {
      const std::array both{static_cast<std::int16_t>(x[t] * scale * kLength),
                            static_cast<std::int16_t>(x[t + 1] * scale * kLength)};
      packed[d / kFew][t / 2][d % kFew] = std::bit_cast<std::int32_t>(both);
    }
    ++d;
  }
  std::vector<std::vector<float>> shares(directions.size());
  crew_.for_each(shares.size(), [&](std::size_t d) { shares[d].resize(rows.size()); });
  crew_.for_each(count_pieces(rows.size(), kTaskRows), [&](std::size_t task) {
    const std::span<const Vertex> some = piece(rows, task, kTaskRows);
    std::vector<kernel::Angle> angles;
    for (const Vertex v : some) angles.push_back(angle_unless_faint(v));
    std::vector<Products<kFew>> products(some.size());
    for (std::size_t d = 0; d < directions.size(); ++d) {
      if (d % kFew == 0) kernel::store_products(packed[d / kFew], shelf, some, products.data());
      float* const out = &shares[d][task * kTaskRows];
      for (std::size_t i = 0; i < some.size(); ++i) {
        out[i] = static_cast<float>(products[i][d % kFew]) * (1 / kUnit) * angles[i].cosine +
                 sines[d] * angles[i].sine;
      }
    }
  });
  return shares;
}

const float* KnownSeries::returns_of(Vertex v) const {
  const auto replaced = is_unforeseen(v) ? replaced_.find(v) : replaced_.end();
  return replaced == replaced_.end() ? returns_.of(v)
                                     : reinterpret_cast<const float*>(replaced->second.data());
}

bool KnownSeries::are_linked(Vertex a, Vertex b) const {
  if (!is_eligible(a) || !is_eligible(b)) return false;
  const float* const x = returns_of(a);
  const float* const y = returns_of(b);
  const Place& newest = window_->places().back();
  const std::int64_t products = std::llround(kernel::sum_of_products(x, y, returns_.stride())) -
                                std::llround(double{x[gap_]} * y[gap_]) +
                                std::int64_t{window_->at(newest, a)} * window_->at(newest, b);
  return reaches_threshold(*window_, a, b, products);
}

const SlotSeries& KnownSeries::whole() {
  if (&returns_.window() == window_.get()) return returns_;
  // If the ring starts afresh, the newest place is no longer at the gap, and replaced rings are
  // out of step with it.
  returns_.move_to(window_, 1, crew_);
  returns_.keep_last_steps(0);
  gap_ = returns_.index(window_->length() - 1);
  replaced_.clear();
  return returns_;
}

}  // namespace comove
