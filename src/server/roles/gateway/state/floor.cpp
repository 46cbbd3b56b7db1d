#include "roles/gateway/state/floor.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace comove {

wire::Floor floor_for(const wire::RunRecord& run, wire::Floor floor) {
  if (!floor.has_is_left_open()) floor.set_is_left_open(false);
  if (!run.twin() || floor.twins() == run.run()) return floor;
  wire::Floor& before = *floor.mutable_before_twins();
  before.set_time_ns(floor.time_ns());
  before.set_since_cursor(floor.since_cursor());
  floor.set_twins(run.run());
  return floor;
}

wire::PriceKind new_price_kind(const wire::LineState& line, const wire::Batch& batch) {
  if (!wire::PriceKind_IsValid(batch.prices()))
    throw Error("a batch has an unknown kind of prices");
  const wire::PriceKind own = line.floor().prices();
  if (own == wire::PRICES_UNSTATED) return batch.prices();
  if (batch.prices() == wire::PRICES_UNSTATED || batch.prices() == own)
    return wire::PRICES_UNSTATED;
  throw Error("the line has {0} prices, and these are not; send {0} ones, or use another line",
              own == wire::PRICES_TRADED ? "traded" : "adjusted");
}

void set_floors(wire::LineState& line, const wire::RunRecord& record) {
  const wire::Floor& floor = record.floor();
  *line.mutable_floor() = floor;
  *line.mutable_earlier_floor() = floor.twins() == record.run() ? floor.before_twins() : floor;
}

void raise_floor(wire::LineState& line, const wire::QuotesRecord& record,
                 const QuoteBatch& quotes) {
  // Earlier formats left none in their checkpoints, so their records must leave none either.
  if (!line.has_floor()) return;
  wire::Floor& floor = *line.mutable_floor();
  if (record.prices() != wire::PRICES_UNSTATED) floor.set_prices(record.prices());
  if (floor.has_is_left_open() && (record.ends() || !quotes.empty())) {
    floor.set_is_left_open(!record.ends());
  }
  if (!quotes.empty()) {
    const std::int64_t newest =
        record.heartbeat_ns() == 0 ? record.reached_ns() : count(quotes.times().newest);
    floor.set_time_ns(std::max(floor.time_ns(), newest));
    // Quotes with places lie under the cursor, even if another twin has stored that.
    if (!record.has_places()) floor.set_since_cursor(wire::Floor::QUOTES);
    if (floor.twins() != line.run()) {
      floor.clear_twins();
      floor.clear_before_twins();
    }
  }
  if (record.cursor().empty()) return;
  const bool is_behind =
      record.has_twin() && record.has_places() && record.places().through() < record.through();
  floor.set_since_cursor(is_behind ? wire::Floor::QUOTES : wire::Floor::NOTHING);
  floor.clear_cursor_is_void();
  line.mutable_earlier_floor()->set_since_cursor(wire::Floor::NOTHING);
  if (floor.twins() != 0) floor.mutable_before_twins()->set_since_cursor(wire::Floor::NOTHING);
}

wire::Floor floor_in(const wire::LineState& line) {
  if (line.has_floor()) return line.floor();
  wire::Floor floor;
  floor.set_time_ns(
      std::max({line.quoted_ns(), line.timing().newest_ns(), line.timing().leap_ns()}));
  floor.set_since_cursor(wire::Floor::UNKNOWN);
  return floor;
}

}  // namespace comove
