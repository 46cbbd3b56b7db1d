#include "roles/gateway/sites/site_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/line_holds.hpp"
#include "roles/gateway/sites/line_marks.hpp"

namespace comove {
namespace {

/// A site none of whose gateways is heard for this long is waited for as a line whose connection
/// has closed. The first version without it is then sealed before the next one closes.
constexpr Duration kLongestSilence = 150ms;
/// A site that is in reach releases an ended line within this, so no producer is told of the wait.
constexpr Duration kQuietRelease = 500ms;
/// A line is no longer wanted if no producer has asked for it for this long.
constexpr Duration kWantLapse = 1s;

}  // namespace

void SiteService::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  require_site_name(hello.site());
  if (callers_.size() == kMaxCallers) {
    throw Error("this gateway has {} callers from sites already", kMaxCallers);
  }
  const auto caller =
      callers_.insert(callers_.end(), {std::move(link), {.line = line_of_site(hello.site())}});
  caller->heard_at = env_.now();
  caller->link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  caller->link->set_handlers({
      .on_message = [this, caller](wire::Message& message) { receive(*caller, message.site()); },
      .on_close = [this, caller](std::string_view) { drop(caller); },
  });
  attend();
}

void SiteService::receive(Caller& caller, const wire::SiteMessage& message) {
  if (!message.has_prices() && !message.has_pulse()) {
    throw Error("a site may send only prices and pulses");
  }
  caller.heard_at = env_.now();
  if (leader_ == nullptr) return;
  if (message.has_prices()) {
    caller.resting = env_.after(0s, [this, &caller] {
      caller.resting.reset();
      attend();
    });
    leader_->take(caller.session.line, message.prices());
  } else if (message.pulse().at_ns() > 0) {
    leader_->take(caller.session.line, message.pulse());
    for (const wire::LineMark& arriving : message.pulse().arriving()) hand_over(caller, arriving);
  }
}

/// The site asks until it has the line, which is once its hold is durable, and the line's run here
/// is durably over. Twins that the site is going to refuse end nothing.
void SiteService::hand_over(Caller& caller, const wire::LineMark& arriving) {
  wire::Message answer;
  wire::LineMark& mark = *answer.mutable_site()->mutable_mark() =
      newest_mark(committed_.lines(), arriving.line(), caller.session.line);
  if (!mark.held_by().empty()) {
    if (!want(mark)) return;
  } else {
    const wire::LineState* site = committed_.find_line(caller.session.line);
    if (site == nullptr || ticket_of(site->site(), arriving.line()) != arriving.ticket()) return;
    const wire::LineState* line = committed_.find_line(arriving.line());
    if (mark.run() != arriving.run() && line != nullptr && line->run() != 0 && !line->ended())
      return;
  }
  mark.set_ticket(arriving.ticket());
  caller.link->send(answer);
}

Admission SiteService::admit(const wire::OpenLine& request) {
  const Lines& lines = leader_->lines();
  if (!is_arrival(lines, request)) return {};
  const wire::LineMark mark = newest_mark(lines, request.line());
  if (!mark.held_by().empty() && !want(mark)) return {.waits = true};
  return admit_after(mark, lines, request);
}

bool SiteService::want(const wire::LineMark& mark) {
  const auto [want, is_new] = wanted_.try_emplace(mark.ticket(), Want{.since = env_.now()});
  if (is_new) ++wanted_serial_;
  want->second.asked_at = env_.now();
  return env_.now() >= want->second.since + kQuietRelease;
}

void SiteService::tell_holds(Caller& caller, const wire::SiteState& site) {
  const std::pair serials{site.holds_serial(), wanted_serial_};
  if (std::exchange(caller.told_holds, serials) == serials) return;
  wire::Message message;
  auto& holds = *message.mutable_site()->mutable_holds()->mutable_holds() = site.holds();
  for (wire::LineHold& hold : holds) hold.set_wanted(wanted_.contains(hold.ticket()));
  caller.link->send(message);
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
    caller.told_holds.reset();
    if (std::exchange(caller.told, std::nullopt)) caller.link->send(resignation);
  }
  attend();
}

void SiteService::attend() {
  wanted_serial_ += std::erase_if(
      wanted_, [&](const auto& entry) { return env_.now() > entry.second.asked_at + kWantLapse; });
  for (Caller& caller : callers_) {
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

void SiteService::acknowledge(Caller& caller) {
  if (leader_ == nullptr || !committed_.is_started()) return;
  const wire::LineState* line = committed_.find_line(caller.session.line);
  const wire::SiteState& site =
      line == nullptr ? wire::SiteState::default_instance() : line->site();
  tell_holds(caller, site);
  const News news{.number = site.number(),
                  .settings_serial = committed_.settings_serial(),
                  .others = leader_->beside(caller.session.line),
                  .log = site.log(),
                  .marked_ns = marked_ns(site),
                  .lost_lines = {site.lost_lines().begin(), site.lost_lines().end()}};
  if (std::exchange(caller.told, news) == news) return;
  wire::Message message;
  wire::SiteReceipt& receipt = *message.mutable_site()->mutable_receipt();
  receipt.set_leads(true);
  receipt.set_term(term_);
  receipt.set_number(news.number);
  receipt.set_others_passed(count(news.others.passed));
  receipt.set_others_timely(news.others.is_timely);
  receipt.set_log(news.log);
  receipt.set_marked_ns(news.marked_ns);
  *receipt.mutable_lost_lines() = site.lost_lines();
  *receipt.mutable_settings() = committed_.settings();
  caller.link->send(message);
}

}  // namespace comove
