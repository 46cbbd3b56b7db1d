#include "roles/gateway/serving/catalog_service.hpp"

#include <algorithm>
#include <utility>

#include "catalog/messages.hpp"
#include "wire/format.hpp"

namespace comove {
namespace {

/// Callers repeat their changes meanwhile, and a new link finds whoever leads by then.
constexpr Duration kLinkLife = 2s;
constexpr std::size_t kNewsBytes = 1 << 20;
constexpr std::size_t kMostUnreadPieces = 8;

}  // namespace

CatalogService::CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                               std::size_t weight, Handlers handlers)
    : env_(env),
      log_(log),
      committed_(committed),
      piece_bytes_(kPieceBytes / weight),
      handlers_(std::move(handlers)) {}

void CatalogService::accept(std::unique_ptr<Link>&& link) {
  const auto caller = callers_.insert(callers_.end(), {std::move(link)});
  caller->link->set_max_frame_bytes(Catalog::kMaxAttachedChangeBytes + Catalog::kMaxChangeBytes);
  caller->link->set_handlers({
      .on_message =
          [this, caller](wire::Message& message) {
            receive(*caller, wire::catalog_message(message));
          },
      .on_close = [this, caller](std::string_view) { callers_.erase(caller); },
  });
}

void CatalogService::receive(Caller& caller, wire::CatalogMessage message) {
  if (message.has_follow()) {
    follow(caller, message.follow());
  } else if (message.has_change()) {
    take(caller, message);
  } else if (message.has_probe() && caller.greeted && !caller.transfer && handlers_.is_current()) {
    tell(caller);
    if (caller.greeted) caller.link->send(wire::encode(message));
  }
}

void CatalogService::follow(Caller& caller, const wire::CatalogFollow& request) {
  const auto alike = std::ranges::find_if(callers_, [&](const Caller& other) {
    return other.audience && std::ranges::equal(other.audience->prefixes, request.prefixes());
  });
  caller.audience = alike != callers_.end()
                        ? alike->audience
                        : std::make_shared<Audience>(
                              Audience{{request.prefixes().begin(), request.prefixes().end()}});
  caller.waiting = request;
  caller.greeted = false;
  caller.transfer.reset();
  caller.takes_pieces = request.takes_pieces();
  caller.can_choose |= request.if_small();
  caller.wants_seals = request.wants_seals();
  greet(caller);
}

