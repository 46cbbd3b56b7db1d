#include "roles/publisher/usher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace comove::publisher {
namespace {

constexpr std::size_t kKeptDelays = 15;
constexpr Duration kMaxSilence = 3 * Usher::kPeriod;
/// One that fails twice in Usher::kProbation waits for that long, and any other for this.
constexpr Duration kSettlingTime = 2s;
/// A publisher with more than its share of the connections is crowded from kCrowded times those of
/// the emptiest, down to kEven times, each with kSlack more.
constexpr double kCrowded = 1.3;
constexpr double kEven = 1.1;
constexpr double kSlack = 50;
/// A crowd is arriving while all connections grow by this factor, and kSlack, in a second.
constexpr double kRush = 1.02;
/// Each takes a handshake of about 2 ms elsewhere.
constexpr double kMovesAtOnce = 250;
constexpr std::size_t kMaxBacklogBytes = 4096;
/// Shared hosts often steal less, and a screen's second link hides that.
constexpr float kTooStill = 0.15F;

/// Whether a screen would clearly gain by a move.
bool is_clearly_quicker(const wire::NodeStatus& other, const wire::NodeStatus& own) {
  const auto waits_longer = [](const wire::NodeStatus& a, const wire::NodeStatus& b) {
    constexpr Duration kNoticeable = 50ms;
    return a.delay_us() * 1us > 2 * (b.delay_us() * 1us) + kNoticeable;
  };
  if (waits_longer(other, own)) return false;
  return waits_longer(own, other) ||
         (own.vitals().still() >= kTooStill && is_clearly_steadier(other.vitals(), own.vitals()));
}

}  // namespace

Usher::Usher(Env& env, const Cluster& cluster, const NodeSpec& spec, Bulletin& state)
    : env_(env),
      cluster_(cluster),
      spec_(spec),
      state_(state),
      homes_(std::make_shared<const Homes>(cluster, spec.name)),
      members_(1) {}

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
  const auto nodes = cluster_.with_role(RoleKind::kPublisher);
  for (std::size_t place = 0; place < nodes.size(); ++place) {
    if (place == homes_->own()) continue;
    Member& member = members_.emplace_back();
    member.place = place;
    member.dialer.emplace(
        env_, std::vector{nodes[place]->address}, cluster_.hello(spec_.name, wire::Hello::REPORT),
        Dialer::Handlers{
            .on_message = [this, &member](wire::Message& told) { take(member, told.status()); },
            .on_close = [this, &member](std::string_view) { take(member, {}); }});
  }
}

void Usher::take(Member& member, wire::NodeStatus load) {
  const Instant now = member.heard_at = env_.now();
  if (member.load.ready() && !load.ready()) {
    if (member.failed_at && now < *member.failed_at + kProbation) {
      member.trusted_from = std::max(member.trusted_from, now + kProbation);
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
  const Instant now = env_.now();
  if (!member.slow_since) member.slow_since = now;
  const bool is_on_probation = member.probation > 0s && now < member.trusted_from;
  if (!is_on_probation && now < *member.slow_since + kSlowFor) return;
  if (now >= member.trusted_from + kLongestProbation) member.probation = {};
  if (now >= member.trusted_from || member.probation == 0s) {
    member.probation = std::clamp(2 * member.probation, kProbation, kLongestProbation);
  }
  member.trusted_from = now + member.probation;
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
  const float still = std::min(stillness_->share({kVitalsSpan, kVitalsSpan / 2}),
                               stillness_->share({kVitalsSpan / 2}));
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
  // A crowd that is still arriving evens itself out, and needs the handshakes that moves would
  // take.
  const double all =
      std::accumulate(members_.begin(), members_.end(), 0.0,
                      [](double sum, auto& each) { return sum + each.load.streams(); });
  if (all > kRush * std::exchange(all_connections_, all) + kSlack)
    rush_until_ = env_.now() + 2 * kPeriod;
  is_thinning_ = !is_slow && env_.now() >= rush_until_ && held > share &&
                 held > (is_thinning_ ? kEven : kCrowded) * fewest + kSlack;
  if (!own.load.ready() || held == 0 || (!is_slow && !is_thinning_)) return nullptr;

  // What we know is a second old, and others send screens too. So half the way is enough.
  const double moves = std::min(kMovesAtOnce, is_slow ? held : (held - share) / 2);
  const auto advice = std::make_shared<Advice>();
  advice->number = ++rounds_;
  advice->homes = homes_;
  is_slow ? advice->shares.fill(moves / held) : apportion(*advice, moves, held);
  for (const Member* other : others) {
    // A screen can go only where its other connection is not, so a slow publisher names them all.
    const double room = std::max(share - other->load.streams(), is_slow ? 1.0 : 0.0);
    if (room > 0) advice->places.push_back({other->place, room});
  }
  return advice->places.empty() ? nullptr : advice;
}

/// It goes by what the last advice has seen. Some cannot go where there is room, so each kind
/// leaves a part of the moves to the next.
void Usher::apportion(Advice& advice, double moves, double held) const {
  constexpr double kLeastLeft = 0.1;
  if (!state_.advice) {
    advice.shares = {moves / held, moves / held, 0};
    return;
  }
  for (std::size_t kind = 0; kind < Advice::kKinds; ++kind) {
    const double seen = state_.advice->seen.at(kind);
    advice.shares.at(kind) = std::min(1.0, moves / std::max(seen, 1.0));
    moves = std::max(moves - seen, moves * kLeastLeft);
  }
}

}  // namespace comove::publisher
