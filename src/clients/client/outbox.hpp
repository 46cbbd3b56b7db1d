#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "client/feed_options.hpp"
#include "client/symbol_numbers.hpp"
#include "client/twin_numbers.hpp"
#include "market/number_ranges.hpp"
#include "wire/frame.hpp"

namespace comove {

/// The quotes of one run, from the caller's hands to their acknowledgement. It numbers them from 1,
/// cuts them into batches, and keeps each batch until it is acknowledged. It knows of no link: each
/// connection reads it through a Position of its own.
class Outbox {
  /// A connection's table of symbols. When one is full, the next batch starts an empty one.
  using Table = std::vector<std::string>;

  /// What a line says besides its quotes. No number covers these, so no receipt confirms them, and
  /// every connection is told the latest.
  struct Marks {
    UnixNanos heartbeat;
    std::string cursor;
    std::optional<Placing> placing;  ///< The cursor's.
    std::uint64_t cursor_serial = 0;
    bool live = false;
    bool ends = false;
    bool operator==(const Marks&) const = default;
  };

 public:
  /// What one connection has been sent. A connection that has just opened the line starts anew.
  /// Only next() changes it.
  struct Position {
    std::uint64_t through = 0;
    std::shared_ptr<const Table> table;
    std::size_t symbols = 0;  ///< Of `table`.
    Marks marks;
  };

  explicit Outbox(bool is_twin = false) {
    if (is_twin) twin_.emplace();
  }

  /// A twin's own numbers, which its batches carry in place of the count. Null for any other line.
  TwinNumbers* twin() { return twin_ ? &*twin_ : nullptr; }
  /// What a batch without quotes gives as `first`.
  std::uint64_t next_number() const { return twin_ ? twin_->next() : added_ + 1; }
  /// The last number that was added, and that was acknowledged, as the gateways know them.
  std::uint64_t last_number() const { return twin_ ? twin_->last() : added_; }
  std::uint64_t acknowledged_number() const {
    return twin_ ? twin_->acknowledged() : acknowledged_;
  }

  SymbolNumbers& symbols() { return symbols_; }
  /// The caller's numbers start again from 0. Quotes that were added keep their symbols.
  void forget_symbols();

  /// With a cursor, the quotes all go in one batch, so there must be kMaxBatchQuotes at most.
  void add(std::span<const Quote> quotes, std::string_view cursor,
           std::optional<Placing> placing = {});
  void set_heartbeat(UnixNanos time);
  /// For every batch that is cut from now on.
  void state_prices(wire::PriceKind kind) { prices_ = kind; }
  void go_live() { marks_.live = true; }
  void end();

  /// Closes the batch that is being filled, so that next() gives it out.
  void cut();
  bool is_filling() const { return !filling_.empty(); }

  /// The next frame for a connection, or null if it has had all that is cut.
  wire::Frame next(Position& position) const;
  /// Whether a connection has been sent every quote.
  bool is_drained(const Position& position) const;

  void acknowledge(std::uint64_t through);

  std::uint64_t added() const { return added_; }
  /// The number of the last quote that is in a closed batch.
  std::uint64_t cut_through() const { return added_ - filling_.size(); }
  std::uint64_t acknowledged() const { return acknowledged_; }

 private:
  struct Batch {
    std::uint64_t last = 0;  ///< The number of its last quote.
    std::shared_ptr<const Table> table;
    std::size_t symbols = 0;  ///< How many of `table` it may name.
    Marks marks;              ///< As they stood when it was cut.
    wire::Frame frame;
  };

  void add_to_one_batch(std::span<const Quote> quotes);
  bool table_has_room_for(std::span<const Quote> quotes) const;
  static wire::Frame define_symbols(Position& position, const Batch& batch);
  static void write_cursor(const Marks& marks, wire::Batch& batch);
  static void write_changes(const Marks& before, const Marks& after, wire::Batch& batch);

  std::optional<TwinNumbers> twin_;
  SymbolNumbers symbols_;
  std::shared_ptr<Table> table_ = std::make_shared<Table>();
  /// By the caller's number: the symbol's place in `table_`, if it has one.
  std::vector<std::optional<SymbolId>> places_;

  std::vector<Quote> filling_;  ///< They name their symbols by place.
  /// Where they lie in their source. Either all have a Placing, or none.
  std::vector<NumberRange> filling_places_;
  std::deque<Batch> batches_;
  wire::PriceKind prices_ = wire::PRICES_UNSTATED;
  Marks marks_;
  Marks marks_at_last_cut_;
  std::uint64_t added_ = 0;
  std::uint64_t acknowledged_ = 0;
};

}  // namespace comove
