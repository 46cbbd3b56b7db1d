#include "cli/feed_history.hpp"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "client/lacking_results.hpp"
#include "client/result_watch.hpp"
#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

std::string to_text(Version version) {
  return fmt::format("version {} ({:%F %T} UTC)", count(version), fmt::gmtime(count(version)));
}

/// Relates versions to the quotes that have been read. Any thread may use it.
class Milestones {
 public:
  explicit Milestones(const wire::Settings& settings)
      : step_(wire::step_of(settings)), max_spread_e4_(settings.max_spread_e4()) {}

  /// A window that has yet to close is left out, since that may take a whole step.
  void add(std::span<const Quote> quotes) {
    const UnixNanos open_from = first_version(std::chrono::system_clock::now(), {}, step_) - step_;
    const auto backwards = std::views::reverse(quotes);
    const auto last = std::ranges::find_if(backwards, [&](const Quote& quote) {
      return quote.time < open_from && is_usable(quote, max_spread_e4_);
    });
    const std::lock_guard lock(mutex_);
    if (quotes_ == 0 && !quotes.empty()) first_ = first_version(quotes.front().time, {}, step_);
    quotes_ += quotes.size();
    if (last != backwards.end()) quotes_through_[first_version(last->time, {}, step_)] = quotes_;
  }

  void start_at(Version first) {
    const std::lock_guard lock(mutex_);
    first_ = first;
    quotes_through_.erase(quotes_through_.begin(), quotes_through_.lower_bound(first));
  }

  Version first() const {
    const std::lock_guard lock(mutex_);
    return first_;
  }

  /// The last version that is to have a result, or 0.
  Version last() const {
    const std::lock_guard lock(mutex_);
    return quotes_through_.empty() ? Version{} : quotes_through_.rbegin()->first;
  }

  /// How many quotes, to within a block, count for `version` or earlier.
  std::uint64_t quotes_through(Version version) const {
    const std::lock_guard lock(mutex_);
    const auto after = quotes_through_.upper_bound(version);
    return after == quotes_through_.begin() ? 0 : std::prev(after)->second;
  }

 private:
  std::chrono::seconds step_;
  std::uint32_t max_spread_e4_;
  mutable std::mutex mutex_;
  std::uint64_t quotes_ = 0;
  Version first_;
  std::map<Version, std::uint64_t> quotes_through_;
};

/// On a terminal each report overwrites the last. Elsewhere there is a line every few seconds.
class ProgressLine {
 public:
  ProgressLine(const Milestones& milestones, std::uint64_t quotes)
      : milestones_(milestones), quotes_(quotes) {}

  void show(Version reached) {
    const Instant now = std::chrono::steady_clock::now();
    if (now < next_line_) return;
    next_line_ = now + (is_terminal_ ? 100ms : 5s);
    std::string text = "results have reached " + to_text(reached);
    if (quotes_ > 0) {
      text +=
          fmt::format(", {}% of the quotes", 100 * milestones_.quotes_through(reached) / quotes_);
    }
    fmt::print(stderr, "{}{}", text, is_terminal_ ? "\x1b[K\r" : "\n");
  }

  void clear() const {
    if (is_terminal_) fmt::print(stderr, "\x1b[K");
  }

 private:
  const Milestones& milestones_;
  std::uint64_t quotes_;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  Instant next_line_;
};

/// A run answers for the versions from `sent` on, or for all if it had nothing to send. Otherwise
/// one old jump would fail every later run of a file that grows.
void check_for_jumps(const Cluster& cluster, std::span<const std::string> views,
                     const Milestones& milestones, std::optional<Version> sent) {
  require_no_jump(cluster, views, sent.value_or(milestones.first()), milestones.last());
  if (!sent) return;
  try {
    require_no_jump(cluster, views, milestones.first(), std::min(*sent - 1s, milestones.last()));
  } catch (const Error& error) {
    spdlog::warn("of what earlier runs sent: {}", error.what());
  }
}

}  // namespace

void feed_history(const SendFlags& flags, const Cluster& cluster, const wire::Head& head,
                  QuoteSource& source, feeding::Schedule schedule, std::uint64_t quotes) {
  schedule.pace = feeding::Pace::kResults;
  if (!ResultWatch::is_allowed(cluster)) {
    spdlog::info("without the view token this cannot see results, and ends once all is stored");
    return send_to_cluster(flags, cluster, source, schedule);
  }
  Milestones milestones{head.settings()};
  schedule.on_read = [&](std::span<const Quote> block) { milestones.add(block); };
  std::optional<Version> first_sent;
  schedule.on_send = [&](std::span<const Quote> sent) {
    if (first_sent || sent.empty()) return;
    first_sent = first_version(sent.front().time, {}, wire::step_of(head.settings()));
  };
  feeding::Tally tally;
  feeding::Pacer pacer{cluster, flags.line_name(), source, schedule, tally};
  const auto run = [&](const std::stop_token& stop) {
    ProgressLine progress{milestones, quotes};
    Version last_result;
    std::vector<std::string> views;
    std::optional<Error> list_jump;
    {
      ResultWatch results{cluster, [&](Version reached) { progress.show(reached); }};
      pacer.run(stop);
      // The line is left open, and with it the last window.
      if (schedule.is_unfinished && schedule.is_unfinished()) return progress.clear();
      // Quotes that were left out need not be in the log, and so may never get results.
      if (tally.left_out() != 0) {
        if (!first_sent) return progress.clear();
        milestones.start_at(*first_sent);
      }
      last_result = results.wait_for(milestones.first(), milestones.last(), stop);
      views = results.views_at(milestones.last());
      list_jump = results.list_jump(first_sent.value_or(milestones.first()), milestones.last());
    }
    progress.clear();
    if (stop.stop_requested() && last_result < milestones.last()) {
      spdlog::info("stopped before the last result, which the cluster goes on computing");
    }
    if (last_result == Version{}) return;
    if (!stop.stop_requested()) check_for_jumps(cluster, views, milestones, first_sent);
    if (list_jump && !stop.stop_requested()) throw Error(*list_jump);
    fmt::print(stderr, "the newest result is of {}\n", to_text(last_result));
  };
  const Sender sender{tally, run};
  run_senders({&sender, 1}, flags.json);
}

}  // namespace comove::cli
