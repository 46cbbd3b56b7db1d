#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <random>
#include <utility>

#include "roles/gateway/sealing/sealer.hpp"
#include "wire/settings.hpp"

namespace comove {

constexpr Version kT = to_version(1'700'000'000);

/// Drives a ledger and a sealer as the leader does, with no network. Times are offsets from kT, and
/// a seal reads "VERSION at MILLISECONDS", followed by the missing lines.
class SealBench : public testing::Test {
 protected:
  /// A source that quotes every `every` from `from` to `until`, in its own time.
  struct Source {
    std::string line;
    Duration lag = 0ms;
    Duration jitter = 0ms;  ///< Each quote is later by up to this, so quotes overtake each other.
    Duration every = 5ms;
    Duration from = -400ms;
    Duration until = 30s;
    /// What is due between these two times comes in one burst at the second.
    std::pair<Duration, Duration> pause{};
    /// The producer says every 10 ms that it is idle, until this time.
    Duration alive_until = 40s;
  };

  SealBench() { declare({}); }

  void apply(wire::Record record) {
    record.set_format(wire::kFirstActiveFormat);
    ledger.apply(record);
    poll();
  }

  void declare(const std::vector<std::string>& lines) {
    wire::Record record;
    *record.mutable_settings() = wire::default_settings();
    record.mutable_settings()->mutable_lines()->Add(lines.begin(), lines.end());
    apply(record);
  }

  void open(const std::string& line, bool history = false, bool every_version = false) {
    wire::Record record;
    record.mutable_run()->set_line(line);
    record.mutable_run()->set_run(++runs);
    record.mutable_run()->set_keeps_cursors(true);
    record.mutable_run()->set_history(history);
    record.mutable_run()->set_every_version(every_version);
    apply(record);
  }

  wire::QuotesRecord batch(const std::string& line) const {
    wire::QuotesRecord record;
    record.set_line(line);
    record.set_through(ledger.find_line(line)->through());
    record.set_arrived_ns(count(kT + now));
    record.set_held_up(sealer.has_held_up(instant()));
    return record;
  }

  void store(const wire::QuotesRecord& record, std::span<const Quote> quotes = {}) {
    ledger.apply(record, std::vector(quotes.begin(), quotes.end()));
    poll();
  }

  void quote(const std::string& line, Duration stamp, Price price = {1}) {
    wire::QuotesRecord record = batch(line);
    record.set_through(record.through() + 1);
    record.set_reached_ns(count(kT + stamp));
    const Quote quote{kT + stamp, ledger.intern("A"), price, price};
    store(record, {&quote, 1});
  }

  void beat(const std::string& line, Duration stamp) {
    wire::QuotesRecord record = batch(line);
    record.set_heartbeat_ns(count(kT + stamp));
    record.set_reached_ns(record.heartbeat_ns());
    store(record);
  }

  void beat_at(Duration time, const std::string& line, Duration stamp) {
    run_until(time);
    beat(line, stamp);
  }

  void end(const std::string& line) {
    wire::QuotesRecord record = batch(line);
    record.set_ends(true);
    store(record);
  }

  /// Schedules a source, whose line opens just before its first quote is due.
  void play(const Source& source) {
    const Duration start = source.from + source.lag;
    agenda.emplace(start, [this, source] { open(source.line); });
    for (Duration stamp = source.from; stamp < source.until; stamp += source.every) {
      Duration due = stamp + source.lag + Duration(random() % (source.jitter.count() + 1));
      if (source.pause.first <= due && due < source.pause.second) due = source.pause.second;
      agenda.emplace(due, [this, line = source.line, stamp] { quote(line, stamp); });
    }
    idle(source.line, start + 5ms, source.alive_until);
  }

  /// Schedules the producer's word, every 10 ms, that it is idle.
  void idle(const std::string& line, Duration from, Duration until) {
    for (Duration time = from; time < until; time += 10ms) {
      agenda.emplace(time, [this, line] {
        sealer.note_idle(*ledger.find_line(line), ledger.settings(), instant(), kT + now);
        poll();
      });
    }
  }

  void poll() {
    Sealer::Decision decision;
    while ((decision = sealer.decide(ledger, instant(), kT + now)).seal) {
      const Version version = decision.seal->version;
      const std::vector<std::string>& missing = decision.seal->missing_lines;
      seals.push_back(fmt::format("{} at {}{}{}", (version - kT).count(), to_millis(now),
                                  missing.empty() ? "" : " ", fmt::join(missing, " ")));
      steps.push_back(ledger.seal(version, missing, kT + now, 0, nullptr, decision.seal->in_turn));
    }
    wake = now + std::min<Duration>(decision.wait.value_or(20ms), 20ms);
  }

  void run_until(Duration time) {
    for (;;) {
      const bool has_event = !agenda.empty() && agenda.begin()->first <= wake;
      const Duration next = has_event ? agenda.begin()->first : wake;
      if (next > time) break;
      now = std::max(now, next);
      has_event ? agenda.extract(agenda.begin()).mapped()() : poll();
    }
    now = time;
  }

  /// A new leader takes over at `time`, from a checkpoint. What was due meanwhile is sent at once.
  void change_leader(Duration time) {
    now = time;
    ledger = Ledger(ledger.checkpoint());
    sealer = Sealer(instant());
    poll();
  }

  /// Lines a and b, both live and vouching for their time, with version 0 sealed.
  void start_two_lines() {
    open("a");
    open("b");
    quote("a", -1ms);
    run_until(5ms);
    beat("a", 5ms);
    beat("b", 5ms);
    ASSERT_THAT(std::exchange(seals, {}), testing::ElementsAre("0 at 5"));
  }

  std::uint64_t late(const std::string& line) const {
    return ledger.find_line(line)->late_quotes();
  }

  const wire::Step& step(int version) const {
    const auto found = std::ranges::find(steps, count(kT) + version, &wire::Step::version);
    return steps.at(found - steps.begin());
  }

  /// The longest that any of these versions took from its close to its seal, in milliseconds.
  double worst_delay_ms(int first, int last) const {
    Duration worst{};
    for (int i = first; i <= last; ++i) {
      worst = std::max(worst, to_time(step(i).sealed_at_ns()) - (kT + i * 1s));
    }
    return to_millis(worst);
  }

  bool names_no_line() const {
    return std::ranges::all_of(steps,
                               [](const auto& each) { return each.missing_lines().empty(); });
  }

  Instant instant() const { return Instant{1h + now}; }

  Duration now = -500ms;
  Duration wake = now;
  std::uint64_t runs = 0;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same.
  std::multimap<Duration, std::function<void()>> agenda;
  Ledger ledger;
  Sealer sealer{Instant{}};
  std::vector<std::string> seals;
  std::vector<wire::Step> steps;
};

}  // namespace comove
