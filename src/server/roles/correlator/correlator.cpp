#include "roles/correlator/correlator.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "base/memory.hpp"
#include "catalog/list_view.hpp"
#include "farm/shedding.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// How soon a slow caller is looked at again.
constexpr Duration kDrainCheck = 20ms;
/// By then the lane has let go of the stripe of a view that has gone or shrunk.
constexpr Duration kReleaseDelay = 500ms;
/// Beyond this many, waking the threads costs a small market more than they save.
constexpr unsigned kMaxThreads = 8;

/// The correlators of a machine all work at the same moment, so they divide its cores.
unsigned count_threads(const Env& env, const Cluster& cluster, const NodeSpec& node) {
  const auto neighbours = std::ranges::count(cluster.addresses(RoleKind::kCorrelator),
                                             node.address.host, &Address::host);
  return std::min<unsigned>((env.cores() + neighbours - 1) / neighbours, kMaxThreads);
}

/// Whether a version's groups pass through the node's machine on their way to the screens.
bool shares_machine_with_results(const Cluster& cluster, const NodeSpec& node) {
  return std::ranges::any_of(cluster.nodes, [&](const NodeSpec& other) {
    return other.address.host == node.address.host &&
           (other.role == RoleKind::kGateway || other.role == RoleKind::kJudge ||
            other.role == RoleKind::kPublisher);
  });
}

std::set<std::string> name_judges(const Cluster& cluster) {
  std::set<std::string> names;
  for (const NodeSpec* judge : cluster.with_role(RoleKind::kJudge)) names.insert(judge->name);
  return names;
}

StripeId stripe_of(const Cluster& cluster, const NodeSpec& node) {
  const std::uint32_t stripes = cluster.tuning.stripes;
  return {static_cast<std::uint32_t>(cluster.rank(node) % stripes), stripes};
}

wire::Frame encode_update(wire::StripeUpdate update) {
  wire::Message message;
  *message.mutable_farm()->mutable_stripe_update() = std::move(update);
  return wire::encode(message);
}

}  // namespace

Correlator::Correlator(Env& env, const Cluster& cluster, const NodeSpec& node)
    : env_(env),
      id_(stripe_of(cluster, node)),
      judges_(name_judges(cluster)),
      crew_(count_threads(env, cluster, node)),
      courtesy_(env, [this] { work(); }),
      follower_(env, cluster, node.name, log_handlers(shares_machine_with_results(cluster, node))),
      lane_(env.make_lane("stripe")) {
  if (!shares_machine_with_results(cluster, node)) return;
  places_ = std::make_unique<CatalogClient>(
      env, cluster, node.name, std::vector{lists::kPlacePrefix}, [this](const auto&) {
        courtesy_.note_list_views(
            std::ranges::distance(places_->copy().starting_with(lists::kPlacePrefix)));
      });
}

LogFollower::Handlers Correlator::log_handlers(bool shares_machine) {
  LogFollower::Handlers handlers{
      .on_restart = [this] { steps_ = {}; },
      .on_step = [this](const wire::Step& step, bool more) { take_step(step, more); },
      .on_rewind = [this] { drop_everything(); },
      .judges_age = false};
  if (shares_machine) {
    handlers.on_result = [this](const wire::Result& result) { courtesy_.note_result(result); };
    // Without this only whole results come, and the courtesy never holds anything back.
    handlers.on_graph = [](const wire::GraphReport& /*report*/) {};
  }
  return handlers;
}

void Correlator::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::STRIPES) throw Error("a correlator serves only its stripe");
  if (callers_.size() >= kMaxCallers) throw Error("a correlator serves {} callers", kMaxCallers);
  const CallerId caller = next_caller_++;
  link->set_handlers({.on_message = [=, this](wire::Message& message) { receive(caller, message); },
                      .on_close = [=, this](std::string_view) { callers_.erase(caller); }});
  callers_.emplace(caller, Caller{std::move(link), judges_.contains(hello.name())});
  for (const auto& view : views_) view->again_from = Version{};
  work();
}

