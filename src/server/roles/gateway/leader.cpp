#include "roles/gateway/leader.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// History can make thousands of versions due at once; the log's own timers must run in between.
constexpr int kMaxSealsPerTurn = 16;
/// A large table of symbols is not in the cache, so each is fetched this many quotes early.
constexpr std::size_t kLookAhead = 32;
constexpr Duration kClockRetry = 10ms;

[[noreturn]] void throw_fenced(const std::string& line) {
  throw Error(
      "line \"{}\" was opened by a newer run, which fences this one; two producers need "
      "two line names",
      line);
}

[[noreturn]] void throw_unknown(const std::string& line, const Ledger::Lines& lines) {
  if (lines.empty()) throw Error("there is no line \"{}\", nor any other yet", line);
  throw Error("there is no line \"{}\"; the lines are: {}", line,
              fmt::join(std::views::keys(lines), ", "));
}

std::string too_far_ahead(UnixNanos time, UnixNanos clock) {
  return fmt::format(
      "stamped {:.3f} s after the cluster's clock, and the limit is 1 s: check the "
      "producer's clock and the unit of its times",
      to_millis(time - clock) / 1000);
}

std::string no_room(std::size_t symbols) {
  return fmt::format("the cluster has no room for more than its {} symbols{}", symbols,
                     symbols < kMaxInstruments ? ": plan it with more --instruments" : "");
}

/// Extends the last range if `number` adjoins it. `reason` is called only for a new range.
void refuse(wire::QuotesRecord& record, std::uint64_t number, const auto& reason) {
  auto& ranges = *record.mutable_refusals();
  if (ranges.empty() || ranges.rbegin()->last() + 1 != number) {
    wire::RefusedQuotes& range = *ranges.Add();
    range.set_first(number);
    range.set_reason(reason());
  }
  ranges.rbegin()->set_last(number);
}

void define_symbols(Leader::Session& session, const wire::Batch& batch) {
  if (session.symbols.size() + batch.new_symbols_size() > kMaxInstruments) {
    throw Error("a line may define at most {} symbols", kMaxInstruments);
  }
  for (const std::string& symbol : batch.new_symbols()) {
    validate_symbol(symbol);
    session.symbols.push_back(symbol);
  }
  session.logged_as.resize(session.symbols.size());
}

}  // namespace

Leader::Leader(Env& env, log::ReplicatedLog& log, const ClusterClock& clock, Ledger committed,
               const Cluster& cluster, std::function<void()> on_room)
    : env_(env),
      appender_(env, log),
      clock_(clock),
      cluster_(cluster),
      ledger_(std::move(committed)),
      on_room_(std::move(on_room)),
      sealer_(env.now()) {
  if (!ledger_.is_started()) propose(cluster.settings);
}

Leader::Session Leader::open(const wire::OpenLine& request) {
  if (!wire::is_name(request.line())) {
    throw Error("a line's name must be 1 to 64 letters, digits, dots, dashes or underscores");
  }
  if (request.run() == 0) throw Error("a run must not be 0: draw a random number");
  const wire::LineState* line = ledger_.find_line(request.line());
  if (line == nullptr && request.existing()) throw_unknown(request.line(), ledger_.lines());
  if (line == nullptr || line->run() != request.run()) {
    if (request.resumes() ||
        (line != nullptr && std::ranges::count(line->fenced_runs(), request.run()) > 0)) {
      throw_fenced(request.line());
    }
    if (!ledger_.has_room_for(request.line())) {
      throw Error("there are {} lines already: reuse a name, or end one", wire::kMaxLines);
    }
    spdlog::info("line {} starts a new run", request.line());
    wire::Record record;
    record.mutable_run()->set_line(request.line());
    record.mutable_run()->set_run(request.run());
    record.mutable_run()->set_history(request.history());
    apply_and_append(record);
  }
  return {request.line(), request.run()};
}

std::optional<std::string> Leader::take(Session& session, const wire::Batch& batch) {
  const wire::LineState* line = ledger_.find_line(session.line);
  if (line == nullptr || line->run() != session.run) throw_fenced(session.line);
  define_symbols(session, batch);
  from_columns(batch.quotes(), session.symbols.size(), quotes_);
  if (quotes_.empty() && batch.heartbeat_ns() == 0 && !batch.ends()) return std::nullopt;

  const std::uint64_t next = line->through() + 1;
  if (batch.first() == 0 || batch.first() > next) {
    throw Error("a batch starts at quote {}, but the next of this run is {}", batch.first(), next);
  }
  const bool reaches_next = batch.first() + quotes_.size() >= next;
  quotes_.erase(quotes_.begin(), quotes_.begin() + std::min(next - batch.first(), quotes_.size()));
  if (line->ended() && !quotes_.empty()) throw Error("a batch has quotes after the line's end");
  if (line->ended() || !reaches_next) return std::nullopt;

  wire::Record record;
  wire::QuotesRecord& logged = *record.mutable_quotes();
  logged.set_line(session.line);
  logged.set_through(line->through() + quotes_.size());
  logged.set_ends(batch.ends());
  sift(session, next, logged);
  std::optional<std::string> notice;
  if (to_time(batch.heartbeat_ns()) > *clock_.latest() + kMaxLead) {
    notice = "a heartbeat was refused: " +
             too_far_ahead(to_time(batch.heartbeat_ns()), *clock_.latest());
  } else {
    logged.set_reached_ns(std::max(logged.reached_ns(), batch.heartbeat_ns()));
  }
  if (logged.through() < next && logged.reached_ns() <= line->reached_ns() && !logged.ends()) {
    return notice;
  }
  ledger_.apply(logged, quotes_);
  appender_.append(std::move(record), {}, std::exchange(quotes_, {}));
  poll();
  return notice;
}

