#include "roles/gateway/serving/proposal_box.hpp"

#include <utility>

#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Several times what a commit takes.
constexpr Duration kPatience = 12ms;

void put(wire::ArchiveMessage& message, const wire::Result& result) {
  *message.mutable_result() = result;
}
void put(wire::ArchiveMessage& message, const wire::GraphReport& report) {
  *message.mutable_graph() = report;
}

}  // namespace

void ProposalBox::add(wire::Result result) {
  wire::Result& kept = views_[result.view()].result;
  if (result.follows() < kept.follows()) return;
  kept = std::move(result);
  check_soon();
}

void ProposalBox::add(const wire::GraphReport& report) {
  if (wire::find_view(committed_.settings(), report.view()) == nullptr) return;
  auto& reports = views_[report.view()].reports;
  reports.try_emplace(to_version(report.version()), report);
  if (reports.size() > wire::kMaxPendingGraphs) reports.erase(reports.begin());
  check_soon();
}

void ProposalBox::follow(std::uint64_t term) {
  if (std::exchange(term_, term) == term || !leader_) return;
  leader_.reset();
  check_soon();
}

void ProposalBox::check_soon() {
  if (check_) return;
  check_ = env_.after(kPatience, [this] {
    check_.reset();
    pass_on();
  });
}

void ProposalBox::pass_on() {
  const bool was_dialled = leader_ != nullptr;
  for_each([&](const auto& proposal) {
    if (was_dialled) {
      wire::Message message;
      put(*message.mutable_archive(), proposal);
      leader_->send(message);
    } else if (!leader_) {
      leader_ = dial_leader_({.on_open = [this] { pass_on(); }});
    }
  });
}

}  // namespace comove
