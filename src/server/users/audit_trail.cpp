#include "users/audit_trail.hpp"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>

#include "base/text.hpp"
#include "catalog/audit.hpp"

namespace comove::users {
namespace {

constexpr auto kEventNames =
    std::to_array<std::string_view>({"sign_in", "sign_out", "refusal", "change", "export"});
constexpr std::size_t kMaxWhatBytes = 2048;
constexpr std::size_t kMaxChangeLines = 100;
constexpr Duration kRetryPause = 1s;

std::size_t lines_for(const std::string& name) {
  return name.empty() ? 1 : AuditTrail::kLinesAMinute;
}

std::string_view shortened(std::string_view text) {
  text = text.substr(0, kMaxWhatBytes);
  while (!is_utf8(text)) text.remove_suffix(1);
  return text;
}

}  // namespace

AuditTrail::AuditTrail(Env& env, CatalogClient& catalog, std::string node, Clock clock)
    : env_(env), catalog_(catalog), node_(std::move(node)), clock_(std::move(clock)) {}

void AuditTrail::record(const Caller& caller, Event event, std::string_view what,
                        std::function<void(bool)> then) {
  if (!minute_) minute_ = env_.after(1min, [this] { end_minute(); });
  if (event == Event::kChange || ++counts_[{caller.name, event}] <= lines_for(caller.name)) {
    add(caller, event, what, 1);
  }
  if (then && waiting_.empty()) return then(true);
  if (then) listeners_.emplace_back(written_ + waiting_.size(), std::move(then));
}

void AuditTrail::add(const Caller& caller, Event event, std::string_view what, std::size_t times) {
  if (waiting_.size() == kMaxWaiting) {
    lost_[event] += times;
    if (!minute_) minute_ = env_.after(1min, [this] { end_minute(); });
    return;
  }
  waiting_.push_back(line_of(caller, event, what, times));
  if (!sending_) send();
}

void AuditTrail::attach(wire::CatalogChange& change, const Caller& caller, Event event,
                        std::string_view what) const {
  add_entry(change, line_of(caller, event, what, 1));
}

void AuditTrail::add_entry(wire::CatalogChange& change, std::string lines) const {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(fmt::format("{}{:016x}", kAuditPrefix, env_.entropy()));
  entry.set_removed(true);
  entry.set_value(std::move(lines));
}

std::string AuditTrail::line_of(const Caller& caller, Event event, std::string_view what,
                                std::size_t times) const {
  const absl::Time now = absl::FromUnixNanos(count(clock_()));
  boost::json::object line{
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", now, absl::UTCTimeZone())},
      {"who", caller.name.empty() ? boost::json::value() : boost::json::value(caller.name)},
      {"event", kEventNames.at(static_cast<std::size_t>(event))},
      {"what", shortened(what)},
      {"node", node_}};
  if (!caller.token.empty()) line["token"] = caller.token;
  if (times > 1) line["count"] = times;
  return boost::json::serialize(line) + "\n";
}

void AuditTrail::end_minute() {
  minute_.reset();
  for (const auto& [event, times] : std::exchange(lost_, {})) {
    add({}, event, "not recorded, because the log could not be reached", times);
  }
  for (const auto& [key, times] : std::exchange(counts_, {})) {
    const auto& [name, event] = key;
    if (times <= lines_for(name)) continue;
    add({.name = name}, event, "more in the last minute", times - lines_for(name));
  }
}

void AuditTrail::send() {
  if (sent_lines_ == 0) {
    sent_lines_ = std::min(waiting_.size(), kMaxChangeLines);
    sent_.Clear();
    std::string lines;
    for (std::size_t i = 0; i < sent_lines_; ++i) lines += waiting_[i];
    add_entry(sent_, std::move(lines));
  }
  sending_ = catalog_.change(sent_, [this](const auto& outcome) { take(outcome); });
}

void AuditTrail::take(const wire::CatalogOutcome& outcome) {
  const bool is_logged = outcome.verdict() == wire::CatalogOutcome::MADE;
  if (is_logged) {
    waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(sent_lines_));
    written_ += std::exchange(sent_lines_, 0);
  }
  sending_ =
      waiting_.empty() ? nullptr : env_.after(is_logged ? 0s : kRetryPause, [this] { send(); });
  while (!listeners_.empty() && (!is_logged || listeners_.front().first <= written_)) {
    const auto then = std::move(listeners_.front().second);
    listeners_.pop_front();
    then(is_logged);
  }
}

}  // namespace comove::users
