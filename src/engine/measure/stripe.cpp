#include "measure/stripe.hpp"

#include <bit>
#include <functional>
#include <numeric>
#include <span>
#include <utility>

#include "graph/edge_set.hpp"
#include "measure/kernel.hpp"
#include "measure/signed_links.hpp"

namespace comove {
namespace {

using Words = std::vector<std::uint64_t>;

/// With more pairs than this for each column, a block's bits are transposed and not listed.
constexpr std::size_t kMostListedPairs = 1;

void write_listed(EdgeSetWriter& writer, BlockId block, const Words& columns) {
  thread_local std::vector<Vertex> room;
  thread_local Line<std::vector<Vertex>> rows;
  for (std::vector<Vertex>& row : rows) row.clear();
  for (const Vertex column : list_columns(columns, room)) {
    for (std::uint64_t rest = columns[column]; rest != 0; rest &= rest - 1) {
      rows[std::countr_zero(rest)].push_back(column);
    }
  }
  for (Vertex i = 0; i < kTile; ++i) writer.add_columns(block.row(i), rows[i]);
}

/// Writes the pairs of a block, which come as a word for each column.
void write_block(EdgeSetWriter& writer, BlockId block, Vertex slots, const Words& columns) {
  if (bit_matrix::count_bits(columns) <= kMostListedPairs * columns.size()) {
    return write_listed(writer, block, columns);
  }
  thread_local Words rows;
  rows.resize(columns.size());
  kernel::transpose(columns, rows.data());
  const std::size_t words = columns.size() / kTile;
  for (Vertex i = 0; i < block.rows_before(slots); ++i) {
    writer.add_row(block.row(i), std::span(rows).subspan(i * words, words));
  }
}

std::vector<Vertex> list_rows(BlockId block, Vertex slots) {
  std::vector<Vertex> rows(block.rows_before(slots));
  for (Vertex i = 0; i < rows.size(); ++i) rows[i] = block.row(i);
  return rows;
}

/// As PairSketch::test_block(), in a residual view.
void link_block(const SignedLinks& links, BlockId block, Vertex slots, Words& columns) {
  columns.assign(block.tiles(slots) * kTile, 0);
  links.before(list_rows(block, slots),
               [&](Vertex column, std::uint64_t linked) { columns[column] = linked; });
}

/// Has the crew `write` each block, and joins the pieces.
std::string write_blocks(std::size_t blocks, Crew& crew,
                         const std::function<void(std::uint32_t, EdgeSetWriter&)>& write) {
  std::vector<EdgeSetWriter> pieces(blocks);
  // The last blocks are the longest. With those begun first, all threads finish together.
  crew.for_each(blocks, [&](std::size_t i) { write(blocks - 1 - i, pieces[blocks - 1 - i]); });
  return EdgeSetWriter::join(pieces);
}

}  // namespace

void Stripe::Scan::begin(WindowPtr window, Crew& crew) {
  slots.resize(window->instruments());
  std::iota(slots.begin(), slots.end(), 0);
  series.move_to(std::move(window), 1, crew);
  series.keep_last_steps(0);
  rounded.round(series, {}, RoundedSeries::grain_for(series), crew);
}

void Stripe::Scan::test_block(BlockId block, Words& linked) const {
  const std::vector<Vertex> rows = list_rows(block, slots.size());
  linked.assign(block.tiles(slots.size()) * kTile, 0);
  for (const auto [column, bits] : link_rows(rounded, rows, std::span(slots).first(rows.back()))) {
    linked[column] =
        column < rows.front() ? bits : bits & UINT64_MAX << block.rows_before(column + 1);
  }
}

wire::StripeUpdate Stripe::advance(WindowPtr window) {
  if (window_ && window->instruments() < window_->instruments()) *this = Stripe(id_, *crew_);
  const WindowPtr before = std::exchange(window_, std::move(window));
  const Vertex slots = window_->instruments();
  edges_.resize(count_blocks(id_, slots));
  std::optional<SignedLinks> signed_links;
  if (window_->view().residual()) signed_links.emplace(*window_);
  if (!signed_links && window_->earlier() && kernel::is_short(window_->length())) {
    (scan_ ? *scan_ : scan_.emplace()).begin(window_, *crew_);
  } else {
    scan_.reset();
  }
  if (signed_links || scan_) {
    recent_ = PairSketch(id_);
  } else {
    recent_.begin(window_, *crew_);
  }
  if (const WindowPtr& earlier = window_->earlier()) {
    (earlier_ ? *earlier_ : earlier_.emplace(id_)).begin(earlier, *crew_);
  } else {
    earlier_.reset();
  }

  const auto write_flips = [&](std::uint32_t block, EdgeSetWriter& writer) {
    thread_local Words scratch;
    Words& words = scratch;
    signed_links ? link_block(*signed_links, {id_, block}, slots, words)
    : scan_      ? scan_->test_block({id_, block}, words)
                 : recent_.test_block(block, words);
    if (earlier_) keep_new(block, words);
    Words& edges = edges_[block];
    edges.resize(words.size());
    kernel::swap_for_changes(edges.data(), words);
    write_block(writer, {id_, block}, slots, words);
  };
  return describe(before.get(), write_blocks(edges_.size(), *crew_, write_flips));
}

/// Keeps the links of a block that are new: in the earlier window both ends moved, and they were
/// not linked.
void Stripe::keep_new(std::uint32_t index, Words& linked) {
  earlier_->drop_linked(index, linked);
  const Window& earlier = *window_->earlier();
  const BlockId block{id_, index};
  std::uint64_t moving_rows = 0;
  for (Vertex i = 0; i < block.rows_before(earlier.instruments()); ++i) {
    if (earlier.moves_enough(block.row(i))) moving_rows |= std::uint64_t{1} << i;
  }
  for (Vertex column = 0; column < linked.size(); ++column) {
    if (linked[column] == 0) continue;
    linked[column] &= earlier.moves_enough(column) ? moving_rows : 0;
  }
}

bool Stripe::prepare() {
  return recent_.prepare(*crew_) || (earlier_ && earlier_->prepare(*crew_));
}

wire::StripeUpdate Stripe::snapshot() const {
  const auto write_edges = [&](std::uint32_t block, EdgeSetWriter& writer) {
    write_block(writer, {id_, block}, window_->instruments(), edges_[block]);
  };
  return describe(nullptr, write_blocks(edges_.size(), *crew_, write_edges));
}

wire::StripeUpdate Stripe::describe(const Window* base, std::string flips) const {
  wire::StripeUpdate update;
  update.set_view(window_->view().name());
  update.set_stripe(id_.index);
  update.set_stripes(id_.count);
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
