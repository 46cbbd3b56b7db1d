#include "client/outbox.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/long_columns.hpp"

namespace comove {
namespace {

/// A batch is cut at this size, unless a cursor covers more.
constexpr std::size_t kBatchQuotes = 8192;
constexpr std::size_t kBatchSymbols = 8192;
/// A new table defines every symbol again, so it is as large as a gateway takes.
constexpr std::size_t kTableSymbols = kMaxLineSymbols;
static_assert(kMaxBatchQuotes <= kTableSymbols, "any batch fits in an empty table");

}  // namespace

void Outbox::forget_symbols() {
  symbols_.clear();
  places_.clear();
}

void Outbox::add(std::span<const Quote> quotes, std::string_view cursor,
                 std::optional<Placing> placing) {
  invariant(!marks_.ends, "no quote follows the end");
  invariant(!placing || !cursor.empty(), "places come with a cursor");
  if (filling_places_.empty() ? placing.has_value()
                              : !placing || placing->first <= filling_places_.back().last) {
    cut();
  }
  if (cursor.empty()) {
    while (!quotes.empty()) {
      const auto part = quotes.first(std::min(quotes.size(), kBatchQuotes - filling_.size()));
      add_to_one_batch(part);
      quotes = quotes.subspan(part.size());
      if (filling_.size() == kBatchQuotes) cut();
    }
    return;
  }
  if (filling_.size() + quotes.size() > kMaxBatchQuotes) cut();
  add_to_one_batch(quotes);
  if (placing && !quotes.empty()) {
    append(filling_places_, {placing->first, placing->first + quotes.size() - 1});
  }
  marks_.cursor = cursor;
  marks_.placing = placing;
  ++marks_.cursor_serial;
  if (filling_.size() >= kBatchQuotes) cut();
}

void Outbox::add_to_one_batch(std::span<const Quote> quotes) {
  places_.resize(symbols_.size());
  if (!table_has_room_for(quotes)) {
    cut();
    table_ = std::make_shared<Table>();
    std::ranges::fill(places_, std::nullopt);
  }
  for (Quote quote : quotes) {
    std::optional<SymbolId>& place = places_[index(quote.symbol)];
    if (!place) [[unlikely]] {
      place = static_cast<SymbolId>(table_->size());
      table_->push_back(symbols_.name(quote.symbol));
    }
    quote.symbol = *place;
    filling_.push_back(quote);
  }
  added_ += quotes.size();
  invariant(filling_.size() <= kMaxBatchQuotes, "a batch is within the protocol's limit");
  invariant(table_->size() <= kTableSymbols, "a table is within the protocol's limit");
}

/// A new symbol counts once for each of its quotes, which at worst starts a table a little early.
bool Outbox::table_has_room_for(std::span<const Quote> quotes) const {
  const std::size_t room = kTableSymbols - table_->size();
  const auto is_new = [&](const Quote& quote) { return !places_[index(quote.symbol)]; };
  return quotes.size() <= room || std::cmp_less_equal(std::ranges::count_if(quotes, is_new), room);
}

void Outbox::set_heartbeat(UnixNanos time) {
  marks_.heartbeat = time;
  cut();
}

void Outbox::end() {
  marks_.ends = true;
  cut();
}

void Outbox::cut() {
  if (filling_.empty()) return;
  wire::Batch batch;
  batch.set_first(added_ - filling_.size() + 1);
  *batch.mutable_quotes() = to_columns(filling_);
  batch.set_prices(prices_);
  if (twin_) twin_->cut(batch);
  write_changes(std::exchange(marks_at_last_cut_, marks_), marks_, batch);
  write_cursor(marks_, batch);
  if (filling_places_.empty()) {
    batch.clear_places();
  } else {
    *batch.mutable_places()->mutable_sent() = to_wire(std::exchange(filling_places_, {}), 1);
  }
  batches_.push_back(
      {added_, table_, table_->size(), marks_, wire::encode_batch(std::move(batch))});
  filling_.clear();
}

wire::Frame Outbox::next(Position& position) const {
  const auto batch = std::ranges::upper_bound(batches_, position.through, {}, &Batch::last);
  if (batch != batches_.end()) {
    if (position.table != batch->table || position.symbols < batch->symbols) {
      return define_symbols(position, *batch);
    }
    position.through = batch->last;
    position.marks = batch->marks;
    return batch->frame;
  }
  // Marks speak of all the quotes before them, so they must not overtake those still uncut.
  if (is_filling() || position.marks == marks_) return nullptr;
  wire::Message message;
  wire::Batch& marks = *message.mutable_feed()->mutable_batch();
  marks.set_first(next_number());
  write_changes(std::exchange(position.marks, marks_), marks_, marks);
  return wire::encode(message);
}

bool Outbox::is_drained(const Position& position) const {
  return std::max(position.through, acknowledged_) == added_;
}

wire::Frame Outbox::define_symbols(Position& position, const Batch& batch) {
  wire::Message message;
  wire::Batch& definitions = *message.mutable_feed()->mutable_batch();
  if (position.table != batch.table) {
    definitions.set_forgets_symbols(position.symbols > 0);
    position.table = batch.table;
    position.symbols = 0;
  }
  const auto names = std::span{*batch.table}.subspan(
      position.symbols, std::min(kBatchSymbols, batch.symbols - position.symbols));
  definitions.mutable_new_symbols()->Add(names.begin(), names.end());
  position.symbols += names.size();
  return wire::encode(message);
}

void Outbox::write_cursor(const Marks& marks, wire::Batch& batch) {
  batch.set_cursor(marks.cursor);
  if (!marks.placing) return;
  batch.mutable_places()->set_through(marks.placing->through);
  batch.mutable_places()->set_continues(marks.placing->continues);
}

void Outbox::write_changes(const Marks& before, const Marks& after, wire::Batch& batch) {
  if (after.heartbeat != before.heartbeat) batch.set_heartbeat_ns(count(after.heartbeat));
  if (after.cursor_serial != before.cursor_serial) write_cursor(after, batch);
  batch.set_cursor_serial(after.cursor_serial);
  batch.set_live(after.live);
  batch.set_ends(after.ends);
}

void Outbox::acknowledge(std::uint64_t through) {
  invariant(acknowledged_ <= through && through <= added_, "acknowledgements cover what was added");
  acknowledged_ = through;
  while (!batches_.empty() && batches_.front().last <= through) batches_.pop_front();
}

}  // namespace comove
