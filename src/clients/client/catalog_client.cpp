#include "client/catalog_client.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "catalog/active_format.hpp"
#include "catalog/messages.hpp"

namespace comove {
namespace {

constexpr Duration kRetryPeriod = 150ms;
/// So long is given to news that continues the copy, to a follower's greeting, and to each piece.
constexpr Duration kFetchWait = 500ms;
constexpr std::size_t kMostNewsAhead = 64;

}  // namespace

CatalogClient::CatalogClient(Env& env, const Cluster& cluster, std::string_view name,
                             std::vector<std::string> prefixes, OnChange on_change)
    : env_(env),
      prefixes_(std::move(prefixes)),
      on_change_(std::move(on_change)),
      dialers_(env, cluster.addresses(RoleKind::kGateway),
               cluster.hello(name, wire::Hello::CATALOG),
               [this](std::size_t rank) { return add_gateway(rank); }) {}

Dialer::Handlers CatalogClient::add_gateway(std::size_t rank) {
  Gateway* gateway = &gateways_.emplace_back();
  return {
      .on_open = [this, rank] { follow(rank); },
      .on_message =
          [this, rank](wire::Message& message) { receive(rank, wire::catalog_message(message)); },
      .on_close =
          [this, gateway](std::string_view) {
            if (std::exchange(*gateway, {}).log == 0) return;
            if (!is_doubted_) return fetch_if_lacking();
            // Its word may have kept the others' from being taken.
            for (std::size_t other = 0; other < gateways_.size(); ++other) {
              if (gateways_[other].log != 0) follow(other);
            }
          }};
}

void CatalogClient::follow(std::size_t rank, bool if_small) {
  wire::CatalogMessage message;
  message.mutable_follow()->mutable_prefixes()->Add(prefixes_.begin(), prefixes_.end());
  message.mutable_follow()->set_wants_seals(on_seal_ != nullptr);
  message.mutable_follow()->set_takes_pieces(true);
  // A lone gateway may have lost its end since the last link, and given revisions anew.
  if (dialers_.keepers() == 1) is_doubted_ = true;
  if (!is_doubted_) {
    message.mutable_follow()->set_if_small(if_small);
    message.mutable_follow()->set_log(log_);
    message.mutable_follow()->set_revision(copy_.revision());
  }
  gateways_[rank].owes_greeting = true;
  dialers_[rank].send(wire::encode(message));
}

void CatalogClient::receive(std::size_t rank, wire::CatalogMessage message) {
  const std::string before = std::exchange(history_, dialers_.history());
  if (!before.empty() && before != history_) {
    is_doubted_ = true;
    for (std::size_t each = 0; each < gateways_.size(); ++each) follow(each);
  }
  gateways_[rank].probe = std::max(gateways_[rank].probe, message.probe());
  auto& pieces = *gateways_[rank].pieces.mutable_entries();
  if (message.has_piece()) {
    is_fetching_ = true;
    if (message.piece().is_whole()) pieces.Clear();
    for (auto& entry : *message.mutable_piece()->mutable_entries()) pieces.Add(std::move(entry));
  }
  if (message.update().has_pieces()) message.mutable_update()->mutable_entries()->Swap(&pieces);
  if (message.has_update()) receive(rank, message.update());
  if (message.has_news()) receive(rank, *message.mutable_news());
  take_news_in_reach();
  const bool may_lack =
      message.has_news() || (message.has_update() && !message.update().is_whole());
  if (may_lack && is_lacking(gateways_[rank])) follow(rank);
  fetch_if_lacking();
  settle();
}

void CatalogClient::receive(std::size_t rank, const wire::CatalogUpdate& update) {
  Gateway& gateway = gateways_[rank];
  gateway.log = update.log();
  gateway.revision = update.revision();
  gateway.owes_greeting = false;
  gateway.has_withheld = update.is_withheld();
  gateway.leads = update.leads();
  if (update.is_whole() && can_take(update)) {
    if (has_copy() && (is_doubted_ || log_ != update.log())) {
      ++rewinds_;
      sealed_ = {};
      for (Gateway& each : gateways_) each.ahead.clear();
    }
    is_doubted_ = false;
    fetch_timer_.reset();
    is_fetching_ = false;
    log_ = update.log();
    take(update);
  }
}

void CatalogClient::receive(std::size_t rank, wire::CatalogNews& news) {
  Gateway& gateway = gateways_[rank];
  gateway.log = news.log();
  gateway.revision = news.revision();
  if (gateway.ahead.size() == kMostNewsAhead) gateway.ahead.pop_front();
  gateway.ahead.push_back(std::move(news));
}

void CatalogClient::take_news_in_reach() {
  for (bool has_taken = !is_doubted_; std::exchange(has_taken, false);) {
    for (Gateway& gateway : gateways_) {
      std::deque<wire::CatalogNews>& ahead = gateway.ahead;
      while (!ahead.empty() && ahead.front().log() != gateway.log) ahead.pop_front();
      while (!ahead.empty() && gateway.log == log_ && ahead.front().after() <= copy_.revision()) {
        const wire::CatalogNews news = std::move(ahead.front());
        ahead.pop_front();
        take(news);
        has_taken = true;
      }
    }
  }
}

void CatalogClient::take(const wire::CatalogNews& news) {
  wire::CatalogUpdate update;
  for (int i = 0; i < news.revisions_size(); ++i) {
    if (news.revisions(i) <= copy_.revision()) continue;
    if (i >= news.updates_size() || !update.ParseFromString(news.updates(i))) {
      throw Error("news of the catalog is malformed");
    }
    take(update);
  }
  update.Clear();
  update.set_revision(std::max(copy_.revision(), news.revision()));
  for (const wire::CatalogOutcome& outcome : news.outcomes()) {
    if (copy_.outcome_of(outcome.id()) == nullptr) *update.add_outcomes() = outcome;
  }
  take(update);
  if (on_seal_ && news.sealed() > count(sealed_)) {
    sealed_ = to_version(news.sealed());
    on_seal_();
  }
}

void CatalogClient::take(const wire::CatalogUpdate& update) {
  const std::vector<std::string> keys = copy_.take(update);
  if (on_change_ && (update.is_whole() || !keys.empty())) on_change_(keys);
}

/// Whether to ask that gateway for what the copy lacks.
bool CatalogClient::is_lacking(const Gateway& gateway) const {
  if (gateway.owes_greeting) return false;
  if (gateway.has_withheld) return is_doubted_;
  return gateway.log == log_ && (is_doubted_ || gateway.revision > copy_.revision());
}

/// Of the gateways that have withheld more than the copy has.
std::optional<std::size_t> CatalogClient::best_source() const {
  std::optional<std::size_t> best;
  for (std::size_t rank = 0; rank < gateways_.size(); ++rank) {
    const Gateway& each = gateways_[rank];
    if (!each.has_withheld || each.owes_greeting) continue;
    if (each.log == log_ && each.revision <= copy_.revision()) continue;
    if (!best || gateways_[*best].leads) best = rank;
  }
  return best;
}

void CatalogClient::fetch_if_lacking() {
  const std::optional<std::size_t> source = best_source();
  if (!source) return;
  const auto continues_copy = [this](const Gateway& each) {
    return has_copy() && each.log == log_ && each.revision <= copy_.revision();
  };
  const auto is_sending = [](const Gateway& each) {
    return each.has_withheld && each.owes_greeting;
  };
  const Gateway& best = gateways_[*source];
  if (!best.leads && std::ranges::none_of(gateways_, continues_copy) &&
      std::ranges::none_of(gateways_, is_sending)) {
    follow(*source, false);
    is_fetching_ = true;
  }
  if (fetch_timer_) return;
  fetch_timer_ = env_.after(kFetchWait, [this, log = best.log, revision = best.revision] {
    fetch_timer_.reset();
    const bool is_stuck =
        !std::exchange(is_fetching_, false) && (log != log_ || copy_.revision() < revision);
    if (const auto next = best_source(); next && is_stuck) follow(*next, false);
    fetch_if_lacking();
  });
}

/// Of a whole update.
bool CatalogClient::can_take(const wire::CatalogUpdate& update) const {
  // The dialers admit another log only if it was restored from this one.
  if (update.log() != log_) return true;
  if (!is_doubted_) return update.revision() > copy_.revision();
  // Gateways that have less than the copy may only be behind, unless most are heard and all agree.
  const auto has_more = [&](const Gateway& gateway) {
    return gateway.log == log_ && gateway.revision > update.revision();
  };
  return update.revision() >= copy_.revision() ||
         (most([](const Gateway&) { return true; }) && std::ranges::none_of(gateways_, has_more));
}

Handle CatalogClient::change(wire::CatalogChange change,
                             std::function<void(const wire::CatalogOutcome&)> done) {
  change.set_id(env_.entropy());
  change.set_remembered(Catalog::kOutcomes);
  Catalog::validate(change);
  change.set_seen(UINT64_MAX);  // It is set as it is first sent, and may be as long.
  const bool is_too_large = Catalog::is_too_large(change, active_format(copy_));
  if (is_too_large) settling_ = env_.after(0s, [this] { settle(); });
  return start(
      {.change = std::move(change), .done = std::move(done), .is_too_large = is_too_large});
}

Handle CatalogClient::confirm(std::function<void(bool)> done) {
  return start({.done = [done = std::move(done)](const wire::CatalogOutcome& outcome) {
    done(outcome.verdict() == wire::CatalogOutcome::MADE);
  }});
}

Handle CatalogClient::start(Request request) {
  Handle handle = std::make_shared<char>();
  request.since = env_.now();
  request.wanted = handle;
  ++serial_;
  send(serial_, requests_[serial_] = std::move(request));
  if (!retries_) retries_ = env_.every(kRetryPeriod, [this] { retry(); });
  return handle;
}

void CatalogClient::send(std::uint64_t serial, Request& request) {
  wire::CatalogMessage message;
  if (!request.change) {
    message.set_probe(serial);
  } else {
    if (request.is_too_large || request.rounds_to_pass-- > 0) return;
    if (request.log == 0) {
      request.log = log_;
      request.change->set_seen(copy_.revision());
    }
    if (!has_copy() || copy_.outcome_of(request.change->id()) != nullptr) return;
    // The first few find a leader that only another gateway reaches.
    request.rounds_to_pass = request.sent++ / 3;
    *message.mutable_change() = *request.change;
    message.set_forward(env_.now() - request.since > kRetryPeriod);
  }
  const wire::Frame frame = wire::encode(message);
  for (std::size_t rank = 0; rank < gateways_.size(); ++rank) {
    // Its conditions are revisions of one log, and mean nothing in another.
    const bool fits = !request.change || gateways_[rank].log == request.log;
    if (fits && dialers_[rank].backlog_bytes() < Catalog::kMaxChangeBytes) {
      dialers_[rank].send(frame);
    }
  }
}

void CatalogClient::retry() {
  settle();
  for (auto& [serial, request] : requests_) send(serial, request);
  if (requests_.empty()) retries_.reset();
}

void CatalogClient::settle() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto each = next++;
    const auto outcome = outcome_of(each->first, each->second);
    if (!outcome && !each->second.wanted.expired()) continue;
    const Request request = std::move(requests_.extract(each).mapped());
    if (request.wanted.expired()) continue;
    if (!request.change && outcome->verdict() == wire::CatalogOutcome::MADE) {
      confirmed_at_ = std::max(confirmed_at_.value_or(request.since), request.since);
    }
    request.done(*outcome);
  }
}

std::optional<wire::CatalogOutcome> CatalogClient::outcome_of(std::uint64_t serial,
                                                              const Request& request) const {
  const auto has_confirmed = [&](const Gateway& gateway) {
    return gateway.probe >= serial && gateway.revision <= copy_.revision();
  };
  wire::CatalogOutcome outcome;
  if (request.is_too_large) {
    outcome.set_verdict(wire::CatalogOutcome::TOO_LARGE);
    return outcome;
  }
  if (request.change) {
    const wire::CatalogOutcome* known = copy_.outcome_of(request.change->id());
    if (known != nullptr && !is_doubted_ &&
        most([&](const auto& it) { return it.revision >= known->revision(); })) {
      return *known;
    }
  } else if (!is_doubted_ && most(has_confirmed)) {
    outcome.set_verdict(wire::CatalogOutcome::MADE);
    return outcome;
  }
  return env_.now() - request.since < kPatience ? std::nullopt : std::optional(outcome);
}

bool CatalogClient::most(const std::function<bool(const Gateway&)>& test) const {
  return dialers_.are_most(
      [&](std::size_t rank) { return gateways_[rank].log == log_ && test(gateways_[rank]); });
}

}  // namespace comove
