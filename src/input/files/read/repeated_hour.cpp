#include "files/read/repeated_hour.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/batch.hpp"

namespace comove {
namespace {

/// How far a source's clock may be ahead of this machine's.
constexpr Duration kMostAhead = 10min;

}  // namespace

bool RepeatedHour::concerns(const Layout& layout) {
  const std::optional<absl::TimeZone>& zone = layout.time_style.zone;
  absl::TimeZone::CivilTransition any;
  return zone && !layout.calendar && zone->NextTransition(absl::UnixEpoch(), &any);
}

bool RepeatedHour::take(std::string_view row, const std::function<bool(UnixNanos)>& is_passed) {
  const std::optional<UnixNanos> time = time_of(row);
  if (!time) return true;
  const auto has_quote = [&] {
    return !parse_batch(layout_, row, options_, BatchOrder::kAsWritten).quotes.empty();
  };
  const std::optional<UnixNanos> second = times_.second_reading();
  if (!has_begun_) {
    has_clear_start_ = second.value_or(*time) == *time;
    // A stream that starts in the hour is refused without a wait.
    has_begun_ = has_clear_start_ || has_quote();
    return true;
  }
  if (!second) return !waiting_ || *time <= *waiting_;
  if (*time == *second || *second > std::chrono::system_clock::now() + kMostAhead) {
    waiting_.reset();
  } else if (!waiting_ && has_quote() && !is_passed(*time)) {
    waiting_ = time;
  }
  return true;
}

/// It reads the times of just those rows of which parse_batch() does.
std::optional<UnixNanos> RepeatedHour::time_of(std::string_view row) try {
  CsvRows csv{row, layout_.separator};
  if (!csv.next()) return std::nullopt;
  const std::size_t width = layout_.width();
  if (csv.cells().size() < width ||
      !std::ranges::all_of(csv.cells().subspan(width), &std::string_view::empty)) {
    return std::nullopt;
  }
  std::vector<std::string_view> storage;
  const std::span<const std::string_view> cells = layout_.complete(csv.cells(), storage);
  if (!layout_.wants(cells)) return std::nullopt;
  return times_.parse(cells[layout_.time], layout_.date ? cells[*layout_.date] : "");
} catch (const Error&) {
  return std::nullopt;  // The row is reported when it is parsed for its quote.
}

}  // namespace comove
