#include "roles/gateway/serving/catalog_service.hpp"

#include <algorithm>
#include <utility>

#include "catalog/messages.hpp"

namespace comove {
namespace {

/// Callers repeat their changes meanwhile, and a new link finds whoever leads by then.
constexpr Duration kLinkLife = 2s;

}  // namespace

CatalogService::CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                               Handlers handlers)
    : env_(env), log_(log), committed_(committed), handlers_(std::move(handlers)) {}

void CatalogService::accept(std::unique_ptr<Link>&& link) {
  const auto caller = callers_.insert(callers_.end(), {std::move(link)});
  caller->link->set_max_frame_bytes(2 * Catalog::kMaxChangeBytes);
  caller->link->set_handlers({
      .on_message =
          [this, caller](wire::Message& message) {
            receive(*caller, wire::catalog_message(message));
          },
      .on_close = [this, caller](std::string_view) { callers_.erase(caller); },
  });
}

void CatalogService::receive(Caller& caller, const wire::CatalogMessage& message) {
  if (message.has_follow()) {
    caller.prefixes.assign(message.follow().prefixes().begin(), message.follow().prefixes().end());
    caller.waiting = message.follow();
    caller.greeted = false;
    greet(caller);
  } else if (message.has_change()) {
    Catalog::validate(message.change());
    if (!handlers_.propose(message.change()) && message.forward()) forward(message.change());
  } else if (message.has_probe() && caller.greeted && handlers_.is_current()) {
    caller.link->send(wire::encode(message));
  }
}

void CatalogService::forward(const wire::CatalogChange& change) {
  if (!leader_) {
    leader_ = handlers_.dial_leader({});
    hang_up_ = env_.after(kLinkLife, [this] { leader_.reset(); });
    return;
  }
  wire::CatalogMessage message;
  *message.mutable_change() = change;
  leader_->send(wire::encode(message));
}

void CatalogService::publish(const wire::CatalogUpdate& update) {
  for (Caller& caller : callers_) {
    if (!caller.greeted) continue;
    if (caller.link->backlog_bytes() > std::max(kMaxBacklogBytes, 2 * committed_.bytes())) {
      fall_behind(caller);
      continue;
    }
    wire::CatalogMessage message;
    wire::CatalogUpdate& own = *message.mutable_update();
    own.set_log(log_.identity());
    own.set_revision(update.revision());
    *own.mutable_outcomes() = update.outcomes();
    for (const wire::CatalogEntry& entry : update.entries()) {
      if (starts_with_any(entry.key(), caller.prefixes)) *own.add_entries() = entry;
    }
    caller.link->send(wire::encode(message));
  }
}

void CatalogService::restart() {
  for (Caller& caller : callers_) fall_behind(caller);
}

void CatalogService::fall_behind(Caller& caller) {
  if (std::exchange(caller.greeted, false)) caller.waiting.emplace();
}

void CatalogService::greet_followers() {
  for (Caller& caller : callers_) greet(caller);
}

void CatalogService::greet(Caller& caller) {
  if (!caller.waiting || caller.link->backlog_bytes() > 0 || !handlers_.is_current()) return;
  wire::CatalogMessage message;
  wire::CatalogUpdate& update = *message.mutable_update();
  if (caller.waiting->log() != log_.identity() ||
      caller.waiting->revision() < committed_.revision()) {
    update = committed_.whole(caller.prefixes);
  }
  update.set_revision(committed_.revision());
  update.set_log(log_.identity());
  caller.link->send(wire::encode(message));
  caller.waiting.reset();
  caller.greeted = true;
}

}  // namespace comove
