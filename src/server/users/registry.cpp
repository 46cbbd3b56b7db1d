#include "users/registry.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "users/entries.hpp"

namespace comove::users {
namespace {

constexpr Duration kConfirmPeriod = 400ms;
constexpr std::size_t kSessionBytes = 12;

}  // namespace

struct Registry::Links {
  Links(Env& env, const Cluster& main, const std::string& node, AuditTrail::Clock clock)
      : catalog(env, main, node, {kTokenPrefix, kEndedPrefix, kHeldPrefix + kTokenPrefix}, {}),
        trail(env, catalog, node, std::move(clock)) {}

  CatalogClient catalog;
  AuditTrail trail;
};

Registry::Registry(Env& env, const Cluster& cluster, std::string node)
    : env_(env), cluster_(cluster), node_(std::move(node)), keys_(cluster) {}

Registry::~Registry() {
  if (disk_ == nullptr || !links_) return;
  saving_.reset();
  links_->trail.close();
  write_audit_file(links_->trail.unsent());
}

bool Registry::write_audit_file(const std::string& unsent) const {
  try {
    if (unsent.empty()) {
      if (std::ranges::count(disk_->list(), audit_file_) > 0) disk_->remove(audit_file_);
      return true;
    }
    const std::string draft = audit_file_ + ".new";
    const std::unique_ptr<File> file = disk_->create(draft);
    file->write(0, unsent);
    file->sync();
    disk_->rename(draft, audit_file_);
    disk_->sync_names();
    return true;
  } catch (const Error& error) {
    spdlog::warn("cannot keep the newest lines of the audit trail: {}", error.what());
    return false;
  }
}

void Registry::save_audit(std::function<void(bool)> then) {
  if (disk_ == nullptr) return then(false);
  if (!saving_) saving_ = env_.make_lane("audit");
  const std::string unsent = links().trail.unsent();
  const auto is_saved = std::make_shared<bool>();
  saving_->post([=, this] { *is_saved = write_audit_file(unsent); },
                [is_saved, then = std::move(then)] { then(*is_saved); });
  if (!unsent.empty()) clear_audit_file_once_sent();
}

void Registry::clear_audit_file_once_sent() {
  clearing_ = env_.every(kConfirmPeriod, [this] {
    if (!links_->trail.is_sent()) return;
    save_audit([](bool) {});
    clearing_.reset();
  });
}

void Registry::keep_audit_in(Disk& disk, std::string file) {
  disk_ = &disk;
  audit_file_ = std::move(file);
  if (std::ranges::count(disk.list(), audit_file_) == 0) return;
  try {
    const std::unique_ptr<File> kept = disk.open(audit_file_);
    links().trail.resume(kept->read(0, kept->size()));
    clear_audit_file_once_sent();
  } catch (const Error& error) {
    spdlog::warn("cannot take the audit trail's lines from {}: {}", audit_file_, error.what());
  }
}

void Registry::flush_audit(std::function<void()> then) {
  if (!links_) return then();
  links_->trail.flush([then = std::move(then)](bool) { then(); });
}

Registry::Links& Registry::links() {
  if (!links_) {
    links_ =
        std::make_unique<Links>(env_, cluster_.at_site(""), node_, [this] { return likeliest(); });
  }
  return *links_;
}

void Registry::follow() {
  if (confirming_ || !cluster_.credentials.secured()) return;
  clock_.emplace(env_, cluster_.addresses(RoleKind::kGateway),
                 cluster_.hello(node_, wire::Hello::CLOCK),
                 ClusterClock::Evidence::kAlsoGatewaysWord);
  confirming_ = env_.every(kConfirmPeriod, [this] { ask_for_confirmation(); });
  ask_for_confirmation();
}

UnixNanos Registry::now() const {
  return (clock_ ? clock_->earliest() : std::nullopt).value_or(env_.wall_clock());
}

UnixNanos Registry::latest() const {
  return (clock_ ? clock_->latest() : std::nullopt).value_or(env_.wall_clock());
}

UnixNanos Registry::likeliest() const { return clock_ ? clock_->likeliest() : env_.wall_clock(); }

void Registry::ask_for_confirmation() {
  // Earlier ones go on, since a distant gateway may take longer than a period.
  if (confirmations_.size() * kConfirmPeriod > kMaxAge) confirmations_.pop_front();
  confirmations_.push_back(links().catalog.confirm([](bool) {}));
}

std::optional<Instant> Registry::confirmed_at() const {
  return clock_ && clock_->earliest() ? links_->catalog.confirmed_at() : std::nullopt;
}

// A copy that most gateways have never confirmed may be from one that lags behind what this node
// knew before it restarted.
const Catalog* Registry::copy() const { return confirmed_at() ? &links_->catalog.copy() : nullptr; }

bool Registry::is_in_doubt() const {
  const std::optional<Instant> confirmed = confirmed_at();
  return !confirmed || env_.now() - *confirmed > kMaxAge;
}

Finding Registry::identify(std::string_view secret) const {
  Finding found = keys_.identify(secret, copy(), now());
  if (found.verdict == Verdict::kValid &&
      verdict_on(found.caller, copy(), latest()) != Verdict::kValid) {
    found = {Verdict::kUndecided};
  }
  found.caller.is_in_doubt = !found.caller.is_unlimited && is_in_doubt();
  if (found.may_be_new && is_in_doubt()) found.verdict = Verdict::kUndecided;
  return found;
}

bool Registry::is_unsure_of(std::string_view secret) const {
  const Finding found = identify(secret);
  return found.may_be_new || found.verdict == Verdict::kUndecided;
}

void Registry::catch_up(std::function<void()> then) {
  waiting_.push_back(std::move(then));
  if (!giving_up_) begin_catching_up();
}

void Registry::begin_catching_up() {
  catching_up_ = std::exchange(waiting_, {});
  giving_up_ = env_.after(kMaxAge, [this] { end_catching_up(); });
  ask_to_catch_up();
}

void Registry::ask_to_catch_up() {
  asking_ = links().catalog.confirm(
      [this](bool) { copy() != nullptr ? end_catching_up() : ask_to_catch_up(); });
}

void Registry::end_catching_up() {
  const auto served = std::exchange(catching_up_, {});
  asking_.reset();
  giving_up_.reset();
  if (!waiting_.empty()) begin_catching_up();
  for (const auto& then : served) then();
}

bool Registry::confirm(Caller& caller) const {
  caller.is_in_doubt = !caller.is_unlimited && is_in_doubt();
  return verdict_on(caller, copy(), latest()) == Verdict::kValid;
}

bool Registry::is_held(const Caller& caller) const {
  return caller.session.empty() && now() < caller.until && copy() != nullptr &&
         copy()->find(held_key(caller)) != nullptr;
}

std::optional<Caller> Registry::with_session(Caller caller, Duration length) const {
  if (is_in_doubt()) return std::nullopt;
  if (caller.session.empty()) caller.session = random_hex(kSessionBytes);
  date_session(caller, *copy());
  caller.until = std::min(caller.until, now() + length);
  if (caller.until <= latest()) return std::nullopt;
  caller.rights.erase(Right::kFeed);
  caller.lines.clear();
  return caller;
}

void Registry::sign_out(std::span<const Caller> callers, std::function<void(bool)> done) {
  wire::CatalogChange change;
  CatalogClient& catalog = links().catalog;
  std::set<std::string_view> sessions;
  for (const Caller& caller : callers) {
    if (!sessions.insert(caller.session).second) continue;
    end_session(change, caller, catalog.copy(), latest());
    audit_in(change, caller, Event::kSignOut, "");
  }
  const auto slot = sign_outs_.emplace(sign_outs_.end());
  *slot = catalog.change(change, [this, slot, done = std::move(done)](const auto& outcome) {
    sign_outs_.erase(slot);
    done(outcome.verdict() == wire::CatalogOutcome::MADE);
  });
}

Registry::Lease Registry::watch(std::weak_ptr<const void> alive, Caller caller,
                                std::function<bool(const Caller&)> allows,
                                std::function<void()> cut, std::function<Instant()> known_at) {
  if (caller.is_unlimited) return nullptr;
  watches_.push_back({std::move(alive), std::move(caller), std::move(allows), std::move(cut),
                      std::move(known_at)});
  renew(watches_.back());
  if (!checking_) checking_ = env_.every(kCheckPeriod, [this] { check_watches(); });
  return watches_.back().lease;
}

bool Registry::renew(Watch& watch) const {
  bool holds = confirm(watch.caller);
  if (watch.known_at) watch.caller.is_in_doubt = false;
  holds = holds && watch.allows(watch.caller);
  std::optional<Instant> confirmed = confirmed_at();
  if (confirmed && watch.known_at) confirmed = std::min(*confirmed, watch.known_at());
  *watch.lease = holds && confirmed ? *confirmed + kLeaseLength : Instant{};
  return holds;
}

void Registry::check_watches() {
  std::erase_if(watches_, [this](Watch& watch) {
    if (watch.alive.expired()) return true;
    if (renew(watch)) return false;
    watch.cut();
    return true;
  });
  if (watches_.empty()) checking_.reset();
}

void Registry::audit(const Caller& caller, Event event, std::string_view what,
                     std::function<void(bool)> then) {
  if (cluster_.credentials.secured()) {
    links().trail.record(caller, event, what, std::move(then));
  } else if (then) {
    then(true);
  }
}

void Registry::audit_in(wire::CatalogChange& change, const Caller& caller, Event event,
                        std::string_view what) const {
  if (!cluster_.credentials.secured()) return;
  attach_audit(env_, change, {likeliest(), node_, caller, event, what});
}

}  // namespace comove::users
