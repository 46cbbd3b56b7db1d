#include "roles/gateway/proposal_box.hpp"

#include <utility>

namespace comove {
namespace {

/// Several times what a commit takes.
constexpr Duration kPatience = 12ms;
/// Judges repeat a proposal a little less often than this, so each try finds whoever leads by then.
constexpr Duration kLinkLife = 150ms;

}  // namespace

void ProposalBox::add(wire::Result result) {
  wire::Result& kept = proposals_[result.view()];
  if (result.follows() < kept.follows()) return;
  kept = std::move(result);
  if (check_) return;
  check_ = env_.after(kPatience, [this] {
    check_.reset();
    pass_on();
  });
}

bool ProposalBox::is_pending(const wire::Result& result) const {
  return to_version(result.follows()) >= committed_.last_result(result.view());
}

void ProposalBox::pass_on() {
  for (const auto& [view, result] : proposals_) {
    if (!is_pending(result)) continue;
    if (!leader_) {
      leader_ = dial_leader_({.on_open = [this] { pass_on(); }});
      hang_up_ = env_.after(kLinkLife, [this] { leader_.reset(); });
      return;
    }
    wire::Message message;
    *message.mutable_archive()->mutable_result() = result;
    leader_->send(message);
  }
}

}  // namespace comove
