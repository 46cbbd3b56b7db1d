#include "crowd/tally.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>

#include "screen/json.hpp"
#include "wire/timeliness.hpp"

namespace comove::crowd {
namespace {

/// Empty if it has none. To parse all of the head again would hold up the thread's other screens.
boost::json::object stages_of(const screen::Message& message) {
  constexpr std::string_view kStart = R"("stages_ms":{)";
  const std::size_t found = message.head.find(kStart);
  if (found == std::string_view::npos) return {};
  const std::string_view rest = message.head.substr(found + kStart.size() - 1);
  return boost::json::parse(rest.substr(0, rest.find('}') + 1)).as_object();
}

}  // namespace

void Tally::add_shown(const screen::Message& message, UnixNanos arrival) {
  using Type = screen::Message::Type;
  if (message.type == Type::kResult && measures(message.to)) {
    latency_.add(to_millis(arrival - message.to));
    if (const auto decided = decided_ms(message)) {
      delivery_.add(to_millis(arrival - message.to) - *decided);
    }
    late_ += message.late || arrival - message.to > wire::kLateAfter ? 1 : 0;
    if (!message.graph_pending) whole_latency_.add(to_millis(arrival - message.to));
  } else if (message.type == Type::kGraph && measures(message.to)) {
    graphs_missing_ += message.graph_missing ? 1 : 0;
    if (!message.graph_missing) whole_latency_.add(to_millis(arrival - message.to));
  } else if (message.type == Type::kSkipped) {
    skipped_ +=
        Span{std::max(message.from, span_.first), std::min(message.to, span_.last), span_.step}
            .versions();
  } else if (message.type == Type::kStale && arrival >= span_.first && message.to < span_.last) {
    ++stale_;
  }
}

std::optional<double> Tally::decided_ms(const screen::Message& result) {
  const auto [known, is_new] = decided_ms_.try_emplace(result.to);
  if (is_new) {
    const boost::json::object times = stages_of(result);
    if (!times.empty()) known->second = times.at("decided").to_number<double>();
  }
  return known->second;
}

void Tally::add_spread(Version version, Duration after_first) {
  if (measures(version)) spread_.add(to_millis(after_first));
}

void Tally::add_groups(Version version, std::uint64_t hash) { hashes_[version].insert(hash); }

void Tally::add_bytes(Version version, std::size_t bytes) {
  if (measures(version)) {
    ++messages_;
    bytes_ += bytes;
  }
}

void Tally::add_stages(const screen::Message& message, UnixNanos arrival) {
  const bool is_result = message.type == screen::Message::Type::kResult;
  if (!measures(message.to) || (!is_result && message.type != screen::Message::Type::kGraph)) {
    return;
  }
  if (is_result) stages_.back().add(to_millis(arrival - message.to));
  // A graph repeats the stages of its result.
  if (message.graph_pending) return;
  const boost::json::object times = stages_of(message);
  for (std::size_t stage = 0; stage + 1 < kStages.size(); ++stage) {
    if (const boost::json::value* time = times.if_contains(kStages[stage])) {
      stages_[stage].add(time->to_number<double>());
    }
  }
}

void Tally::merge(const Tally& other) {
  latency_.merge(other.latency_);
  whole_latency_.merge(other.whole_latency_);
  link_waits_.merge(other.link_waits_);
  add_outage(other.longest_outage_);
  delivery_.merge(other.delivery_);
  spread_.merge(other.spread_);
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    stages_[stage].merge(other.stages_[stage]);
  }
  for (const auto& [version, hashes] : other.hashes_) {
    hashes_[version].insert(hashes.begin(), hashes.end());
  }
  messages_ += other.messages_;
  bytes_ += other.bytes_;
  late_ += other.late_;
  skipped_ += other.skipped_;
  stale_ += other.stale_;
  graphs_missing_ += other.graphs_missing_;
  closed_ += other.closed_;
  disconnects_ += other.disconnects_;
  moves_ += other.moves_;
}

void Tally::add_view(const std::string& name, Tally other, std::uint64_t screens) {
  const double p99_ms = other.latency_.quantile(0.99, screens * span_.versions());
  if (++views_ == 1 || p99_ms > slowest_p99_ms_) {
    slowest_view_ = name;
    slowest_p99_ms_ = p99_ms;
  }
  disagreements_ += other.disagreements();
  other.hashes_.clear();
  merge(other);
}

