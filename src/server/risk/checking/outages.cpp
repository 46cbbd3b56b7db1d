#include "risk/checking/outages.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "risk/checking/rules.hpp"

namespace comove::risk {
namespace {

/// A close looks like one of these.
constexpr auto kSilences = std::to_array<std::string_view>({"stale", "no quotes"});
constexpr auto kOtherOutages = std::to_array<std::string_view>({"skipped", "backfill", "restored"});
constexpr std::string_view kNotOpened = "not opened";
/// Rules have resumed this many steps after a market opens.
constexpr int kStepsToResume = 8;
/// A rule on every book tells of a skip in each shard, and its parts keep no state of that.
constexpr Duration kShortestOutage = 3s;

bool has(const auto& words, std::string_view word) {
  return std::ranges::find(words, word) != words.end();
}

bool is_of_outage(std::string_view reason) {
  return has(kSilences, reason) || has(kOtherOutages, reason);
}

void add_once(google::protobuf::RepeatedPtrField<std::string>& words, const std::string& word) {
  if (!has(words, word)) *words.Add() = word;
}

void lower(std::int64_t& least, std::int64_t version) {
  least = least == 0 ? version : std::min(least, version);
}

void note_interruption(const wire::Alert& alert, UnixNanos now, wire::Outage& outage) {
  const auto is_told_to = [&](const std::string& name) { return has(outage.to(), name); };
  const bool is_told =
      outage.told_ns() != 0 && std::ranges::all_of(alert.to(), is_told_to) &&
      (has(outage.views(), alert.view()) || now < to_time(outage.told_ns()) + Outages::kJoinTime);
  if (is_told) {
    outage.set_since(std::min(outage.since(), alert.version()));
    return add_once(*outage.mutable_views(), alert.view());
  }
  // A close excuses only silence.
  if (outage.opens() != 0 && !has(kSilences, alert.reason())) {
    outage.clear_opens();
    outage.clear_untold();
  }
  if (outage.untold() == 0 || !has(kSilences, alert.reason())) outage.set_reason(alert.reason());
  std::int64_t untold = outage.untold();
  lower(untold, alert.version());
  outage.set_untold(untold);
  add_once(*outage.mutable_untold_views(), alert.view());
  for (const std::string& name : alert.to()) add_once(*outage.mutable_untold_to(), name);
}

void note_resumption(const wire::Alert& alert, wire::Outage& outage) {
  outage.set_resumed(std::max(outage.resumed(), alert.version()));
  auto& views = *outage.mutable_views();
  views.erase(std::remove(views.begin(), views.end(), alert.view()), views.end());
}

void forget_untold(wire::Outage& outage) {
  outage.clear_untold();
  outage.clear_untold_views();
  outage.clear_untold_to();
  outage.clear_opens();
}

wire::Alert notice_to(const std::string& owner, wire::Alert::Kind kind, std::int64_t version) {
  wire::Alert notice;
  notice.set_kind(kind);
  notice.set_owner(owner);
  notice.set_version(version);
  return notice;
}

wire::Alert tell(const std::string& owner, wire::Outage& outage, UnixNanos now) {
  wire::Alert notice = notice_to(owner, wire::Alert::INTERRUPTED, outage.untold());
  notice.set_reason(outage.reason());
  std::int64_t since = outage.since();
  lower(since, outage.untold());
  outage.set_since(since);
  outage.set_told_ns(count(now));
  for (const std::string& view : outage.untold_views()) add_once(*outage.mutable_views(), view);
  for (const std::string& name : outage.untold_to()) add_once(*outage.mutable_to(), name);
  forget_untold(outage);
  return notice;
}

/// If no rule has resumed, all have been dropped, changed or stopped for another reason.
wire::Alert end_of(const std::string& owner, const wire::Outage& outage, UnixNanos now) {
  wire::Alert end = outage.resumed() != 0
                        ? notice_to(owner, wire::Alert::RESUMED, outage.resumed())
                        : notice_to(owner, wire::Alert::ENDED, now.time_since_epoch() / 1s);
  end.set_since(outage.since());
  *end.mutable_to() = outage.to();
  return end;
}

}  // namespace

bool still_holds(const wire::Alert& alert, const Catalog& catalog) {
  if (!alert.rule().empty()) return lasts(alert, catalog);
  const auto outage = value_in<wire::Outage>(catalog.find(kOutagePrefix + alert.owner()));
  return alert.kind() == wire::Alert::INTERRUPTED && outage.told_ns() != 0 &&
         outage.since() <= alert.version();
}

wire::Outage& Outages::entry_of(const std::string& owner, Draft& draft) const {
  std::optional<wire::Outage>& entry = draft[owner];
  if (!entry) entry = value_in<wire::Outage>(catalog_.find(kOutagePrefix + owner));
  return *entry;
}

wire::RuleState Outages::recorded_state(const std::string& rule) const {
  const wire::CatalogEntry* entry = catalog_.find(kRulePrefix + rule);
  return entry != nullptr ? state_of(catalog_, rule, entry->revision()) : wire::RuleState{};
}

std::int64_t Outages::missed_from(const std::string& rule) const {
  const wire::RuleState state = recorded_state(rule);
  return is_of_outage(state.reason()) ? state.interrupted_from() : 0;
}

void Outages::fold(std::vector<wire::Alert>& alerts, UnixNanos now, Draft& draft) const {
  std::vector<wire::Alert> others;
  for (wire::Alert& alert : alerts) {
    const bool is_folded = is_of_outage(alert.reason());
    if (is_folded && alert.kind() == wire::Alert::INTERRUPTED) {
      note_interruption(alert, now, entry_of(alert.owner(), draft));
    } else if (is_folded) {
      note_resumption(alert, entry_of(alert.owner(), draft));
    } else {
      others.push_back(std::move(alert));
    }
  }
  alerts = std::move(others);
}

void Outages::find_witnesses() {
  const auto is_witnessed = [this](const auto& entry) {
    const auto found = witnesses_.find(entry.first.substr(kOutagePrefix.size()));
    return found != witnesses_.end() && missed_from(found->second.rule) == found->second.from &&
           found->second.from >= value_in<wire::Outage>(&entry.second).untold();
  };
  if (std::ranges::all_of(catalog_.starting_with(kOutagePrefix), is_witnessed)) return;
  witnesses_.clear();
  for (const auto& [key, entry] : catalog_.starting_with(kRulePrefix)) {
    const std::string rule = key.substr(kRulePrefix.size());
    const std::int64_t from = missed_from(rule);
    if (from == 0) continue;
    Witness& witness = witnesses_[value_in<wire::Rule>(&entry).owner()];
    if (from > witness.from) witness = {rule, from};
  }
}

Outages::Verdict Outages::judge(wire::Outage& outage) {
  const HistoryPtr newest = market_.newest();
  if (!has(kSilences, outage.reason()) || !newest) return Verdict::kTell;
  const std::optional<Closes::Finding> found =
      closes_.latest(market_.settings(), newest->version());
  if (!found) return Verdict::kWait;
  // A close does not excuse a version in which prices moved.
  if (!found->opens || to_version(outage.untold()) <= found->stop) return Verdict::kTell;
  outage.set_opens(count(*found->opens));
  outage.set_closed(count(found->stop));
  return Verdict::kClosed;
}

void Outages::review(std::vector<wire::Alert>& alerts, UnixNanos now, bool is_whole, Draft& draft) {
  find_witnesses();
  std::map<std::string, wire::Outage> all;
  for (const auto& [key, entry] : catalog_.starting_with(kOutagePrefix)) {
    all[key.substr(kOutagePrefix.size())] = value_in<wire::Outage>(&entry);
  }
  for (const auto& [owner, outage] : draft) all[owner] = outage.value();
  std::vector<wire::Alert> notices;
  for (auto& [owner, outage] : all) {
    // Otherwise the rules' states in the catalog may be behind the outage's entry, or ahead of it.
    const bool is_settled = is_whole && !draft.contains(owner);
    const auto witness = witnesses_.find(owner);
    const std::int64_t latest = witness != witnesses_.end() ? witness->second.from : 0;
    if (outage.opens() != 0 && is_settled && latest < outage.untold()) {
      forget_untold(outage);
      draft[owner] = outage;
    }
    if (outage.opens() == 0) reopened_at_.erase(owner);
    if (outage.untold() != 0) {
      const Verdict verdict = outage.opens() != 0 ? judge_close(owner, outage, now) : judge(outage);
      if (verdict == Verdict::kTell) notices.push_back(tell(owner, outage, now));
      if (verdict != Verdict::kWait) draft[owner] = outage;
    } else if (is_settled && latest == 0 &&
               (outage.resumed() != 0 || now >= to_time(outage.told_ns()) + kShortestOutage)) {
      if (outage.told_ns() != 0) alerts.push_back(end_of(owner, outage, now));
      draft[owner] = std::nullopt;
    }
  }
  address(notices, draft);
  alerts.insert(alerts.end(), notices.begin(), notices.end());
}

Outages::Verdict Outages::judge_close(const std::string& owner, wire::Outage& outage,
                                      UnixNanos now) {
  const std::chrono::seconds step = market_.step();
  const std::chrono::seconds patience = leeway(step) + kStepsToResume * step;
  const Version last_of_day =
      to_version(outage.closed()) + (market_.settings().max_gap() + 2) * step;
  if (const HistoryPtr newest = market_.newest(); newest && newest->version() > last_of_day) {
    const UnixNanos reopened_at = reopened_at_.try_emplace(owner, now).first->second;
    return now > reopened_at + patience ? Verdict::kTell : Verdict::kWait;
  }
  if (now <= to_version(outage.opens()) + leeway(step) + step) return Verdict::kWait;
  outage.set_untold(std::max(outage.untold(), outage.opens()));
  outage.set_reason(std::string{kNotOpened});
  return Verdict::kTell;
}

/// Rules that other publishers check may join in a moment, so all the owner's destinations hear.
void Outages::address(std::vector<wire::Alert>& notices, Draft& draft) const {
  if (notices.empty()) return;
  std::map<std::string_view, wire::Outage*> told;
  for (const wire::Alert& notice : notices) told[notice.owner()] = &draft[notice.owner()].value();
  for (const auto& [key, entry] : catalog_.starting_with(kRulePrefix)) {
    const auto rule = value_in<wire::Rule>(&entry);
    const auto found = told.find(rule.owner());
    if (found == told.end()) continue;
    for (const std::string& name : rule.to()) add_once(*found->second->mutable_to(), name);
  }
  for (wire::Alert& notice : notices) *notice.mutable_to() = told.at(notice.owner())->to();
}

}  // namespace comove::risk