void CatalogService::take(Caller& caller, wire::CatalogMessage& message) {
  wire::CatalogChange& change = *message.mutable_change();
  Catalog::validate(change);
  if (Catalog::is_too_large(change, wire::kFormat8)) throw Error("this change is too large");
  if (const wire::CatalogOutcome* outcome = committed_.outcome_of(change.id())) {
    return tell_soon(caller, *outcome);
  }
  // Some are never logged. The caller repeats those that it still waits for.
  if (caller.awaited.size() == Catalog::kOutcomes) caller.awaited.clear();
  caller.awaited.insert(change.id());
  if (!handlers_.propose(change) && message.forward()) forward(change);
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

void CatalogService::publish(const Catalog::Effect& effect) {
  for (const Caller& caller : callers_) {
    if (caller.audience) caller.audience->part.reset();
  }
  const wire::CatalogOutcome& outcome = effect.outcome();
  for (Caller& caller : callers_) {
    if (!caller.awaited.empty() && caller.awaited.erase(outcome.id()) > 0) {
      tell_soon(caller, outcome);
    }
    if (!caller.greeted) continue;
    std::optional<std::string>& part = caller.audience->part;
    if (!part) part = effect.encode(caller.audience->prefixes);
    if (part->empty()) continue;
    caller.untold.add_updates(*part);
    caller.untold.add_revisions(effect.revision());
    caller.untold_bytes += part->size();
    caller.untold_bytes > kNewsBytes ? tell(caller)
                                     : tell_by(caller.told_entries_at + rest_ * kEntriesPeriod);
  }
}

/// One that has yet to be greeted is told after that.
void CatalogService::tell_soon(Caller& caller, const wire::CatalogOutcome& outcome) {
  auto& outcomes = *caller.untold.mutable_outcomes();
  if (std::cmp_equal(outcomes.size(), Catalog::kOutcomes)) outcomes.Clear();  // It asks again.
  *outcomes.Add() = outcome;
  tell_by(env_.now());
}

void CatalogService::tell_by(Instant time) {
  if (telling_ && telling_at_ <= time) return;
  const Instant now = env_.now();
  telling_at_ = time;
  telling_ = env_.after(std::max(time, now) - now, [this] {
    telling_.reset();
    tell_those_due();
  });
}

void CatalogService::tell_those_due() {
  const Instant now = env_.now();
  for (Caller& caller : callers_) {
    if (!caller.greeted || caller.transfer) continue;
    const bool has_entries = caller.untold_bytes > 0;
    const Instant due = has_entries ? caller.told_entries_at + rest_ * kEntriesPeriod
                                    : caller.told_at + rest_ * kRevisionPeriod;
    if (due <= now || !caller.untold.outcomes().empty() || lacks_seal(caller)) {
      tell(caller);
    } else if (has_entries) {
      tell_by(due);
    }
  }
}

void CatalogService::hurry() {
  for (Caller& caller : callers_) {
    if (caller.greeted && (caller.untold_bytes > 0 || caller.wants_seals)) tell(caller);
  }
}

bool CatalogService::lacks_seal(const Caller& caller) const {
  return caller.wants_seals && caller.told_sealed != handlers_.sealed();
}

void CatalogService::tell(Caller& caller) {
  wire::CatalogNews& news = caller.untold;
  if (news.after() == committed_.revision() && news.outcomes().empty() && !lacks_seal(caller)) {
    return;
  }
  const std::size_t unread = caller.transfer ? caller.untold_bytes : caller.link->backlog_bytes();
  if (unread > std::max(kMaxBacklogBytes, 2 * committed_.bytes())) return fall_behind(caller);
  if (caller.transfer) return;
  news.set_log(log_.identity());
  news.set_revision(committed_.revision());
  caller.told_sealed = handlers_.sealed();
  news.set_sealed(count(caller.told_sealed));
  wire::CatalogMessage message;
  message.mutable_news()->Swap(&news);
  caller.link->send(wire::encode(message));
  news.set_after(committed_.revision());
  caller.told_at = env_.now();
  if (std::exchange(caller.untold_bytes, 0) > 0) caller.told_entries_at = caller.told_at;
}

void CatalogService::restart() {
  for (Caller& caller : callers_) {
    fall_behind(caller);
    caller.untold.clear_outcomes();
  }
}

void CatalogService::fall_behind(Caller& caller) {
  caller.transfer.reset();
  if (std::exchange(caller.greeted, false))
    caller.waiting.emplace().set_if_small(caller.can_choose);
}

void CatalogService::tick() {
  const log::Status log = log_.status();
  rest_ = log.leading && log.voters.size() > 1 ? kLeadersRest : 1;
  for (Caller& caller : callers_) {
    greet(caller);
    encode_piece(caller);
  }
  tell_those_due();
}

void CatalogService::greet(Caller& caller) {
  if (!caller.waiting || caller.link->backlog_bytes() > 0 || !handlers_.is_current()) return;
  wire::CatalogMessage message;
  wire::CatalogUpdate& update = *message.mutable_update();
  const std::vector<std::string>& prefixes = caller.audience->prefixes;
  if (caller.waiting->log() != log_.identity() ||
      caller.waiting->revision() < committed_.revision()) {
    if (!caller.takes_pieces || !committed_.has_more_than(piece_bytes_, prefixes)) {
      update.set_is_whole(true);
      Catalog::add_entries(committed_.entries(), prefixes, {}, SIZE_MAX, update);
    } else if (caller.waiting->if_small()) {
      update.set_is_withheld(true);
      update.set_leads(log_.status().leading);
    } else {
      caller.transfer = std::make_shared<Transfer>(
          Transfer{committed_.entries(), prefixes, committed_.revision()});
    }
  }
  update.set_revision(committed_.revision());
  update.set_log(log_.identity());
  if (!caller.transfer) caller.link->send(wire::encode(message));
  caller.waiting.reset();
  caller.greeted = true;
  caller.told_sealed = {};
  caller.untold.clear_updates();
  caller.untold.clear_revisions();
  caller.untold.set_after(committed_.revision());
  caller.untold_bytes = 0;
  encode_piece(caller);
}

void CatalogService::Transfer::encode(std::size_t bytes) {
  wire::CatalogMessage message;
  wire::CatalogUpdate& part = *message.mutable_piece();
  part.set_is_whole(last_key.empty());
  is_last = Catalog::add_entries(entries, prefixes, last_key, bytes, part);
  if (!is_last) last_key = part.entries().rbegin()->key();
  piece = wire::encode(message);
}

void CatalogService::encode_piece(Caller& caller) {
  const std::shared_ptr<Transfer> transfer = caller.transfer;
  if (!transfer || transfer->is_encoding ||
      caller.link->backlog_bytes() > kMostUnreadPieces * kPieceBytes) {
    return;
  }
  if (!lane_) lane_ = env_.make_lane("catalog");
  transfer->is_encoding = true;
  // Only this thread may destroy its entries.
  lane_->post([own = transfer.get(), bytes = piece_bytes_] { own->encode(bytes); },
              [this, transfer] { send_piece(transfer); });
}

void CatalogService::send_piece(const std::shared_ptr<Transfer>& transfer) {
  const auto caller = std::ranges::find(callers_, transfer, &Caller::transfer);
  if (caller == callers_.end()) return;
  transfer->is_encoding = false;
  caller->link->send(std::move(transfer->piece));
  if (!transfer->is_last) return encode_piece(*caller);
  wire::CatalogMessage message;
  wire::CatalogUpdate& update = *message.mutable_update();
  update.set_revision(transfer->revision);
  update.set_is_whole(true);
  update.set_has_pieces(true);
  update.set_log(log_.identity());
  caller->link->send(wire::encode(message));
  caller->transfer.reset();
  tell(*caller);
}

}  // namespace comove
