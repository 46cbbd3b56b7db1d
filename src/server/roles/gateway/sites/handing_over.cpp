// What a Leader does when a line passes from one log to another. See line_holds.hpp.
#include <spdlog/spdlog.h>

#include <utility>

#include "roles/gateway/leader.hpp"
#include "roles/gateway/sites/line_holds.hpp"

namespace comove {

/// Holds are settled also while the site's parts are behind, or a backlog would shut out new lines.
void Leader::settle_holds(const std::string& site_line, const wire::SitePulse& pulse,
                          bool is_current) {
  const wire::LineState* site = ledger_.find_line(site_line);
  if (site == nullptr || !site->has_site() || site->site().retired()) return;
  wire::HoldChanges changes;
  const auto grant = [&](const std::string& line, std::uint64_t ticket) {
    wire::LineHold& hold = *changes.add_granted();
    hold.set_line(line);
    hold.set_ticket(ticket);
  };
  for (const wire::LineMark& released : pulse.released()) {
    validate(released);
    if (ticket_of(site->site(), released.line()) == released.ticket()) {
      *changes.add_released() = released;
    }
  }
  // A line that the site keeps without a hold gets one, so that it can be asked to release it.
  for (const wire::SiteLine& line : site->site().lines().lines()) {
    if (is_current && !line.released() && ticket_of(site->site(), line.name()) == 0) {
      grant(line.name(), env_.entropy() | 1);
    }
  }
  for (const wire::LineMark& arriving : pulse.arriving()) {
    validate(arriving);
    const wire::LineMark mark = newest_mark(ledger_.lines(), arriving.line(), site_line);
    if (!mark.held_by().empty()) continue;
    // Twins that the site is going to refuse end nothing.
    if (mark.run() != arriving.run()) give_up(arriving.line());
    if (ticket_of(site->site(), arriving.line()) != arriving.ticket()) {
      grant(arriving.line(), arriving.ticket());
    }
  }
  if (changes.granted().empty() && changes.released().empty()) return;
  wire::Record record;
  wire::QuotesRecord& logged = *record.mutable_quotes();
  logged.set_line(site_line);
  logged.set_through(site->through());
  logged.set_ends(site->ended());
  logged.set_arrived_ns(count(*clock_.latest()));
  *logged.mutable_site()->mutable_holds() = std::move(changes);
  const BatchQuotes none(std::span<const Quote>{});
  ledger_.apply(logged, none);
  appender_.enqueue(std::move(record), none);
}

void Leader::give_up(const std::string& line) {
  const wire::LineState* known = ledger_.find_line(line);
  if (known == nullptr || known->run() == 0 || known->ended() || known->has_site()) return;
  spdlog::info("line {} moves to a site", line);
  wire::OpenLine request = own_run(line);
  request.set_retires(true);
  log_run(request, request.run(), 0);
}

/// The new run also fences twins, which could otherwise bring an ended line back to life.
bool Leader::release(const wire::LineHold& hold) {
  const wire::LineState* known = ledger_.find_line(hold.line());
  if (known != nullptr && known->run() != 0) {
    if (!known->ended() || (known->released() && known->ticket() == hold.ticket())) return false;
  }
  if (!ledger_.lines().has_room_for(hold.line(), ledger_.settings())) return false;
  spdlog::info("line {} moves to another log", hold.line());
  wire::OpenLine request = own_run(hold.line());
  request.set_retires(true);
  log_run(request, request.run(), 0, {.ticket = hold.ticket()}, true);
  poll();
  return true;
}

}  // namespace comove
