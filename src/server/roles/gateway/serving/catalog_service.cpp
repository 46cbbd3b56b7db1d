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
constexpr Duration kPiecePeriod = 1ms;
constexpr std::size_t kMostUnreadPieces = 8;

std::string part_of(const wire::CatalogUpdate& update, std::span<const std::string> prefixes) {
  wire::CatalogUpdate part;
  for (const wire::CatalogEntry& entry : update.entries()) {
    if (starts_with_any(entry.key(), prefixes)) *part.add_entries() = entry;
  }
  if (!part.entries().empty()) part.set_revision(update.revision());
  return part.SerializeAsString();
}

}  // namespace

CatalogService::CatalogService(Env& env, const log::ReplicatedLog& log, const Catalog& committed,
                               Handlers handlers)
    : env_(env), log_(log), committed_(committed), handlers_(std::move(handlers)) {}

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

void CatalogService::receive(Caller& caller, const wire::CatalogMessage& message) {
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
  caller.wants_seals = request.wants_seals();
  greet(caller);
}

void CatalogService::take(Caller& caller, const wire::CatalogMessage& message) {
  const wire::CatalogChange& change = message.change();
  Catalog::validate(change);
  if (Catalog::is_too_large(change, wire::kFormat8)) throw Error("this change is too large");
  if (const wire::CatalogOutcome* outcome = committed_.outcome_of(change.id())) {
    if (!caller.greeted) return;
    *caller.untold.add_outcomes() = *outcome;
    return tell_by(env_.now());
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

void CatalogService::publish(const wire::CatalogUpdate& update) {
  for (const Caller& caller : callers_) {
    if (caller.audience) caller.audience->part.reset();
  }
  const wire::CatalogOutcome& outcome = update.outcomes(0);
  for (Caller& caller : callers_) {
    const bool is_own = !caller.awaited.empty() && caller.awaited.erase(outcome.id()) > 0;
    if (!caller.greeted) continue;
    if (is_own) {
      *caller.untold.add_outcomes() = outcome;
      tell_by(env_.now());
    }
    std::optional<std::string>& part = caller.audience->part;
    if (!part) part = part_of(update, caller.audience->prefixes);
    if (part->empty()) continue;
    caller.untold.add_updates(*part);
    caller.untold.add_revisions(update.revision());
    caller.untold_bytes += part->size();
    caller.untold_bytes > kNewsBytes ? tell(caller)
                                     : tell_by(caller.told_entries_at + kEntriesPeriod);
  }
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
    const Instant due =
        has_entries ? caller.told_entries_at + kEntriesPeriod : caller.told_at + kRevisionPeriod;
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
  for (Caller& caller : callers_) fall_behind(caller);
}

void CatalogService::fall_behind(Caller& caller) {
  caller.transfer.reset();
  if (std::exchange(caller.greeted, false)) caller.waiting.emplace();
}

void CatalogService::tick() {
  for (Caller& caller : callers_) greet(caller);
  tell_those_due();
}

void CatalogService::greet(Caller& caller) {
  if (!caller.waiting || caller.link->backlog_bytes() > 0 || !handlers_.is_current()) return;
  wire::CatalogMessage message;
  wire::CatalogUpdate& update = *message.mutable_update();
  const std::vector<std::string>& prefixes = caller.audience->prefixes;
  if (caller.waiting->log() != log_.identity() ||
      caller.waiting->revision() < committed_.revision()) {
    wire::CatalogUpdate first;
    if (caller.takes_pieces && !committed_.add_entries(prefixes, {}, kPieceBytes, first)) {
      caller.transfer.emplace(Transfer{committed_});
      send_pieces_soon();
    } else {
      update = committed_.whole(prefixes);
    }
  }
  update.set_revision(committed_.revision());
  update.set_log(log_.identity());
  if (!caller.transfer) caller.link->send(wire::encode(message));
  caller.waiting.reset();
  caller.greeted = true;
  caller.told_sealed = {};
  caller.untold = {};
  caller.untold.set_after(committed_.revision());
  caller.untold_bytes = 0;
}

void CatalogService::send_pieces_soon() {
  if (transferring_) return;
  transferring_ = env_.after(kPiecePeriod, [this] {
    transferring_.reset();
    for (Caller& caller : callers_) {
      send_piece(caller);
      if (caller.transfer) send_pieces_soon();
    }
  });
}

void CatalogService::send_piece(Caller& caller) {
  if (!caller.transfer || caller.link->backlog_bytes() > kMostUnreadPieces * kPieceBytes) return;
  auto& [catalog, last_key] = *caller.transfer;
  wire::CatalogMessage message;
  wire::CatalogUpdate& piece = *message.mutable_piece();
  piece.set_is_whole(last_key.empty());
  const bool is_last = catalog.add_entries(caller.audience->prefixes, last_key, kPieceBytes, piece);
  caller.link->send(wire::encode(message));
  if (!is_last) {
    last_key = piece.entries().rbegin()->key();
    return;
  }
  wire::CatalogUpdate& update = *message.mutable_update() = catalog.whole({});
  update.set_has_pieces(true);
  update.set_log(log_.identity());
  caller.link->send(wire::encode(message));
  caller.transfer.reset();
  tell(caller);
}

}  // namespace comove
