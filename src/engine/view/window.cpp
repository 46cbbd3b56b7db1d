#include "view/window.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "view/coverage.hpp"
#include "view/vectorised.hpp"
#include "wire/settings.hpp"

namespace comove {

void Window::read(const Place& place, Vertex first, std::span<std::int32_t> out) const {
  place.returns->read(std::span(symbols_->columns).subspan(first, out.size()), out.data());
  if (!caps_.empty()) apply_caps(first, out);
}

void Window::apply_caps(Vertex first, std::span<std::int32_t> returns) const {
  vectorised([returns, caps = caps_.data() + first] {
    for (std::size_t i = 0; i < returns.size(); ++i) returns[i] = within_cap(returns[i], caps[i]);
  });
}

std::optional<std::size_t> Window::places_since(const Window& other) const {
  const std::uint64_t shift = position_ - other.position_;
  if (length() != other.length() || shift >= length()) return std::nullopt;
  const auto same = [](const Place& a, const Place& b) {
    return a.returns == b.returns && a.step_returns == b.step_returns;
  };
  const auto kept = other.places().subspan(shift);
  if (kept.data() == places().data()) return shift;
  if (!std::ranges::equal(kept, places().first(kept.size()), same)) return std::nullopt;
  return shift;
}

void Window::for_each_series(SlicePtr Place::*slices, std::span<const Vertex> slots,
                             absl::FunctionRef<void(Vertex, std::span<std::int32_t>)> visit) const {
  if (slots.empty()) return;
  std::vector<SliceView> all;
  all.reserve(length());
  for (const Place& place : places()) {
    all.push_back(place.*slices == place.returns ? place.view : SliceView(*(place.*slices)));
  }
  std::vector<Column> columns;
  columns.reserve(slots.size());
  for (const Vertex v : slots) columns.push_back(symbols_->columns[v]);
  read_series(all, columns, [&](std::size_t i, auto series) { visit(slots[i], series); });
}

Window Window::with_negated(std::span<const Vertex> slots) const {
  std::vector<std::uint64_t> keys(1);
  for (Vertex v = 0; v < instruments(); ++v) {
    const std::size_t column = index(symbols_->columns[v]);
    keys.resize(std::max(keys.size(), column + 1));
    keys[column] = symbols_->keys[v];
  }
  std::vector<Place> negated(places().begin(), places().end());
  for (Place& place : negated) {
    std::vector<std::int32_t> returns(keys.size());
    place.returns->for_each_move([&](Column column, std::int32_t x) {
      if (index(column) < returns.size()) returns[index(column)] = x;
    });
    for (const Vertex v : slots) returns[index(symbols_->columns[v])] *= -1;
    place.returns = Slice::make(std::move(returns), keys);
    place.view = SliceView(*place.returns);
  }
  Window copy = *this;
  copy.places_ = Places(negated);
  copy.before_.clear();
  return copy;
}

bool Window::warming_up() const {
  const auto is_thin = [](const Window& window) {
    return std::ranges::count_if(window.places(), &Place::has_move) * 10 < window.length() * 9;
  };
  return is_thin(*this) || (earlier_ && is_thin(*earlier_));
}

bool Window::warming_up(std::span<const Vertex> members) const {
  if (earlier_ && earlier_->warming_up(members)) return true;
  // Lively members trade in every stretch, so only the others' returns need be read.
  std::size_t lively = 0;
  std::vector<Vertex> others;
  for (const Vertex v : members) {
    if (!sums_->is_lively(v)) {
      others.push_back(v);
    } else if (3 * ++lively > members.size()) {
      return false;
    }
  }
  const std::size_t stretches = count_stretches(length());
  std::size_t idle_places = 0;
  for (std::size_t i = 0; i < stretches; ++i) {
    const std::size_t first = i * length() / stretches;
    const auto stretch = places().subspan(first, (i + 1) * length() / stretches - first);
    std::size_t trading = lively;
    for (auto v = others.begin(); v != others.end() && 3 * trading <= members.size(); ++v) {
      const auto moved = [&](const Place& place) { return step_at(place, *v) != 0; };
      trading += std::ranges::any_of(stretch, moved) ? 1 : 0;
    }
    if (3 * trading <= members.size()) idle_places += stretch.size();
  }
  return 10 * idle_places > length();
}

std::uint32_t Window::unmoved_places() const {
  const auto newest_first = places() | std::views::reverse;
  return std::ranges::find_if(newest_first, &Place::has_move) - newest_first.begin();
}

std::uint64_t Window::clamped() const {
  std::uint64_t total = earlier_ ? earlier_->clamped() : 0;
  for (const Place& place : places()) total += place.clamped;
  return total;
}

std::string Window::notice(std::string more) const {
  std::vector<std::string> parts{wire::crowding_notice(*step_), standstill_notice(),
                                 std::move(more)};
  if (lacks_factors(*this)) {
    parts.emplace_back(step_->factors_from() != 0
                           ? "the table of factors has too few of the instruments that are moving"
                           : "there are no factors yet: they are fitted from an earlier day's "
                             "prices, or can be loaded");
  }
  if (gaps_left_out_ > 0) {
    parts.push_back(
        fmt::format("moves may be wrong: {} changes of price across a pause did not fit the log",
                    gaps_left_out_));
  }
  std::erase(parts, "");
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string Window::standstill_notice() const {
  if (wire::is_passed_over(*step_)) {
    return "only a few instruments are moving, so the market counts as closed and the window "
           "stands still";
  }
  if (std::string advice = spacing_advice(); !advice.empty()) return advice;
  if (!is_closed()) return {};
  return "no price is moving, so the market counts as closed and the window stands still";
}

std::string Window::spacing_advice() const {
  const std::chrono::seconds step = wire::step_of(settings());
  if (spacing_ <= step || !warming_up()) return {};
  std::string advice = fmt::format("use a step of {} s", spacing_.count());
  if (spacing_ > 24h) {
    // No step is that long. In trading time the days between two bars take no place, so it is
    // enough that a return may span them. Months differ in length, and holidays delay a bar.
    const std::int64_t days = std::chrono::ceil<std::chrono::days>(spacing_).count();
    const std::int64_t max_gap = days + days / 8 + 7;
    const bool is_spanned = settings().skips_shut_days() || settings().max_gap() >= max_gap;
    if (step == 24h && settings().trading_time() && is_spanned) return {};
    advice = fmt::format("use --step 86400 --max-gap {}, in trading time", max_gap);
  } else if (settings().trading_time() && spacing_ < settings().max_gap() * step) {
    return {};
  }
  return fmt::format(
      "prices have so far arrived at most every {} s, which cannot fill a window at a step of {} "
      "s; "
      "if they are bars, {}",
      spacing_.count(), step.count(), advice);
}

}  // namespace comove
