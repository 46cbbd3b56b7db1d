#include "users/audit_trail.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "catalog/audit.hpp"

namespace comove::users {
namespace {

constexpr auto kEventNames =
    std::to_array<std::string_view>({"sign_in", "sign_out", "refusal", "change", "export"});
constexpr std::size_t kMaxWhatBytes = 2048;
constexpr std::size_t kMaxChangeLines = 100;
constexpr Duration kRetryPause = 1s;
constexpr std::string_view kLost = "not recorded, because the log could not be reached";

std::size_t lines_for(const std::string& name) {
  return name.empty() ? 1 : AuditTrail::kLinesAMinute;
}

std::string_view shortened(std::string_view text) {
  text = text.substr(0, kMaxWhatBytes);
  while (!is_utf8(text)) text.remove_suffix(1);
  return text;
}

std::string text_of(const AuditLine& line) {
  const Caller& caller = line.caller;
  boost::json::object fields{
      {"time", audit_time(line.time)},
      {"who", caller.name.empty() ? boost::json::value() : boost::json::value(caller.name)},
      {"event", kEventNames.at(static_cast<std::size_t>(line.event))},
      {"what", shortened(line.what)},
      {"node", line.node}};
  if (!caller.token.empty()) fields["token"] = caller.token;
  if (line.times > 1) fields["count"] = line.times;
  return boost::json::serialize(fields) + "\n";
}

wire::CatalogEntry entry_of(Env& env, const AuditLine& line) {
  wire::CatalogEntry entry;
  entry.set_key(fmt::format("{}{:016x}", kAuditPrefix, env.entropy()));
  entry.set_removed(true);
  entry.set_value(text_of(line));
  return entry;
}

/// Of a text that ends with "(from HOST:PORT)". Otherwise it is empty.
std::string_view without_port(std::string_view what) {
  return what.substr(0, what.ends_with(')') ? what.rfind(':') : 0);
}

}  // namespace

std::string audit_time(UnixNanos time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(count(time)),
                          absl::UTCTimeZone());
}

void attach_audit(Env& env, wire::CatalogChange& change, const AuditLine& line) {
  *change.add_writes() = entry_of(env, line);
}

AuditTrail::AuditTrail(Env& env, CatalogClient& catalog, std::string node, Clock clock)
    : env_(env), catalog_(catalog), node_(std::move(node)), clock_(std::move(clock)) {}

void AuditTrail::record(const Caller& caller, Event event, std::string_view what,
                        std::function<void(bool)> then) {
  if (!minute_) minute_ = env_.after(1min, [this] { end_minute(); });
  Tally& tally = counts_[{caller.name, event}];
  const std::string_view refusal = event == Event::kRefusal ? without_port(what) : "";
  const std::string request = fmt::format("{} {}", caller.token, refusal);
  const bool repeats = std::exchange(tally.last, request) == request && !refusal.empty();
  if (event == Event::kChange) counts_[{caller.name, Event::kRefusal}].last.clear();
  if (event == Event::kChange || (!repeats && tally.written++ < lines_for(caller.name))) {
    add(caller, event, what, 1);
  } else {
    ++tally.unwritten;
  }
  if (then) await_waiting(std::move(then));
}

void AuditTrail::flush(std::function<void(bool)> then) {
  end_minute();
  await_waiting(std::move(then));
}

void AuditTrail::await_waiting(std::function<void(bool)> then) {
  if (waiting_.empty()) return then(true);
  listeners_.emplace_back(written_ + waiting_.size(), std::move(then));
}

void AuditTrail::close() {
  end_minute();
  for (const auto& [event, times] : std::exchange(lost_, {})) {
    waiting_.push_back(entry_of(env_, {clock_(), node_, {}, event, kLost, times}));
  }
}

std::string AuditTrail::unsent() const {
  wire::CatalogChange kept;
  kept.mutable_writes()->Add(waiting_.begin(), waiting_.end());
  return kept.SerializeAsString();
}

void AuditTrail::resume(const std::string& unsent) {
  wire::CatalogChange kept;
  if (!kept.ParseFromString(unsent) || kept.writes().empty()) throw Error("it is damaged");
  waiting_.assign(kept.writes().begin(), kept.writes().end());
  send();
}

void AuditTrail::add(const Caller& caller, Event event, std::string_view what, std::size_t times) {
  // Other events must not take the room of changes.
  if (waiting_.size() >= (event == Event::kChange ? 2 : 1) * kMaxWaiting) {
    lost_[event] += times;
    if (!minute_) minute_ = env_.after(1min, [this] { end_minute(); });
    return;
  }
  waiting_.push_back(entry_of(env_, {clock_(), node_, caller, event, what, times}));
  if (!sending_) send();
}

void AuditTrail::end_minute() {
  minute_.reset();
  for (const auto& [event, times] : std::exchange(lost_, {})) {
    add({}, event, kLost, times);
  }
  for (const auto& [key, tally] : std::exchange(counts_, {})) {
    const auto& [name, event] = key;
    if (tally.unwritten > 0) add({.name = name}, event, "more in the last minute", tally.unwritten);
  }
}

void AuditTrail::send() {
  sent_lines_ = std::min(waiting_.size(), kMaxChangeLines);
  wire::CatalogChange change;
  for (std::size_t i = 0; i < sent_lines_; ++i) *change.add_writes() = waiting_[i];
  sending_ = catalog_.change(change, [this](const auto& outcome) { take(outcome); });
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