void Correlator::describe(wire::NodeStatus& status) const {
  const auto windows = steps_.tape().windows();
  const auto allowance =
      Backlog::kMaxInTurn * (windows.empty() ? 0s : wire::step_of(windows[0]->settings()));
  const bool behind =
      follower_.newest() - computed_ > allowance && (computing_ || !steps_.is_filled());
  status.set_ready(follower_.is_connected() && !behind);
  status.set_state(!follower_.is_connected() ? "no gateway" : behind ? "catching up" : "ready");
  status.set_version(count(computed_));
  status.set_detail(
      fmt::format("stripe {} of {}, {} callers", id_.index + 1, id_.count, callers_.size()));
  follower_.describe_objection(status);
}

void Correlator::take_step(const wire::Step& step, bool more) {
  const auto windows = steps_.push(step, more);
  if (windows.empty()) return;

  std::vector<std::shared_ptr<View>> views;
  for (const WindowPtr& window : windows) {
    const std::string& name = window->view().name();
    const auto known = std::ranges::find(views_, name, &View::name);
    // A follower that starts afresh may give the newest version again.
    const bool continues = known != views_.end() && (*known)->newest < window->version();
    if (!continues) spdlog::info("computing view {} from version {}", name, step.version());
    View& view = *views.emplace_back(
        continues ? *known
                  : std::make_shared<View>(View{
                        .name = name, .first = window->version(), .stripe = Stripe(id_, crew_)}));
    view.newest = window->version();
    view.backlog.push(window);
  }
  if (views.size() < views_.size() || step.returns_size() < slots_) {
    release_ = env_.after(kReleaseDelay, [this] { lane_->post(release_free_memory, [] {}); });
  }
  slots_ = step.returns_size();
  views_ = std::move(views);
  idle_ = nullptr;
  unprepared_.clear();
  respite_.note_step(step, env_.now());
  if (!more && !step.in_turn()) courtesy_.note_step(step);
  work();
}

/// The callers dial again, and so learn that what they have from this node no longer holds.
void Correlator::drop_everything() {
  steps_ = {};
  views_.clear();
  unprepared_.clear();
  callers_.clear();
  computed_ = {};
}

void Correlator::receive(CallerId caller, const wire::Message& message) {
  if (!message.farm().has_snapshot_request()) {
    throw Error("a correlator takes only requests for snapshots");
  }
  const wire::SnapshotRequest& request = message.farm().snapshot_request();
  const auto view = std::ranges::find(views_, request.view(), &View::name);
  if (view == views_.end()) return;
  if (request.again_from() == 0) {
    std::erase((*view)->current, caller);
  } else if (callers_.at(caller).link->backlog_bytes() <= kMaxCallerBacklogBytes) {
    // A caller that has yet to drain would miss the version again. It repeats its request.
    (*view)->again_from =
        std::min((*view)->again_from.value_or(Version::max()), to_version(request.again_from()));
  }
  work();
}

void Correlator::work() {
  if (computing_) return;
  for (const auto& view : views_) {
    // A judge that has just started needs every graph of history that still awaits its result, and
    // a snapshot gives only the newest. The other callers ignore what they have already.
    const std::optional<Version> from = std::exchange(view->again_from, std::nullopt);
    if (from && view->backlog.rewind(*from)) view->stripe = Stripe(id_, crew_);
    send_snapshots(*view);
  }
  if (const Instant now = env_.now(); now < respite_.until()) {
    rested_ = env_.after(respite_.until() - now, [this] { work(); });
    return;
  }
  if (const auto view = most_urgent()) return compute(view);
  if (!unprepared_.empty()) prepare(unprepared_.back());
}

/// The view whose callers have had nothing new for longest, so that none starves when the node is
/// behind. Among equals a running view comes before one that must be built, and then the settings'
/// order decides. Null if no window waits, other than for the courtesy.
std::shared_ptr<Correlator::View> Correlator::most_urgent() const {
  const auto is_due = [&](const View& view) {
    return view.backlog.size() > (courtesy_.holds(view.name) ? 1 : 0);
  };
  const auto rank = [&](const std::shared_ptr<View>& view) {
    const WindowPtr& last = view->stripe.window();
    return std::tuple(!is_due(*view), last ? last->version() : view->first, !last);
  };
  const auto view = std::ranges::min_element(views_, {}, rank);
  return view != views_.end() && is_due(**view) ? *view : nullptr;
}

