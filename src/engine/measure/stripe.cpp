#include "measure/stripe.hpp"

#include <algorithm>
#include <functional>
#include <span>
#include <utility>

#include "graph/edge_set.hpp"

namespace comove {
namespace {

using Words = std::vector<std::uint64_t>;

void write_rows(EdgeSetWriter& writer, Vertex first_row, std::span<const std::uint64_t> band) {
  const std::size_t words = band.size() / kBandRows;
  for (Vertex row = 0; row < kBandRows; ++row) {
    writer.add_row(first_row + row, band.subspan(row * words, words));
  }
}

/// One bit for each slot that has moved enough in the window.
Words moving_slots(const Window& window) {
  Words bits(window.instruments() / 64 + 1);
  for (Vertex v = 0; v < window.instruments(); ++v) {
    if (window.moves_enough(v)) bits[v / 64] |= std::uint64_t{1} << v % 64;
  }
  return bits;
}

/// Keeps the links of a band that are new: both ends were `moving` before, and not `linked` then.
void keep_new(Words& band, Vertex first_row, const Words& linked, const Words& moving) {
  const std::size_t words = band.size() / kBandRows;
  for (std::size_t i = 0; i < band.size(); ++i) {
    const Vertex row = first_row + i / words;
    const bool row_moved = (moving[row / 64] >> row % 64 & 1) != 0;
    band[i] &= row_moved ? moving[i % words] & ~linked[i] : 0;
  }
}

}  // namespace

wire::StripeUpdate Stripe::advance(WindowPtr window) {
  if (window_ && window->instruments() < window_->instruments()) *this = Stripe(id_);
  const WindowPtr before = std::exchange(window_, std::move(window));
  while (id_.first_row(edges_.size()) < window_->instruments()) {
    edges_.emplace_back(kBandRows * PairSums::band_words(id_.first_row(edges_.size())));
  }
  recent_.begin(window_);
  Words moving;
  if (const WindowPtr& earlier = window_->earlier()) {
    (earlier_ ? *earlier_ : earlier_.emplace(id_)).begin(earlier);
    moving = moving_slots(*earlier);
  } else {
    earlier_.reset();
  }

  EdgeSetWriter flips;
  Words flipped;
  Words linked;
  for (std::uint32_t band = 0; band < edges_.size(); ++band) {
    Words& edges = edges_[band];
    flipped = edges;
    recent_.test_band(band, edges);
    if (earlier_) {
      linked.resize(edges.size());
      earlier_->test_band(band, linked);
      keep_new(edges, id_.first_row(band), linked, moving);
    }
    std::ranges::transform(flipped, edges, flipped.begin(), std::bit_xor{});
    write_rows(flips, id_.first_row(band), flipped);
  }
  return describe(before.get(), std::move(flips).finish());
}

wire::StripeUpdate Stripe::snapshot() const {
  EdgeSetWriter writer;
  for (std::uint32_t band = 0; band < edges_.size(); ++band) {
    write_rows(writer, id_.first_row(band), edges_[band]);
  }
  return describe(nullptr, std::move(writer).finish());
}

wire::StripeUpdate Stripe::describe(const Window* base, std::string flips) const {
  wire::StripeUpdate update;
  update.set_view(window_->view().name());
  update.set_stripe(id_.index);
  update.set_version(count(window_->version()));
  update.set_window_id(window_->id());
  if (base != nullptr) {
    update.set_base(count(base->version()));
    update.set_base_window_id(base->id());
  }
  update.set_instruments(window_->instruments());
  update.set_flips(std::move(flips));
  update.set_groups(window_->settings().groups());
  update.set_min_size(window_->settings().min_size());
  for (const wire::View& view : window_->settings().views()) update.add_views(view.name());
  return update;
}

}  // namespace comove
