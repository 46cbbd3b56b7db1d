#include "roles/judge/reports.hpp"

#include <algorithm>
#include <utility>

namespace comove {

void Reports::add(const std::string& relay, const wire::Cliques& message) {
  waiting_.push_back({relay, to_version(message.version()), Tally::claimed_by(message)});
  if (waiting_.size() > kMaxWaiting) waiting_.pop_front();
}

std::optional<Tally> Reports::next() {
  const auto is_due = [this](const Report& report) { return report.version <= held_; };
  for (auto it = std::ranges::find_if(waiting_, is_due); it != waiting_.end();
       it = std::ranges::find_if(waiting_, is_due)) {
    Report report = std::move(*it);
    waiting_.erase(it);
    if (report.version < held_) {
      metrics_.add("late_reports", 1);
    } else if (relays_heard_.insert(report.relay).second) {
      searchers_heard_ = std::min(searchers_heard_ + report.claims.searchers, Tally::kMaxSearchers);
      return std::move(report.claims);
    }
  }
  return std::nullopt;
}

std::uint32_t Reports::take_news() {
  const std::uint32_t news = searchers_heard_ - std::exchange(told_, searchers_heard_);
  return std::max(news, std::exchange(earlier_news_, 0));
}

std::uint32_t Reports::move_to(Version version) {
  earlier_news_ = take_news();
  told_ = 0;
  held_ = version;
  relays_heard_.clear();
  return std::exchange(searchers_heard_, 0);
}

}  // namespace comove
