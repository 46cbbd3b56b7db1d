#include "roles/gateway/sites/site_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/line_owners.hpp"

namespace comove {
namespace {

/// A site none of whose gateways is heard for this long is waited for as a line whose connection
/// has closed. The first version without it is then sealed before the next one closes.
constexpr Duration kLongestSilence = 150ms;

void tell_if_stated(Link& link, const wire::Split& split) {
  if (split.stated_ns() == 0) return;
  wire::Message message;
  *message.mutable_feed()->mutable_split() = split;
  link.send(message);
}

}  // namespace

void SiteService::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello, bool is_drill) {
  std::string site = hello.site();
  if (site.ends_with(kDrillMark)) {
    if (!is_drill) throw Error("that site is a drill, and this main log is not");
    site.resize(site.size() - kDrillMark.size());
  }
  require_site_name(site);
  if (callers_.size() == kMaxCallers) {
    throw Error("this gateway has {} callers from sites already", kMaxCallers);
  }
  const auto caller =
      callers_.insert(callers_.end(), {std::move(link), {.line = line_of_site(site)}});
  caller->heard_at = env_.now();
  caller->came_while_gone = is_gone(committed_, caller->session.line);
  caller->link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  caller->link->set_handlers({
      .on_message = [this, caller](wire::Message& message) { receive(*caller, message.site()); },
      .on_close = [this, caller](std::string_view) { drop(caller); },
  });
  attend();
}

void SiteService::receive(Caller& caller, const wire::SiteMessage& message) {
  if (!message.has_prices() && !message.has_pulse() && !message.has_claims()) {
    throw Error("a site may send only prices, pulses and claims");
  }
  caller.heard_at = env_.now();
  if (leader_ == nullptr) return;
  // What the site had sent before it knew must not bring it back.
  if (!caller.came_while_gone && is_gone(leader_->ledger(), caller.session.line)) {
    throw Error("this site has been called gone");
  }
  if (message.has_prices()) {
    caller.resting = env_.after(0s, [this, &caller] {
      caller.resting.reset();
      attend();
    });
    leader_->take(caller.session.line, message.prices());
  } else if (message.has_claims()) {
    wire::LineClaims claims = message.claims();
    claims.set_site(caller.session.line);
    leader_->take(std::move(claims));
  } else if (message.pulse().at_ns() > 0) {
    leader_->take(caller.session.line, message.pulse());
  }
}

void SiteService::drop(std::list<Caller>::iterator caller) {
  const std::string line = caller->session.line;
  callers_.erase(caller);
  check_reach(line);
}

bool SiteService::is_silent(const Caller& caller) const {
  return env_.now() > caller.heard_at + kLongestSilence;
}

void SiteService::check_reach(const std::string& line) {
  const auto reaches = [&](const Caller& each) {
    return each.session.line == line && !is_silent(each);
  };
  if (leader_ != nullptr && std::ranges::none_of(callers_, reaches)) leader_->lose_site(line);
}

void SiteService::set_leader(Leader* leader, std::uint64_t term) {
  leader_ = leader;
  term_ = term;
  wire::Message resignation;
  resignation.mutable_site()->mutable_receipt()->set_term(term);
  for (Caller& caller : callers_) {
    caller.heard_at = env_.now();
    caller.told_claims.reset();
    if (std::exchange(caller.told, std::nullopt)) caller.link->send(resignation);
  }
  attend();
}

void SiteService::attend() {
  for (Caller& caller : callers_) {
    if (!is_gone(committed_, caller.session.line)) caller.came_while_gone = false;
    const bool paused =
        leader_ != nullptr && (caller.resting || !leader_->may_send(caller.session));
    if (std::exchange(caller.paused, paused) != paused) caller.link->set_paused(paused);
    if (paused) caller.heard_at = env_.now();
    acknowledge(caller);
  }
  for (const Caller& caller : callers_) {
    if (is_silent(caller)) check_reach(caller.session.line);
  }
}

void SiteService::offer(const wire::Split& split) {
  for (const Caller& caller : callers_) {
    if (caller.told) tell_if_stated(*caller.link, split);
  }
}

void SiteService::tell_splits(Link& link) const {
  Splits::Stored splits;
  committed_.book().splits().save(splits);
  for (const wire::Split& split : splits) tell_if_stated(link, split);
}

void SiteService::tell_claims(Caller& caller) {
  const std::uint64_t serial = committed_.claims_serial();
  if (caller.told_claims == serial) return;
  std::optional<wire::LineClaims> claims =
      claims_beside(caller.session.line, committed_, leader_->cluster());
  if (!claims) return;
  caller.told_claims = serial;
  wire::Message message;
  *message.mutable_site()->mutable_claims() = std::move(*claims);
  caller.link->send(message);
}

void SiteService::acknowledge(Caller& caller) {
  if (leader_ == nullptr || !committed_.is_started()) return;
  tell_claims(caller);
  // A site that is gone decides by the claims whether to come back, so they precede any receipt.
  if (!caller.told_claims) return;
  if (!caller.told) tell_splits(*caller.link);
  const wire::LineState* line = committed_.find_line(caller.session.line);
  const wire::SiteState& site =
      line == nullptr ? wire::SiteState::default_instance() : line->site();
  const News news{.number = site.number(),
                  .settings_serial = committed_.settings_serial(),
                  .others = leader_->beside(caller.session.line),
                  .log = is_gone(committed_, caller.session.line) ? kGoneLog : site.log(),
                  .lost_lines = {site.lost_lines().begin(), site.lost_lines().end()},
                  .format = committed_.format()};
  if (std::exchange(caller.told, news) == news) return;
  wire::Message message;
  wire::SiteReceipt& receipt = *message.mutable_site()->mutable_receipt();
  receipt.set_leads(true);
  receipt.set_term(term_);
  receipt.set_number(news.number);
  receipt.set_others_passed(count(news.others.passed));
  receipt.set_others_timely(news.others.is_timely);
  receipt.set_others_backlog_ns(count(news.others.backlog_since));
  receipt.set_sealed(count(news.others.sealed));
  receipt.set_format(news.format);
  receipt.set_log(news.log);
  *receipt.mutable_lost_lines() = site.lost_lines();
  receipt.set_spread_after(count(leader_->spread_after()));
  *receipt.mutable_settings() = committed_.settings();
  caller.link->send(message);
}

}  // namespace comove
