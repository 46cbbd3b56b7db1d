#include "roles/publisher/usher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "screen/address.hpp"

namespace comove::publisher {
namespace {

constexpr std::size_t kKeptDelays = 15;
constexpr Duration kMaxSilence = 3 * Usher::kPeriod;
/// One that fails twice in Usher::kProbation waits for that long, and any other for this.
constexpr Duration kSettlingTime = 2s;
/// A publisher with more than its share of the connections is crowded from kCrowded times those of
/// the emptiest, down to kEven times, each with kSlack more.
constexpr double kCrowded = 1.5;
constexpr double kEven = 1.1;
constexpr double kSlack = 50;
/// Each takes a handshake of about 2 ms elsewhere.
constexpr double kMovesAtOnce = 250;
constexpr std::size_t kMaxBacklogBytes = 4096;

/// Whether a screen would clearly gain by a move.
bool is_clearly_quicker(const wire::NodeStatus& other, const wire::NodeStatus& own) {
  const auto waits_longer = [](const wire::NodeStatus& a, const wire::NodeStatus& b) {
    constexpr Duration kNoticeable = 25ms;
    return a.delay_us() * 1us > 2 * (b.delay_us() * 1us) + kNoticeable;
  };
  if (waits_longer(other, own)) return false;
  return waits_longer(own, other) || is_clearly_steadier(other.vitals(), own.vitals());
}

}  // namespace

Usher::Usher(Env& env, const Cluster& cluster, const NodeSpec& spec, Bulletin& state)
    : env_(env), cluster_(cluster), spec_(spec), state_(state), members_(1) {}

void Usher::accept(std::unique_ptr<Link> link) {
  const auto listener = listeners_.insert(listeners_.end(), std::move(link));
  (*listener)->set_handlers(
      {[](wire::Message&) {}, [this, listener](std::string_view) { listeners_.erase(listener); }});
}

void Usher::note_delay(Duration delay) {
  delays_.push_back(std::clamp<Duration>(delay, 0s, 1min));
  if (delays_.size() > kKeptDelays) delays_.pop_front();
}

void Usher::call_others() {
  for (const NodeSpec* node : cluster_.with_role(RoleKind::kPublisher)) {
    if (node->name == spec_.name) continue;
    Member& member = members_.emplace_back();
    member.address = screen::url_authority({node->address.host, node->http_port});
    member.dialer.emplace(
        env_, std::vector{node->address}, cluster_.hello(spec_.name, wire::Hello::REPORT),
        Dialer::Handlers{
            .on_message = [this, &member](wire::Message& told) { take(member, told.status()); },
            .on_close = [this, &member](std::string_view) { take(member, {}); }});
  }
}

void Usher::take(Member& member, wire::NodeStatus load) {
  const Instant now = member.heard_at = env_.now();
  if (member.load.ready() && !load.ready()) {
    if (member.failed_at && now < *member.failed_at + kProbation) {
      member.trusted_from = now + kProbation;
    }
    member.failed_at = now;
  }
  if (!member.load.ready())
    member.trusted_from = std::max(member.trusted_from, now + kSettlingTime);
  member.load = std::move(load);
}

/// Two thirds must be quicker, so that they have room for the screens of all that are slow.
void Usher::judge(Member& member) {
  std::size_t ready = 0;
  std::size_t quicker = 0;
  for (const Member& other : members_) {
    if (!other.load.ready()) continue;
    ++ready;
    if (is_clearly_quicker(other.load, member.load)) ++quicker;
  }
  if (!member.load.ready() || quicker == 0 || (3 * quicker < 2 * ready && quicker + 1 < ready)) {
    return member.slow_since.reset();
  }
  if (!member.slow_since) member.slow_since = env_.now();
  if (env_.now() >= *member.slow_since + kSlowFor) member.trusted_from = env_.now() + kProbation;
}

bool Usher::is_fit(const Member& member) const {
  return member.load.ready() && !member.slow_since && env_.now() >= member.trusted_from;
}

void Usher::tick(bool is_ready) {
  const Instant now = env_.now();
  if (now < due_ || (listeners_.empty() && !state_.counts->takes_advice)) return;
  due_ = now + kPeriod;
  if (!stillness_) stillness_.emplace(env_);
  if (members_.size() == 1 && state_.counts->takes_advice) call_others();

  wire::Message message;
  wire::NodeStatus& load = *message.mutable_status();
  load.set_ready(is_ready);
  load.set_streams(state_.counts->connections);
  // One pause is no reason to move, however long. So it counts only while there are further ones.
  const float still = std::min(stillness_->share(), stillness_->share({2 * kPeriod}));
  load.mutable_vitals()->set_still(still);
  if (std::vector delays(delays_.begin(), delays_.end()); !delays.empty()) {
    std::ranges::sort(delays);
    load.set_delay_us(delays[(delays.size() - 1) / 2] / 1us);
  }
  for (const auto& listener : listeners_) {
    if (listener->backlog_bytes() < kMaxBacklogBytes) listener->send(message);
  }
  take(members_.front(), load);

  for (Member& member : members_) {
    if (now > member.heard_at + kMaxSilence) take(member, {});
  }
  for (Member& member : members_) judge(member);
  const bool was_advising = std::exchange(state_.advice, advise()) != nullptr;
  if (state_.advice && !was_advising) {
    spdlog::info("this publisher is {}, so it has screens move to others",
                 is_thinning_ ? "crowded" : "slow");
  }
}

std::shared_ptr<const Advice> Usher::advise() {
  const Member& own = members_.front();
  const double held = own.load.streams();
  const bool is_slow = own.slow_since && env_.now() >= *own.slow_since + kSlowFor;
  double connections = held;
  double fewest = held;
  double sharers = is_slow ? 0 : 1;
  std::vector<const Member*> others;
  for (const Member& member : members_) {
    if (&member == &own || !is_fit(member)) continue;
    others.push_back(&member);
    connections += member.load.streams();
    fewest = std::min<double>(fewest, member.load.streams());
    ++sharers;
  }
  const double share = connections / std::max(sharers, 1.0);
  is_thinning_ =
      !is_slow && held > share && held > (is_thinning_ ? kEven : kCrowded) * fewest + kSlack;
  if (!own.load.ready() || held == 0 || (!is_slow && !is_thinning_)) return nullptr;

  // What we know is a second old, and others send screens too. So half the way is enough.
  const double moves = std::min(kMovesAtOnce, is_slow ? held : (held - share) / 2);
  Advice advice{.number = ++rounds_, .share = moves / held};
  for (const Member* other : others) {
    // A screen can go only where its other connection is not, so a slow publisher names them all.
    const double room = std::max(share - other->load.streams(), is_slow ? 1.0 : 0.0);
    if (room > 0) advice.places.push_back({other->address, room});
  }
  return advice.places.empty() ? nullptr : std::make_shared<const Advice>(std::move(advice));
}

}  // namespace comove::publisher