std::uint64_t Tally::disagreements() const {
  return disagreements_ +
         std::ranges::count_if(hashes_, [](const auto& entry) { return entry.second.size() > 1; });
}

std::string Tally::to_json(std::uint64_t screens, Duration clock_error) const {
  const auto at = [](const Histogram& times, double share, std::uint64_t total) {
    return screen::rounded(times.quantile(share, total), 1);
  };
  const std::uint64_t expected = screens * span_.versions();
  const auto latency = [&](const Histogram& times) {
    return boost::json::object{{"p50", at(times, 0.5, expected)},
                               {"p90", at(times, 0.9, expected)},
                               {"p99", at(times, 0.99, expected)},
                               {"p999", at(times, 0.999, expected)},
                               {"worst", at(times, 1, expected)}};
  };
  const auto summary = [&](const Histogram& times) {
    return boost::json::object{{"p50", at(times, 0.5, times.samples())},
                               {"p99", at(times, 0.99, times.samples())}};
  };
  boost::json::object stages;
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    stages[kStages[stage]] = summary(stages_[stage]);
  }
  return screen::compact({{"screens", screens},
                          {"from", count(span_.first)},
                          {"to", count(span_.last)},
                          {"windows", span_.versions()},
                          {"expected", expected},
                          {"results", results()},
                          {"late", late_},
                          {"skipped", skipped_},
                          {"missing", expected - results() - skipped_},
                          {"stale", stale_},
                          {"graphs_missing", graphs_missing_},
                          {"links_made", link_waits_.samples()},
                          {"longest_link_wait_ms", at(link_waits_, 1, link_waits_.samples())},
                          {"longest_outage_ms", longest_outage_ / 1ms},
                          {"failed_dials", closed_ - disconnects_},
                          {"disconnects", disconnects_},
                          {"moves", moves_},
                          {"disagreements", disagreements()},
                          {"result_bytes", bytes_ / std::max<std::uint64_t>(messages_, 1)},
                          {"latency_ms", latency(latency_)},
                          {"views", views_},
                          {"slowest_view", slowest_view_},
                          {"slowest_view_p99_ms", screen::rounded(slowest_p99_ms_, 1)},
                          {"whole_latency_ms", latency(whole_latency_)},
                          {"delivery_ms", summary(delivery_)},
                          {"spread_ms", summary(spread_)},
                          {"stages_ms", stages},
                          {"clock_error_ms", screen::rounded(to_millis(clock_error), 2)}});
}

std::string Tally::to_text(std::uint64_t screens, Duration clock_error) const {
  const std::uint64_t expected = screens * span_.versions();
  std::string out = fmt::format(
      "{} screens, {} windows ({} to {}), clock within {:.2f} ms\n"
      "results {} of {}, late {}, skipped {}, missing {}, without a graph {}\n"
      "went stale {}, disconnects {}, versions with differing groups {}\n"
      "links made {}, the slowest in {:.0f} ms; failed dials {}\n",
      screens, span_.versions(), count(span_.first), count(span_.last), to_millis(clock_error),
      results(), expected, late_, skipped_, expected - results() - skipped_, graphs_missing_,
      stale_, disconnects_, disagreements(), link_waits_.samples(),
      link_waits_.quantile(1, link_waits_.samples()), closed_ - disconnects_);
  for (const auto& [name, times] :
       {std::pair{"groups", &latency_}, std::pair{"whole result", &whole_latency_}}) {
    const auto at = [&](double share) { return times->quantile(share, expected); };
    out += fmt::format(
        "close to {}, ms: p50 {:.1f}  p90 {:.1f}  p99 {:.1f}  p99.9 {:.1f}  worst {:.1f}\n", name,
        at(0.5), at(0.9), at(0.99), at(0.999), at(1));
  }
  if (views_ > 1) {
    out += fmt::format("the slowest of {} views is {}, with a p99 of {:.1f} ms\n", views_,
                       slowest_view_, slowest_p99_ms_);
  }
  out += "ms from close     p50      p99\n";
  const auto add_row = [&](std::string_view name, const Histogram& times) {
    out += fmt::format("  {:10} {:8.1f} {:8.1f}\n", name, times.quantile(0.5, times.samples()),
                       times.quantile(0.99, times.samples()));
  };
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    if (stages_[stage].samples() > 0) add_row(kStages[stage], stages_[stage]);
  }
  out += "ms to arrival, from when it was\n";
  add_row("decided", delivery_);
  add_row("first seen", spread_);
  return out;
}

}  // namespace comove::crowd
