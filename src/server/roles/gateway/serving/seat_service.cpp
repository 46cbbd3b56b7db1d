#include "roles/gateway/serving/seat_service.hpp"

#include <fmt/ranges.h>

#include <utility>

#include "base/error.hpp"

namespace comove {
namespace {

/// What may keep a follower from catching up, or nothing.
std::string trouble_of(const log::Status& log) {
  if (!log.disk_error.empty() || log.unheard.empty()) return log.disk_error;
  return fmt::format("it does not hear {}", fmt::join(log.unheard, " and "));
}

}  // namespace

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
  std::string obstacle;
  if (request.check_files()) log_.check_files();
  if (request.has_founding()) {
    const wire::Lineage& lineage = request.founding().lineage();
    if (!lineage.ancestors().empty() && !lineage.has_restore()) {
      throw Error("this restore would revive ended access; use the gateways' own release for it");
    }
    log_.found(request.founding());
  } else if (request.has_stand_in()) {
    log_.stand_in(request.stand_in());
  } else if (request.format() != 0) {
    obstacle = upgrade_(request.format());
  } else if (request.has_seat()) {
    obstacle = log_.seat(request.rank(), {request.seat().name(), address_of(request.seat())});
  }
  wire::NodeStatus status;
  gateway_.describe(status);
  wire::SeatReport report = log_.report();
  // A change of gateways concerns only their own log.
  report.set_ready(status.ready() ||
                   (status.state() == kNotLinked && !log_.status().copying_history));
  report.set_obstacle(report.leads() ? obstacle : trouble_of(log_.status()));
  *report.mutable_excused() = status.excused();
  report.set_active_format(status.active_format());
  return report;
}

}  // namespace comove
