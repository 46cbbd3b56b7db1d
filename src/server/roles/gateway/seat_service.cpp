#include "roles/gateway/seat_service.hpp"

#include <utility>

#include "base/error.hpp"
#include "wire/era.hpp"

namespace comove {

void SeatService::accept(std::unique_ptr<Link>&& link) {
  Link* caller = link.get();
  const auto on_message = [this, caller](wire::Message& message) {
    if (!message.has_seat_request()) throw Error("only requests for seats are expected here");
    wire::Message reply;
    *reply.mutable_seat_report() = serve(message.seat_request());
    caller->send(reply);
  };
  link->set_handlers({on_message, [this, caller](std::string_view) { callers_.erase(caller); }});
  callers_[caller] = std::move(link);
}

wire::SeatReport SeatService::serve(const wire::SeatRequest& request) {
  wire::SeatReport report;
  if (request.found()) {
    log_.found();
  } else if (request.has_stand_in()) {
    log_.stand_in(request.stand_in());
  } else if (request.has_seat()) {
    const log::Replica holder{request.seat().name(), address_of(request.seat())};
    report.set_obstacle(log_.seat(request.rank(), holder));
  }
  wire::NodeStatus status;
  gateway_.describe(status);
  report.set_leads(status.leader());
  report.set_ready(status.ready());
  const log::Status log = log_.status();
  report.set_durable(log.roster_is_durable);
  report.set_has_rejoined(!log.gated);
  report.set_is_blank(log.is_blank);
  report.set_term_era(wire::era_of(log.term));
  report.set_applied_era(log_.place().era());
  *report.mutable_sender() = make_seat(spec_.name, spec_.address);
  *report.mutable_roster() = log_.roster();
  return report;
}

}  // namespace comove