/// Drops the quotes that are refused, and gives the rest the log's symbol numbers.
void Leader::sift(Session& session, std::uint64_t first, wire::QuotesRecord& record) {
  const UnixNanos clock = *clock_.latest();
  const SymbolTable& table = ledger_.book().symbols();
  const std::uint32_t max_spread_e4 = ledger_.settings().max_spread_e4();
  UnixNanos reached;
  std::size_t kept = 0;
  std::size_t unusable = 0;
  for (std::size_t i = 0; i < quotes_.size(); ++i) {
    if (i + kLookAhead < quotes_.size()) {
      __builtin_prefetch(&session.logged_as[index(quotes_[i + kLookAhead].symbol)]);
    }
    const Quote& quote = quotes_[i];
    if (quote.time > clock + kMaxLead) [[unlikely]] {
      refuse(record, first + i, [&] { return too_far_ahead(quote.time, clock); });
      continue;
    }
    std::optional<SymbolId>& logged_as = session.logged_as[index(quote.symbol)];
    if (!logged_as) [[unlikely]] {
      const std::string& name = session.symbols[index(quote.symbol)];
      if (!table.find(name)) {
        if (table.size() >= cluster_.max_instruments(ledger_.settings().views_size())) {
          refuse(record, first + i, [&] { return no_room(table.size()); });
          continue;
        }
        record.add_new_symbols(name);
      }
      logged_as = ledger_.intern(name);
    }
    reached = std::max(reached, quote.time);
    unusable += is_usable(quote, max_spread_e4) ? 0 : 1;
    if (kept != i) quotes_[kept] = quote;
    quotes_[kept++].symbol = *logged_as;
  }
  env_.metrics().add("quotes", kept);
  env_.metrics().add("unusable_quotes", unusable);
  env_.metrics().add("refused_quotes", quotes_.size() - kept);
  quotes_.resize(kept);
  record.set_reached_ns(count(reached));
}

bool Leader::may_send(const Session& session) const {
  if (is_congested() || !clock_.latest()) return false;
  const PriceBook& book = ledger_.book();
  const wire::LineState* line = ledger_.find_line(session.line);
  if (book.open_prices() <= Sealer::kMaxOpenPrices || line == nullptr) return true;
  // Only its first batch shows whether a run is ahead. There is room for one from each line.
  if (line->reached_ns() == 0) {
    return book.open_prices() <= Sealer::kMaxOpenPrices + ledger_.lines().size() * kMaxBatchQuotes;
  }
  return passed_version(*line, ledger_.settings()) < *book.first_open();
}

void Leader::propose(wire::Result result) {
  if (wire::find_view(ledger_.settings(), result.view()) == nullptr ||
      to_version(result.follows()) != ledger_.last_result(result.view()) ||
      result.version() <= result.follows() ||
      to_version(result.version()) > ledger_.book().sealed()) {
    return;
  }
  // Never our own clock: a stamp from the future would keep publishers from going stale.
  result.set_decided_at_ns(count(clock_.earliest().value_or(to_version(result.version()))));
  log::Mark mark{result_stream(result.view()), result.version()};
  wire::Record record;
  *record.mutable_result() = std::move(result);
  apply_and_append(record, std::move(mark));
}

void Leader::propose(const wire::Settings& settings) {
  if (ledger_.is_started() &&
      settings.SerializeAsString() == ledger_.settings().SerializeAsString()) {
    return;
  }
  wire::Record record;
  *record.mutable_settings() = settings;
  apply_and_append(record);
}

void Leader::poll() {
  timer_.reset();
  if (const std::optional<Duration> wait = seal_due_versions()) {
    timer_ = env_.after(*wait, [this] { poll(); });
  }
  on_room_();
}

/// Returns how long to wait before looking again, if nothing else happens.
std::optional<Duration> Leader::seal_due_versions() {
  const std::optional<UnixNanos> clock = clock_.earliest();
  if (!clock) return kClockRetry;
  for (int seals = 0; seals < kMaxSealsPerTurn; ++seals) {
    if (std::exchange(was_congested_, is_congested())) sealer_.start_afresh(env_.now());
    if (was_congested_) return std::nullopt;
    const Sealer::Decision decision = sealer_.decide(ledger_, env_.now(), *clock);
    if (!decision.seal) return decision.wait;
    seal(*decision.seal, *clock);
  }
  return 0s;
}

void Leader::seal(const Sealer::Seal& seal, UnixNanos clock) {
  for (const std::string& line : seal.missing_lines) {
    if (ledger_.find_line(line)->misses() == 0) {
      spdlog::warn("sealing version {} without line {}", count(seal.version), line);
    }
  }
  wire::Record record;
  *record.mutable_seal() = ledger_.seal(seal.version, seal.missing_lines, clock);
  appender_.append(std::move(record), log::Mark{kStepStream, count(seal.version)});
  if (ledger_.is_live()) env_.metrics().time("seal", clock - seal.version);
}

void Leader::apply_and_append(wire::Record& record, std::optional<log::Mark> mark) {
  record.set_format(kRecordFormat);
  ledger_.apply(record);
  appender_.append(std::move(record), std::move(mark));
}

}  // namespace comove
