#include "crowd/tally.hpp"

#include <xxhash.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

#include "screen/encode.hpp"

namespace comove::crowd {
namespace {

/// Where a result's body ends its small fields. A string cannot hold this: its quotes are escaped.
std::size_t groups_offset(std::string_view body) {
  return std::min(body.find(R"(,"groups":)"), body.size());
}

}  // namespace

std::uint64_t hash_groups(std::string_view body) {
  body.remove_prefix(groups_offset(body));
  return XXH3_64bits(body.data(), body.size());
}

void Tally::add_shown(const screen::Message& message, UnixNanos arrival) {
  using Type = screen::Message::Type;
  if (message.type == Type::kResult && measures(message.to)) {
    latency_.add(to_millis(arrival - message.to));
    late_ += message.late ? 1 : 0;
  } else if (message.type == Type::kSkipped) {
    skipped_ +=
        Span{std::max(message.from, span_.first), std::min(message.to, span_.last), span_.step}
            .versions();
  } else if (message.type == Type::kStale && arrival >= span_.first && message.to < span_.last) {
    ++stale_;
  }
}

void Tally::add_groups(Version version, std::uint64_t hash) { hashes_[version].insert(hash); }

void Tally::add_stages(const screen::Message& result, UnixNanos arrival) {
  if (!measures(result.to)) {
    return;
  }
  const boost::json::value fields =
      boost::json::parse(fmt::format("{{{}}}", result.body.substr(0, groups_offset(result.body))));
  if (const boost::json::value* times = fields.as_object().if_contains("stages_ms")) {
    for (std::size_t stage = 0; stage + 1 < kStages.size(); ++stage) {
      stages_[stage].add(times->at(kStages[stage]).to_number<double>());
    }
  }
  stages_.back().add(to_millis(arrival - result.to));
}

void Tally::merge(const Tally& other) {
  latency_.merge(other.latency_);
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    stages_[stage].merge(other.stages_[stage]);
  }
  for (const auto& [version, hashes] : other.hashes_) {
    hashes_[version].insert(hashes.begin(), hashes.end());
  }
  late_ += other.late_;
  skipped_ += other.skipped_;
  stale_ += other.stale_;
  disconnects_ += other.disconnects_;
}

std::uint64_t Tally::disagreements() const {
  return std::ranges::count_if(hashes_, [](const auto& entry) { return entry.second.size() > 1; });
}

std::string Tally::to_json(std::uint64_t screens, Duration clock_error) const {
  const auto at = [](const Histogram& times, double share, std::uint64_t total) {
    return screen::rounded(times.quantile(share, total), 1);
  };
  std::string stages;
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    const Histogram& times = stages_[stage];
    stages += fmt::format(R"({}"{}":{{"p50":{},"p99":{}}})", stage > 0 ? "," : "", kStages[stage],
                          at(times, 0.5, times.samples()), at(times, 0.99, times.samples()));
  }
  const std::uint64_t expected = screens * span_.versions();
  return fmt::format(
      R"({{"screens":{},"from":{},"to":{},"windows":{},"expected":{},"results":{},"late":{},)"
      R"("skipped":{},"missing":{},"stale":{},"disconnects":{},"disagreements":{},)"
      R"("latency_ms":{{"p50":{},"p90":{},"p99":{},"p999":{},"worst":{}}},)"
      R"("stages_ms":{{{}}},"clock_error_ms":{}}})",
      screens, count(span_.first), count(span_.last), span_.versions(), expected, results(), late_,
      skipped_, expected - results() - skipped_, stale_, disconnects_, disagreements(),
      at(latency_, 0.5, expected), at(latency_, 0.9, expected), at(latency_, 0.99, expected),
      at(latency_, 0.999, expected), at(latency_, 1, expected), stages,
      screen::rounded(to_millis(clock_error), 2));
}

std::string Tally::to_text(std::uint64_t screens, Duration clock_error) const {
  const std::uint64_t expected = screens * span_.versions();
  const auto at = [&](double share) { return latency_.quantile(share, expected); };
  std::string out = fmt::format(
      "{} screens, {} windows ({} to {})\n"
      "results {} of {}, late {}, skipped {}, missing {}\n"
      "went stale {}, disconnects {}, versions with differing groups {}\n"
      "close to arrival, ms: p50 {:.1f}  p90 {:.1f}  p99 {:.1f}  p99.9 {:.1f}  worst {:.1f}"
      "  (clock within {:.2f})\n"
      "ms from close     p50      p99\n",
      screens, span_.versions(), count(span_.first), count(span_.last), results(), expected, late_,
      skipped_, expected - results() - skipped_, stale_, disconnects_, disagreements(), at(0.5),
      at(0.9), at(0.99), at(0.999), at(1), to_millis(clock_error));
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    const Histogram& times = stages_[stage];
    out += fmt::format("  {:10} {:8.1f} {:8.1f}\n", kStages[stage],
                       times.quantile(0.5, times.samples()), times.quantile(0.99, times.samples()));
  }
  return out;
}

}  // namespace comove::crowd
