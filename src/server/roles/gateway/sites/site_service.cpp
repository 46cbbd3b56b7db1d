#include "roles/gateway/sites/site_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "cluster/site.hpp"

namespace comove {

void SiteService::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  require_site_name(hello.site());
  if (callers_.size() == kMaxCallers) {
    throw Error("this gateway has {} callers from sites already", kMaxCallers);
  }
  const auto caller =
      callers_.insert(callers_.end(), {std::move(link), {.line = line_of_site(hello.site())}});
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
  if (leader_ == nullptr) return;
  if (message.has_prices()) {
    leader_->take(caller.session.line, message.prices());
  } else {
    leader_->take(caller.session.line, message.pulse());
  }
}

void SiteService::drop(std::list<Caller>::iterator caller) {
  const std::string line = caller->session.line;
  callers_.erase(caller);
  const auto is_same_site = [&](const Caller& other) { return other.session.line == line; };
  if (leader_ != nullptr && std::ranges::none_of(callers_, is_same_site)) leader_->lose_site(line);
}

void SiteService::set_leader(Leader* leader, std::uint64_t term) {
  leader_ = leader;
  term_ = term;
  wire::Message resignation;
  resignation.mutable_site()->mutable_receipt()->set_term(term);
  for (Caller& caller : callers_) {
    if (std::exchange(caller.told, std::nullopt)) caller.link->send(resignation);
  }
  attend();
}

void SiteService::attend() {
  for (Caller& caller : callers_) {
    const bool paused = leader_ != nullptr && !leader_->may_send(caller.session);
    if (std::exchange(caller.paused, paused) != paused) caller.link->set_paused(paused);
    acknowledge(caller);
  }
}

void SiteService::acknowledge(Caller& caller) {
  if (leader_ == nullptr || !committed_.is_started()) return;
  const wire::LineState* line = committed_.find_line(caller.session.line);
  const News news{line == nullptr ? 0 : line->site().number(), committed_.settings_serial(),
                  leader_->beside(caller.session.line)};
  if (std::exchange(caller.told, news) == news) return;
  wire::Message message;
  wire::SiteReceipt& receipt = *message.mutable_site()->mutable_receipt();
  receipt.set_leads(true);
  receipt.set_term(term_);
  receipt.set_number(news.number);
  receipt.set_others_passed(count(news.others.passed));
  receipt.set_others_timely(news.others.is_timely);
  *receipt.mutable_settings() = committed_.settings();
  caller.link->send(message);
}

}  // namespace comove
