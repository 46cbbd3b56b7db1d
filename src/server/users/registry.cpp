#include "users/registry.hpp"

#include <algorithm>
#include <utility>

#include "cluster/credentials.hpp"
#include "users/entries.hpp"

namespace comove::users {
namespace {

constexpr Duration kConfirmPeriod = 400ms;
constexpr std::size_t kSessionBytes = 12;

}  // namespace

struct Registry::Links {
  Links(Env& env, const Cluster& main, const std::string& node, AuditTrail::Clock clock)
      : catalog(env, main, node, {kTokenPrefix, kEndedPrefix}, {}),
        trail(env, catalog, node, std::move(clock)) {}

  CatalogClient catalog;
  AuditTrail trail;
};

Registry::Registry(Env& env, const Cluster& cluster, std::string node)
    : env_(env), cluster_(cluster), node_(std::move(node)), keys_(cluster) {}

Registry::~Registry() = default;

Registry::Links& Registry::links() {
  if (!links_) {
    links_ = std::make_unique<Links>(env_, cluster_.at_site(""), node_, [this] { return now(); });
  }
  return *links_;
}

void Registry::follow() {
  if (clock_) return;
  clock_.emplace(env_, cluster_.addresses(RoleKind::kGateway),
                 cluster_.hello(node_, wire::Hello::CLOCK));
  if (!cluster_.credentials.secured()) return;
  confirming_ = env_.every(kConfirmPeriod, [this] { ask_for_confirmation(); });
  ask_for_confirmation();
}

UnixNanos Registry::now() const {
  return (clock_ ? clock_->earliest() : std::nullopt).value_or(env_.wall_clock());
}

void Registry::ask_for_confirmation() {
  // Earlier ones go on, since a distant gateway may take longer than a period.
  if (confirmations_.size() * kConfirmPeriod > kMaxAge) confirmations_.pop_front();
  confirmations_.push_back(links().catalog.confirm([](bool) {}));
}

const Catalog* Registry::copy() const {
  return links_ && links_->catalog.has_copy() ? &links_->catalog.copy() : nullptr;
}

bool Registry::is_in_doubt() const {
  const auto confirmed = links_ ? links_->catalog.confirmed_at() : std::nullopt;
  return !confirmed || env_.now() - *confirmed > kMaxAge;
}

Finding Registry::identify(std::string_view secret) const {
  Finding found = keys_.identify(secret, copy(), now());
  found.caller.is_in_doubt = !found.caller.is_unlimited && is_in_doubt();
  // The token may be newer than our copy.
  if (found.verdict == Verdict::kUnknown && secret.starts_with(kTokenMark) && is_in_doubt()) {
    found.verdict = Verdict::kUndecided;
  }
  return found;
}

bool Registry::may_be_new(std::string_view secret) const {
  return cluster_.credentials.secured() && secret.starts_with(kTokenMark) &&
         (copy() == nullptr || copy()->find(token_key(secret)) == nullptr);
}

void Registry::catch_up(std::function<void()> then) {
  follow();
  waiting_.push_back(std::move(then));
  if (!catching_up_) ask_for_waiting();
}

void Registry::ask_for_waiting() {
  asked_for_ = std::exchange(waiting_, {});
  catching_up_ = links().catalog.confirm([this](bool) { end_catching_up(); });
  giving_up_ = env_.after(kMaxAge, [this] { end_catching_up(); });
}

void Registry::end_catching_up() {
  const auto served = std::exchange(asked_for_, {});
  catching_up_.reset();
  giving_up_.reset();
  if (!waiting_.empty()) ask_for_waiting();
  for (const auto& then : served) then();
}

bool Registry::confirm(Caller& caller) const {
  caller.is_in_doubt = !caller.is_unlimited && is_in_doubt();
  return verdict_on(caller, copy(), now()) == Verdict::kValid;
}

Caller Registry::with_session(Caller caller, Duration length) const {
  if (caller.session.empty()) caller.session = random_hex(kSessionBytes);
  caller.since = now();
  caller.revision = copy() != nullptr ? copy()->revision() : 0;
  caller.until = std::min(caller.until, caller.since + length);
  caller.rights.erase(Right::kFeed);
  caller.lines.clear();
  return caller;
}

void Registry::sign_out(std::span<const Caller> callers, std::function<void(bool)> done) {
  wire::CatalogChange change;
  CatalogClient& catalog = links().catalog;
  for (const Caller& caller : callers) {
    end_session(change, caller, catalog.copy(), now());
  }
  links().trail.attach(change, callers.front(), Event::kSignOut, "");
  const auto slot = sign_outs_.emplace(sign_outs_.end());
  *slot = catalog.change(change, [this, slot, done = std::move(done)](const auto& outcome) {
    sign_outs_.erase(slot);
    done(outcome.verdict() == wire::CatalogOutcome::MADE);
  });
}

void Registry::watch(std::weak_ptr<const void> alive, Caller caller,
                     std::function<bool(const Caller&)> allows, std::function<void()> cut) {
  if (caller.is_unlimited) return;
  watches_.push_back({std::move(alive), std::move(caller), std::move(allows), std::move(cut)});
  if (!checking_) checking_ = env_.every(kCheckPeriod, [this] { check_watches(); });
}

void Registry::check_watches() {
  std::erase_if(watches_, [this](Watch& watch) {
    if (watch.alive.expired()) return true;
    if (confirm(watch.caller) && watch.allows(watch.caller)) return false;
    watch.cut();
    return true;
  });
  if (watches_.empty()) checking_.reset();
}

void Registry::audit(const Caller& caller, Event event, std::string_view what,
                     std::function<void(bool)> then) {
  if (cluster_.credentials.secured()) links().trail.record(caller, event, what, std::move(then));
}

void Registry::audit_within(wire::CatalogChange& change, const Caller& caller,
                            std::string_view what) {
  if (cluster_.credentials.secured()) links().trail.attach(change, caller, Event::kChange, what);
}

}  // namespace comove::users
