#include "cli/feed_history.hpp"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "feeding/result_watch.hpp"
#include "market/price_book.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

std::string to_text(Version version) {
  return fmt::format("version {} ({:%F %T} UTC)", count(version), fmt::gmtime(count(version)));
}

/// The versions that the quotes read so far will give results for.
class Span {
 public:
  explicit Span(const wire::Settings& settings)
      : step_(wire::step_of(settings)), max_spread_e4_(settings.max_spread_e4()) {}

  /// A window that has yet to close is left out, since that may take a whole step.
  void add(std::span<const Quote> quotes) {
    const UnixNanos open_from = first_version(std::chrono::system_clock::now(), {}, step_) - step_;
    const auto backwards = std::views::reverse(quotes);
    const auto last = std::ranges::find_if(backwards, [&](const Quote& quote) {
      return quote.time < open_from && is_usable(quote, max_spread_e4_);
    });
    if (last == backwards.end()) return;
    if (first_.load() == Version{}) first_ = first_version(quotes.front().time, {}, step_);
    last_ = first_version(last->time, {}, step_);
  }

  /// Both are 0 while there are none. Any thread may ask.
  Version first() const { return first_; }
  Version last() const { return last_; }

 private:
  std::chrono::seconds step_;
  std::uint32_t max_spread_e4_;
  std::atomic<Version> first_;
  std::atomic<Version> last_;
};

/// On a terminal each report overwrites the last. Elsewhere there is a line every few seconds.
class ProgressLine {
 public:
  ProgressLine(const Span& span, std::optional<UnixNanos> last) : span_(span), last_(last) {}

  void show(Version reached) {
    const Instant now = std::chrono::steady_clock::now();
    const Version first = span_.first();
    if (first == Version{} || reached < first || now < next_line_) return;
    next_line_ = now + (is_terminal_ ? 100ms : 5s);
    std::string text = "results have reached " + to_text(reached);
    if (last_ && reached < *last_) {
      const std::chrono::duration<double> whole = *last_ - first;
      text += fmt::format(", {:.0f}% of the way", 100 * ((reached - first) / whole));
    }
    fmt::print(stderr, "{}{}", text, is_terminal_ ? "\x1b[K\r" : "\n");
  }

  void clear() const {
    if (is_terminal_) fmt::print(stderr, "\x1b[K");
  }

 private:
  const Span& span_;
  std::optional<UnixNanos> last_;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  Instant next_line_;
};

}  // namespace

void feed_history(const SendFlags& flags, const Cluster& cluster, const wire::Head& head,
                  QuoteSource& source, feeding::Schedule schedule, std::optional<UnixNanos> last) {
  schedule.pace = feeding::Pace::kResults;
  if (!feeding::ResultWatch::is_allowed(cluster)) {
    spdlog::info("without the view token this cannot see results, and ends once all is stored");
    return send_to_cluster(flags, cluster, source, schedule);
  }
  Span span{head.settings()};
  schedule.on_read = [&](std::span<const Quote> quotes) { span.add(quotes); };
  feeding::Ledger ledger;
  feeding::Pacer pacer{cluster, flags.line_name(), source, schedule, ledger};
  const auto run = [&](const std::stop_token& stop) {
    ProgressLine progress{span, last};
    Version last_result;
    {
      feeding::ResultWatch results{cluster, [&](Version reached) { progress.show(reached); }};
      pacer.run(stop);
      last_result = results.wait_for(span.last(), stop);
    }
    progress.clear();
    if (last_result == Version{}) return;
    fmt::print(stderr, "the newest result is of {}\n", to_text(last_result));
  };
  const Sender sender{ledger, run};
  run_senders({&sender, 1}, flags.json);
}

}  // namespace comove::cli
