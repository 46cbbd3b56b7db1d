#include "risk/checking/outages.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "exposure/verdict.hpp"
#include "risk/checking/rules.hpp"

namespace comove::risk {
namespace {

constexpr std::string_view kNotOpened = "not opened";
/// Rules have resumed this many steps after a market opens.
constexpr int kStepsToResume = 8;
/// Each look for the owners of shards that lag goes over all rules.
constexpr Duration kLagPeriod = 1s;
/// An entry names no more views than this, and then stands for any.
constexpr int kMostViews = 8;
const std::string kAnyView = "*";
/// A rule on every book tells of a skip in each shard, and its parts keep no state of that.
constexpr Duration kShortestOutage = 3s;

bool has(const auto& words, std::string_view word) {
  return std::ranges::find(words, word) != words.end();
}

void add_once(google::protobuf::RepeatedPtrField<std::string>& words, const std::string& word) {
  if (!has(words, word)) *words.Add() = word;
}

void add_view(google::protobuf::RepeatedPtrField<std::string>& views, const std::string& view) {
  if (!has(views, view) && !has(views, kAnyView)) {
    views.Add(std::string{views.size() < kMostViews ? view : kAnyView});
  }
}

void lower(std::int64_t& least, std::int64_t version) {
  least = least == 0 ? version : std::min(least, version);
}

/// Whether an interruption with that view and those destinations is part of what has been told.
bool is_told(const wire::Outage& outage, const auto& views, const auto& to, UnixNanos now) {
  const auto is_told_to = [&](const std::string& name) { return has(outage.to(), name); };
  const auto is_told_of = [&](const std::string& view) { return has(outage.views(), view); };
  return outage.told_ns() != 0 && std::ranges::all_of(to, is_told_to) &&
         (std::ranges::all_of(views, is_told_of) || is_told_of(kAnyView) ||
          now < to_time(outage.told_ns()) + Outages::kJoinTime);
}

void note_interruption(const wire::Alert& alert, UnixNanos now, wire::Outage& outage) {
  // A close is judged first, since the outage may end while a usual one lasts.
  if (alert.reason() != reasons::kMarketClosed.text) {
    outage.set_missed(std::max(outage.missed(), alert.version()));
    if (is_told(outage, std::array{alert.view()}, alert.to(), now)) {
      outage.set_since(std::min(outage.since(), alert.version()));
      return add_view(*outage.mutable_views(), alert.view());
    }
  }
  // A close excuses only its own versions. What follows it is judged by itself.
  if (outage.opens() != 0 &&
      reasons::kind_of(alert.reason()) != reasons::kind_of(outage.reason())) {
    outage.clear_opens();
    outage.clear_untold();
  }
  if (outage.untold() == 0 || !reasons::may_be_close(alert.reason())) {
    outage.set_reason(alert.reason());
  }
  std::int64_t untold = outage.untold();
  lower(untold, alert.version());
  outage.set_untold(untold);
  add_view(*outage.mutable_untold_views(), alert.view());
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

/// What was untold becomes part of what has been told.
void join(wire::Outage& outage) {
  std::int64_t since = outage.since();
  lower(since, outage.untold());
  outage.set_since(since);
  for (const std::string& view : outage.untold_views()) add_view(*outage.mutable_views(), view);
  for (const std::string& name : outage.untold_to()) add_once(*outage.mutable_to(), name);
  forget_untold(outage);
}

void forget_told(wire::Outage& outage) {
  outage.clear_since();
  outage.clear_resumed();
  outage.clear_views();
  outage.clear_to();
  outage.clear_told_ns();
  outage.clear_missed();
}

wire::Alert tell(const std::string& owner, wire::Outage& outage, UnixNanos now) {
  wire::Alert notice = notice_to(owner, wire::Alert::INTERRUPTED, outage.untold());
  notice.set_reason(outage.reason());
  outage.set_told_ns(count(now));
  join(outage);
  *notice.mutable_to() = outage.to();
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

bool is_excused(const std::string& owner, const Catalog& catalog) {
  const auto outage = value_in<wire::Outage>(catalog.find(kOutagePrefix + owner));
  return outage.opens() != 0 && outage.told_ns() == 0;
}

wire::Outage& Outages::entry_of(const std::string& owner, Draft& draft) const {
  std::optional<wire::Outage>& entry = draft[owner];
  if (!entry) entry = value_in<wire::Outage>(catalog_.find(kOutagePrefix + owner));
  return *entry;
}

const std::set<std::string>& Outages::rules_of(const std::string& owner) const {
  static const std::set<std::string> kNone;
  const auto found = rules_.by_owner().find(owner);
  return found != rules_.by_owner().end() ? found->second.ids : kNone;
}

void Outages::fold(std::vector<wire::Alert>& alerts, UnixNanos now, Draft& draft) const {
  std::vector<wire::Alert> others;
  for (wire::Alert& alert : alerts) {
    const bool is_folded = reasons::is_outage(alert.reason());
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

void Outages::note_lags(UnixNanos now, std::size_t most, Draft& draft) {
  const LaneSet lagging = progress_.lagging();
  // One change may be drawn up several times.
  if (lagging.none() || (now != lags_noted_at_ && now < lags_noted_at_ + kLagPeriod)) return;
  lags_noted_at_ = {};
  for (const auto& [owner, own] : rules_.by_owner()) {
    if (draft.size() >= most) return;
    // A lag is of no view.
    const auto told = value_in<wire::Outage>(catalog_.find(kOutagePrefix + owner)).views();
    if (has(told, "") || has(told, kAnyView)) continue;
    for (const std::string& id : own.ids) {
      const std::optional<Version> from = progress_.first_lacking(id, lagging);
      // A shard may have had nothing to do until a new rule came.
      if (!from || now < *from + Progress::kMostLag) continue;
      wire::Alert alert = notice_to(owner, wire::Alert::INTERRUPTED, count(*from));
      alert.set_reason(std::string{reasons::kBehind.text});
      note_interruption(alert, now, entry_of(owner, draft));
      break;
    }
  }
  lags_noted_at_ = now;
}

bool Outages::has_witness(const std::string& owner, std::int64_t from) {
  const auto is_witness = [&](const std::string& id) {
    const Rule* rule = rules_.find(id);
    if (rule == nullptr) return false;
    const wire::RuleState state = state_of(catalog_, id, rule->revision);
    return reasons::is_outage(state.reason()) && state.interrupted_from() >= from;
  };
  if (const auto known = witnesses_.find(owner); known != witnesses_.end()) {
    if (is_witness(known->second)) return true;
    witnesses_.erase(known);
  }
  const std::set<std::string>& ids = rules_of(owner);
  const auto found = std::ranges::find_if(ids, is_witness);
  if (found != ids.end()) witnesses_[owner] = *found;
  return found != ids.end();
}

bool Outages::has_passed(const std::string& owner, const wire::Outage& outage,
                         UnixNanos now) const {
  if (outage.resumed() == 0 && now < to_time(outage.told_ns()) + kShortestOutage) return false;
  // A shard that has yet to come so far may meet the same outage.
  const Version passed =
      std::max(to_version(outage.resumed()), to_version(outage.missed()) + market_.step());
  const LaneSet unsure = progress_.lagging() | progress_.before(passed);
  const auto is_unsure = [&](const std::string& id) {
    return progress_.first_lacking(id, unsure).has_value();
  };
  return unsure.none() || std::ranges::none_of(rules_of(owner), is_unsure);
}

bool Outages::is_over(const std::string& owner, const wire::Outage& outage, UnixNanos now) {
  // The last witness is the quickest to ask.
  if (witnesses_.contains(owner) && has_witness(owner, 0)) return false;
  return has_passed(owner, outage, now) && !has_witness(owner, 0);
}

bool Outages::is_over_but_for_a_close(const std::string& owner, const wire::Outage& outage,
                                      UnixNanos now) const {
  const auto is_unexcused = [&](const std::string& id) {
    const wire::RuleState state = state_of(catalog_, id, rules_.find(id)->revision);
    return reasons::is_outage(state.reason()) &&
           (reasons::kind_of(state.reason()) != reasons::kind_of(outage.reason()) ||
            state.interrupted_from() < outage.untold());
  };
  return std::ranges::none_of(rules_of(owner), is_unexcused) && has_passed(owner, outage, now);
}

Outages::Decision Outages::judge(wire::Outage& outage) {
  const HistoryPtr newest = market_.newest();
  if (!reasons::may_be_close(outage.reason()) || !newest) return Decision::kTell;
  if (outage.reason() == reasons::kMarketClosed.text) return judge_by_hours(outage);
  const std::optional<Closes::Finding> found =
      closes_.latest(market_.settings(), newest->version());
  if (!found) return Decision::kWait;
  // A close does not excuse a version in which prices moved.
  if (!found->opens || to_version(outage.untold()) <= found->stop) return Decision::kTell;
  outage.set_opens(count(*found->opens));
  outage.set_closed(count(found->stop));
  return Decision::kClosed;
}

Outages::Decision Outages::judge_by_hours(wire::Outage& outage) {
  const std::chrono::seconds step = market_.step();
  const Version newest = market_.newest()->version();
  // A market may close a little earlier than usual, and open a little later.
  const Version since = to_version(outage.untold());
  const bool is_new = outage.opens() == 0;
  const Version time =
      is_new ? since + leeway(step)
             : std::max(since + leeway(step), newest - leeway(step) - TradingHours::kGrain);
  const std::optional<TradingHours::Finding> found = hours_.at(time, newest, step);
  if (!found) return Decision::kWait;
  // A night that is excused goes on through a first weekend.
  if (found->market == TradingHours::Usually::kUnknown)
    return is_new ? Decision::kTell : Decision::kWait;
  if (found->market == TradingHours::Usually::kOpen) {
    if (is_new) return Decision::kTell;
    outage.set_untold(count(std::max(since, std::min(time, to_version(outage.opens())))));
    outage.set_reason(std::string{kNotOpened});
    return Decision::kTell;
  }
  if (!is_new && to_version(outage.opens()) > time) return Decision::kWait;
  outage.set_opens(count(found->next_day));
  outage.set_closed(count(since - step));
  return Decision::kClosed;
}

void Outages::review(std::vector<wire::Alert>& alerts, UnixNanos now, bool is_whole,
                     std::size_t most, Draft& draft) {
  most += draft.size();
  note_lags(now, most, draft);
  std::map<std::string, wire::Outage> all;
  for (const auto& [key, entry] : catalog_.starting_with(kOutagePrefix)) {
    all[key.substr(kOutagePrefix.size())] = value_in<wire::Outage>(&entry);
  }
  for (const auto& [owner, outage] : draft) all[owner] = outage.value();
  for (auto& [owner, outage] : all) {
    if (draft.size() >= most && !draft.contains(owner)) continue;
    // Otherwise the rules' states in the catalog may be behind the outage's entry, or ahead of it.
    const bool is_settled = is_whole && !draft.contains(owner);
    if (outage.opens() != 0 && is_settled && !has_witness(owner, outage.untold())) {
      forget_untold(outage);
      draft[owner] = outage;
    }
    if (outage.opens() == 0) reopened_at_.erase(owner);
    if (outage.untold() != 0) {
      const Decision decision =
          outage.opens() != 0 ? judge_close(owner, outage, now) : judge(outage);
      if (decision == Decision::kTell && outage.reason() == reasons::kMarketClosed.text &&
          outage.opens() == 0 && is_told(outage, outage.untold_views(), outage.untold_to(), now)) {
        join(outage);
      } else if (decision == Decision::kTell) {
        // Rules that other publishers check may join in a moment, so all their destinations hear.
        for (const std::string& id : rules_of(owner)) {
          for (const auto& name : rules_.find(id)->terms.to()) add_once(*outage.mutable_to(), name);
        }
        alerts.push_back(tell(owner, outage, now));
      }
      if (decision != Decision::kWait) draft[owner] = outage;
      if (decision == Decision::kWait && outage.opens() != 0 && outage.told_ns() != 0 &&
          is_settled && is_over_but_for_a_close(owner, outage, now)) {
        alerts.push_back(end_of(owner, outage, now));
        forget_told(outage);
        draft[owner] = outage;
      }
    } else if (is_settled && is_over(owner, outage, now)) {
      if (outage.told_ns() != 0) alerts.push_back(end_of(owner, outage, now));
      draft[owner] = std::nullopt;
    }
  }
}

Outages::Decision Outages::judge_close(const std::string& owner, wire::Outage& outage,
                                       UnixNanos now) {
  const std::chrono::seconds step = market_.step();
  const std::chrono::seconds patience = leeway(step) + kStepsToResume * step;
  const Version last_of_day =
      to_version(outage.closed()) + (market_.settings().max_gap() + 2) * step;
  const HistoryPtr newest = market_.newest();
  const bool goes_on = outage.reason() == reasons::kMarketClosed.text;
  if (newest && newest->version() > last_of_day && !(goes_on && newest->is_closed())) {
    const UnixNanos reopened_at = reopened_at_.try_emplace(owner, now).first->second;
    return now > reopened_at + patience ? Decision::kTell : Decision::kWait;
  }
  reopened_at_.erase(owner);
  if (goes_on) return newest ? judge_by_hours(outage) : Decision::kWait;
  if (now <= to_version(outage.opens()) + leeway(step) + step) return Decision::kWait;
  outage.set_untold(std::max(outage.untold(), outage.opens()));
  outage.set_reason(std::string{kNotOpened});
  return Decision::kTell;
}

}  // namespace comove::risk
