#include "files/checks/last_row.hpp"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <ranges>
#include <thread>

#include "files/bytes/csv.hpp"
#include "files/read/batch.hpp"

namespace comove {
namespace {

std::size_t decimals(std::string_view cell) {
  const std::size_t mark = cell.find_last_of(".,");
  return mark == std::string_view::npos ? 0 : cell.size() - mark - 1;
}

bool lacks_decimals(const Layout& layout, std::string_view before, std::string_view row) {
  // Fewer may have equally many by chance, from a writer that leaves out trailing zeros.
  constexpr std::size_t kEnoughRows = 100;
  CsvRows last{row, layout.separator};
  if (!last.next()) return false;
  std::size_t rows = 0;
  std::size_t usual = 0;
  for (CsvRows earlier{before, layout.separator}; earlier.next();) {
    if (is_missing(earlier.cells().back())) continue;
    if (rows++ == 0) usual = decimals(earlier.cells().back());
    if (decimals(earlier.cells().back()) != usual) return false;
  }
  return rows >= kEnoughRows && decimals(last.cells().back()) < usual;
}

/// With a whole digit less, a price is a tenth of what it was at most.
bool lacks_digits(Price now, Price before) {
  return 0 <= now.nanos && now.nanos < before.nanos / 5;
}

bool goes_on_changing(const std::filesystem::path& path) {
  constexpr Duration kAtRest = 2s;
  std::error_code error;
  const auto changed = std::filesystem::last_write_time(path, error);
  if (error) return false;
  const Duration age = std::chrono::file_clock::now() - changed;
  if (std::chrono::abs(age) >= kAtRest) return false;
  std::this_thread::sleep_for(kAtRest - age);
  return std::filesystem::last_write_time(path, error) != changed;
}

}  // namespace

bool is_being_written(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return false;
  // A lease for reading is refused while there is a writer. One that comes while it is held raises
  // a signal, and this one is ignored by default.
  const bool is_refused = fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
                          fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
  close(descriptor);
  return is_refused || goes_on_changing(path);
}

std::optional<std::string> last_ratio(const Layout& layout, std::string_view row) {
  const bool ends_in_ratio = std::ranges::any_of(layout.series, [&](const Layout::Series& series) {
    return series.split == layout.width() - 1 && !series.is_adjusted;
  });
  CsvRows cells{row, layout.separator};
  return ends_in_ratio && cells.next() ? std::optional{cells.row().back()} : std::nullopt;
}

bool looks_cut(const Layout& layout, std::string_view before, std::string_view row,
               const ReadOptions& options) {
  const Batch last = parse_batch(layout, row, options, BatchOrder::kAsWritten);
  const std::size_t column = layout.width() - 1;
  const bool ends_in_ratio = last_ratio(layout, row).has_value();
  if (ends_in_ratio && row.ends_with('.')) return true;
  if (last.quotes.empty()) {
    // Without a price, nothing but its ratio is a reason for the row.
    const bool lacks_price = last.skipped[static_cast<std::size_t>(Skip::kNoPrice)].count != 0;
    return ends_in_ratio && lacks_price && absl::ascii_isdigit(row.back());
  }
  const Quote& quote = last.quotes.back();
  const Batch::Listing& own = last.listings[index(quote.symbol)];
  const Batch earlier = parse_batch(layout, before, options, BatchOrder::kAsWritten);
  const auto backwards = std::views::reverse(earlier.quotes);
  const auto previous = std::ranges::find_if(backwards, [&](const Quote& other) {
    return earlier.listings[index(other.symbol)].key == own.key;
  });

  if (layout.symbol == column) {
    return previous == backwards.end() &&
           std::ranges::any_of(earlier.listings, [&](const Batch::Listing& other) {
             return other.key.starts_with(own.key);
           });
  }
  const Layout::Series& series = layout.series.back();
  if (series.bid != column && series.ask != column) return false;
  const auto side = series.ask == column ? &Quote::ask : &Quote::bid;
  return (previous != backwards.end() && lacks_digits(quote.*side, (*previous).*side)) ||
         lacks_decimals(layout, before, row);
}

}  // namespace comove
