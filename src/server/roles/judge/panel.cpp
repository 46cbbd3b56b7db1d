#include "roles/judge/panel.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"

namespace comove {
namespace {

constexpr std::size_t kRears = 2;
/// A junior's word holds for the step that follows it, and runs out with the one after.
constexpr int kStepsOfAClaim = 2;

}  // namespace

Panel::Panel(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers)
    : env_(env),
      handlers_(std::move(handlers)),
      juniors_(env,
               {.on_message =
                    [this](const std::string& /*junior*/, const wire::FarmMessage& message) {
                      if (!message.has_published()) throw Error("expected a judge's word");
                      junior_is_first_for_ = kStepsOfAClaim;
                    },
                .on_leave = [this](const std::string& /*junior*/) { junior_is_first_for_ = 0; }}),
      keeps_rear_(cluster.rank(self) < kRears) {
  const auto judges = cluster.with_role(RoleKind::kJudge);
  for (const NodeSpec* judge : judges) judges_.insert(judge->name);
  if (judges.size() <= kRears) return;
  for (std::size_t senior = 0; senior < cluster.rank(self); ++senior) {
    const Dialer::Handlers from_senior{.on_message = [this, senior](wire::Message& message) {
      if (!message.farm().has_report()) throw Error("expected leads");
      if (!keeps_rear_) handlers_.on_leads(senior, message.farm().report());
    }};
    seniors_.push_back(std::make_unique<Dialer>(env, std::vector{judges[senior]->address},
                                                cluster.hello(self.name, wire::Hello::REPORT),
                                                from_senior));
  }
  review_ = env.every(kReviewPeriod, [this] { review(); });
}

void Panel::admit(std::unique_ptr<Link>&& link, const std::string& name) {
  if (!handlers_.is_connected()) throw Error("this judge is cut off from the log");
  juniors_.admit(std::move(link), name);
}

Duty Panel::duty() const {
  if (is_first_ || judges_.size() == 1) return Duty::kFirst;
  const std::size_t before = count_seniors() + (junior_is_first_for_ > 0 ? 1 : 0);
  return before < kRears ? Duty::kSpare : Duty::kStandby;
}

void Panel::note_step(bool is_ahead) {
  note_first(is_ahead);
  has_claimed_ = false;
  junior_is_first_for_ = std::max(junior_is_first_for_ - 1, 0);
}

void Panel::note_first(bool is_first) {
  is_first_ = is_first;
  env_.metrics().set("first_judge", is_first_ ? 1 : 0);
}

void Panel::note_draft() {
  if (!is_first_ || keeps_rear_ || std::exchange(has_claimed_, true)) return;
  const wire::Frame frame = published_frame({}, env_.now());
  for (const auto& senior : seniors_) {
    if (senior->backlog_bytes() == 0) senior->send(frame);
  }
}

void Panel::share_leads(wire::Cliques leads, std::uint32_t searchers) {
  juniors_.broadcast(report_frame(std::move(leads), searchers));
}

std::size_t Panel::count_seniors() const {
  return std::ranges::count_if(seniors_, &Dialer::is_open);
}

void Panel::review() {
  if (!handlers_.is_connected()) juniors_.dismiss_all();
  keeps_rear_ = count_seniors() < kRears;
  handlers_.on_review();
}

}  // namespace comove
