#include "roles/gateway/state/owed_places.hpp"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "market/number_ranges.hpp"
#include "roles/gateway/state/budget.hpp"

namespace comove {
namespace {

constexpr std::uint64_t kMaxPlace = std::numeric_limits<std::int64_t>::max();

/// A twin that gives no places may still store what another was refused.
std::vector<NumberRange> settled_by(const wire::LineState& line, const wire::QuotesRecord& record) {
  if (record.has_places()) return from_wire(record.places().sent(), 1);
  if (line.owed().run() != line.run()) return {};
  return from_wire(record.twin().stored(), record.twin().first());
}

bool starts_anew(const wire::LineState& line, const wire::QuotesRecord& record) {
  return line.owed().run() != line.run() && !record.cursor().empty() &&
         !record.places().continues();
}

std::vector<NumberRange> owed_after(const wire::LineState& line, const wire::QuotesRecord& record) {
  std::vector<NumberRange> refused = from_wire(record.places().refused(), 1);
  if (starts_anew(line, record)) return refused;
  return joined(without(from_wire(line.owed().ranges(), 1), settled_by(line, record)), refused);
}

}  // namespace

void check_places(const wire::Batch& batch, bool is_twin) {
  if (!batch.has_places()) return;
  const wire::NumberRanges& sent = batch.places().sent();
  bool fit = !batch.cursor().empty() && sent.skipped_size() == sent.length_size() &&
             batch.places().through() <= kMaxPlace;
  std::uint64_t left = batch.places().through();
  std::uint64_t quotes = 0;
  for (int i = 0; fit && i < sent.length_size(); ++i) {
    fit = sent.skipped(i) < left && sent.length(i) != 0 && sent.length(i) <= left - sent.skipped(i);
    left -= sent.skipped(i) + sent.length(i);
    quotes += sent.length(i);
  }
  if (!fit || (!is_twin && std::cmp_not_equal(quotes, batch.quotes().symbol_size()))) {
    throw Error("a batch with places needs a cursor, and for each quote a place up to `through`");
  }
}

void place_quotes(const wire::Places& places, std::uint64_t first, wire::QuotesRecord& record) {
  std::vector<NumberRange> sent;
  std::vector<NumberRange> refused;
  const std::vector<NumberRange> ranges = from_wire(places.sent(), 1);
  std::uint64_t number = record.through() + 1;
  for (const std::uint64_t length : places.sent().length()) number -= length;
  auto refusal = record.refusals().begin();
  for (const NumberRange& range : ranges) {
    const std::uint64_t end = number + range.last - range.first + 1;
    const auto place = [&](std::uint64_t of) { return range.first + (of - number); };
    if (first < end) append(sent, {place(std::max(first, number)), range.last});
    for (; refusal != record.refusals().end() && refusal->first() < end; ++refusal) {
      append(refused, {place(std::max(refusal->first(), number)),
                       place(std::min(refusal->last(), end - 1))});
      if (refusal->last() >= end) break;
    }
    number = end;
  }
  wire::Places& logged = *record.mutable_places();
  logged.set_through(places.through());
  logged.set_continues(places.continues());
  *logged.mutable_sent() = to_wire(sent, 1);
  *logged.mutable_refused() = to_wire(refused, 1);
}

bool bears_on_owed(const wire::LineState& line, const wire::QuotesRecord& record) {
  if (!record.places().refused().length().empty()) return true;
  if (line.owed().last() == 0) return false;
  const std::vector<NumberRange> settled = settled_by(line, record);
  if (settled.empty() || settled.front().first > line.owed().last()) return false;
  return without(settled, from_wire(line.owed().ranges(), 1)) != settled;
}

bool has_room_to_owe(const wire::LineState& line, const wire::QuotesRecord& record) {
  return !bears_on_owed(line, record) ||
         to_wire(owed_after(line, record), 1).ByteSizeLong() <= budget::kOwedBytes;
}

void settle_owed(wire::LineState& line, const wire::QuotesRecord& record) {
  if (starts_anew(line, record)) line.clear_owed();
  if (bears_on_owed(line, record)) {
    const std::vector<NumberRange> owed = owed_after(line, record);
    *line.mutable_owed()->mutable_ranges() = to_wire(owed, 1);
    line.mutable_owed()->set_last(owed.empty() ? 0 : owed.back().last);
  }
  if (!record.has_places() || record.cursor().empty()) return;
  line.mutable_owed()->set_run(line.run());
  line.mutable_owed()->set_through(record.places().through());
}

wire::NumberRanges owed_by(const wire::LineState& line, const TwinTable& twins) {
  if (!line.cursor().starts_with("file/2 ") || line.floor().since_cursor() == wire::Floor::QUOTES) {
    return line.owed().ranges();
  }
  const TwinRun* run = twins.find(line.name(), line.run());
  if ((run == nullptr || run->through() == 0) && !line.fenced_runs().empty()) {
    run = twins.find(line.name(), *line.fenced_runs().rbegin());
  }
  if (run == nullptr || run->stored().bytes() == 0) return {};
  const wire::NumberRanges lacking = to_wire(run->passed_over(), 1);
  return lacking.ByteSizeLong() <= budget::kOwedBytes ? lacking : wire::NumberRanges{};
}

}  // namespace comove