/// Does one short piece of the next step's work, so that a step which comes early hardly waits.
void Correlator::prepare(const std::shared_ptr<View>& view) {
  const auto did_any = std::make_shared<bool>();
  computing_ = true;
  lane_->post([=] { *did_any = view->stripe.prepare(); },
              [=, this] {
                computing_ = false;
                if (!*did_any) std::erase(unprepared_, view);
                work();
              });
}

void Correlator::compute(const std::shared_ptr<View>& view) {
  const std::size_t waiting = view->backlog.size();
  const WindowPtr window = view->backlog.take();
  env_.metrics().add("correlator_skipped_versions", waiting - view->backlog.size() - 1);
  const auto frame = std::make_shared<wire::Frame>();
  computing_ = true;
  lane_->post(
      [=] {
        let_shed(Shed::kGraphs, window->instruments());
        wire::StripeUpdate update = view->stripe.advance(window);
        const bool is_snapshot = update.base() == 0;
        *frame = encode_update(std::move(update));
        view->snapshot = is_snapshot ? *frame : nullptr;
      },
      [=, this, started = env_.now()] {
        computing_ = false;
        if (std::ranges::find(views_, view) != views_.end()) {
          computed_ = window->version();
          if (view->again_from == computed_) view->again_from.reset();
          send_flips(*view, *frame);
        }
        respite_.note_work(started, env_.now());
        env_.metrics().time("correlate", env_.now() - started);
        env_.metrics().add("correlator_flip_bytes", (*frame)->size());
        idle_ = env_.after(kPrepareDelay, [this] {
          unprepared_ = views_;
          work();
        });
        work();
      });
}

void Correlator::send_flips(View& view, const wire::Frame& frame) {
  std::erase_if(view.current, [&](CallerId caller) {
    const auto found = callers_.find(caller);
    return found == callers_.end() ||
           !found->second.watch.keeps_up(*found->second.link, env_.now());
  });
  for (const CallerId caller : view.current) send({caller, frame});
}

/// No whole result waits for a caller that is not a judge. So a crash's flips, which fill the
/// network for a while, go to the judges first, and the other callers' frames wait their turn.
void Correlator::send(const Parcel& parcel) {
  const bool is_small = parcel.frame->size() <= kMaxCallerBacklogBytes;
  if (callers_.at(parcel.to).is_judge || (held_.empty() && is_small)) return deliver(parcel);
  held_.push_back(parcel);
  if (held_.size() == 1) send_held_by(env_.now() + kMaxHold);
}

void Correlator::deliver(const Parcel& parcel) {
  Caller& caller = callers_.at(parcel.to);
  if (parcel.is_catch_up) return caller.watch.catch_up(*caller.link, parcel.frame);
  caller.link->send(parcel.frame);
}

void Correlator::send_held_by(Instant deadline) {
  const auto is_receiving = [](const auto& caller) {
    return caller.second.is_judge && caller.second.link->backlog_bytes() > 0;
  };
  if (env_.now() < deadline && std::ranges::any_of(callers_, is_receiving)) {
    hold_ = env_.after(kDrainCheck, [=, this] { send_held_by(deadline); });
    return;
  }
  for (const Parcel& parcel : std::exchange(held_, {})) {
    if (callers_.contains(parcel.to)) deliver(parcel);
  }
}

void Correlator::send_snapshots(View& view) {
  if (!view.stripe.window()) return;
  std::erase_if(view.current, [&](CallerId caller) { return !callers_.contains(caller); });
  for (const auto& [caller, entry] : callers_) {
    if (std::ranges::find(view.current, caller) != view.current.end()) continue;
    if (!entry.watch.has_drained(*entry.link)) {
      retry_ = env_.after(kDrainCheck, [this] { work(); });
      continue;
    }
    if (!view.snapshot) {
      view.snapshot = encode_update(view.stripe.snapshot());
    }
    send({.to = caller, .frame = view.snapshot, .is_catch_up = true});
    view.current.insert(entry.is_judge ? view.current.begin() : view.current.end(), caller);
    env_.metrics().add("correlator_snapshots", 1);
  }
}

}  // namespace comove
