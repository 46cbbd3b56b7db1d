#include "farm/collector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "farm/messages.hpp"

namespace comove {

Tally Tally::claimed_by(const wire::Cliques& report) {
  return {unpack_cliques(report), std::min(report.searchers(), kMaxSearchers)};
}

void Collector::open(const GraphCopy& copy, const std::vector<std::string>& reporters,
                     Instant deadline) {
  version_ = copy.version();
  pool_.emplace(copy.graph(), copy.rules());
  searchers_ = 0;
  for (auto& [name, reporter] : reporters_) {
    reporter.expected = reporter.heard = false;
    for (; !reporter.early.empty(); reporter.early.pop_front()) {
      Report& report = reporter.early.front();
      if (report.version > version_) break;
      if (report.version == version_) hear(name, reporter, report);
    }
  }
  for (const std::string& name : reporters) reporters_[name].expected = true;
  timer_ = env_.after(std::max(deadline - env_.now(), 0ns), [this] {
    env_.metrics().add("report_deadlines", 1);
    // On a busy core reports may have arrived unread, and this lets them in first.
    timer_ = env_.after(0ns, on_due_);
  });
  check_due();
}

Tally Collector::close() {
  Tally tally{pool_->best(), searchers_};
  pool_.reset();
  timer_.reset();
  return tally;
}

void Collector::take(const std::string& name, const wire::Cliques& message) {
  Report report{to_version(message.version()), Tally::claimed_by(message)};
  Reporter& reporter = reporters_[name];
  if (report.version > version_) {
    if (reporter.early.size() == kMaxEarlyReports) reporter.early.pop_front();
    reporter.early.push_back(std::move(report));
  } else if (report.version == version_ && is_open()) {
    hear(name, reporter, report);
  } else {
    env_.metrics().add("late_reports", 1);
  }
  check_due();
}

void Collector::forget(const std::string& name) {
  reporters_.erase(name);
  check_due();
}

void Collector::hear(const std::string& name, Reporter& reporter, Report& report) {
  if (std::exchange(reporter.heard, true)) return;
  searchers_ = std::min(searchers_ + report.claims.searchers, Tally::kMaxSearchers);
  for (Clique& clique : report.claims.cliques) {
    if (pool_->add(std::move(clique))) continue;
    env_.metrics().add("false_cliques", 1);
    if (std::exchange(reporter.accused, true)) continue;
    spdlog::warn("{} reported a false clique for version {}; such cliques are dropped", name,
                 count(version_));
  }
}

void Collector::check_due() {
  if (!is_open()) return;
  for (const auto& [name, reporter] : reporters_) {
    // One that has moved on to a later version will not report this one.
    if (reporter.expected && !reporter.heard && reporter.early.empty()) return;
  }
  timer_ = env_.after(0ns, on_due_);
}

}  // namespace comove
