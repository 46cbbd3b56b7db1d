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

std::string text_of(const AuditLine& line) {
  const absl::Time time = absl::FromUnixNanos(count(line.time));
  const Caller& caller = line.caller;
  boost::json::object fields{
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone())},
      {"who", caller.name.empty() ? boost::json::value() : boost::json::value(caller.name)},
      {"event", kEventNames.at(static_cast<std::size_t>(line.event))},
      {"what", shortened(line.what)},
      {"node", line.node}};
  if (!caller.token.empty()) fields["token"] = caller.token;
  if (line.times > 1) fields["count"] = line.times;
  return boost::json::serialize(fields) + "\n";
}

void add_entry(Env& env, wire::CatalogChange& change, std::string lines) {
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(fmt::format("{}{:016x}", kAuditPrefix, env.entropy()));
  entry.set_removed(true);
  entry.set_value(std::move(lines));
}

}  // namespace

std::string_view time_in(std::string_view text) { return text.substr(0, text.find(',')); }

void attach_audit(Env& env, wire::CatalogChange& change, const AuditLine& line) {
  add_entry(env, change, text_of(line));
}

AuditTrail::AuditTrail(Env& env, CatalogClient& catalog, std::string node)
    : env_(env), catalog_(catalog), node_(std::move(node)) {}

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
  const absl::Time now = absl::FromUnixNanos(count(env_.wall_clock()));
  boost::json::object line{
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", now, absl::UTCTimeZone())},
      {"who", caller.name.empty() ? boost::json::value() : boost::json::value(caller.name)},
      {"event", kEventNames.at(static_cast<std::size_t>(event))},
      {"what", shortened(what)},
      {"node", node_}};
  if (!caller.token.empty()) line["token"] = caller.token;
  if (times > 1) line["count"] = times;
  waiting_.push_back(boost::json::serialize(line) + "\n");
  if (!sending_) send();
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
    wire::CatalogEntry& entry = *sent_.add_writes();
    entry.set_key(fmt::format("{}{:016x}", kAuditPrefix, env_.entropy()));
    entry.set_expires_ns(1);
    for (std::size_t i = 0; i < sent_lines_; ++i) *entry.mutable_value() += waiting_[i];
  }
  sending_ = catalog_.change(sent_, [this](const auto& outcome) { take(outcome); });
}

void AuditTrail::take(const wire::CatalogOutcome& outcome) {
  // A change that a full catalog turns down is in the log all the same.
  const bool is_logged = outcome.verdict() != wire::CatalogOutcome::UNKNOWN;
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
