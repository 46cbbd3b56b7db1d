#include "log/raft/founding.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

bool any_answer(const wire::LogAnswer& /*answer*/) { return true; }

}  // namespace

bool Founding::has_promised() const {
  return store_.members().stage() != Membership::Stage::kProposed && store_.has_stored_members();
}

bool Founding::is_unanimous(const auto& test) const {
  const auto passes = [&](const auto& answer) { return answer && test(*answer); };
  return std::cmp_equal(std::ranges::count_if(answers_, passes) + 1, store_.members().seats());
}

wire::Lineage Founding::candidate() const {
  if (!is_unanimous(any_answer)) return {};
  if (store_.members().holds_log()) return store_.members().lineage();
  for (const auto& answer : answers_) {
    if (answer && answer->held().identity() != 0) return answer->held();
  }
  return answers_[0] ? answers_[0]->candidate() : wire::new_lineage(lot_);
}

void Founding::describe(wire::LogAnswer& answer) const {
  answer.set_promised(has_promised());
  if (store_.members().stage() == Membership::Stage::kFounded) return;
  *answer.mutable_held() = store_.members().lineage();
  *answer.mutable_candidate() = candidate();
}

void Founding::hear(std::size_t peer, const wire::LogAnswer& answer) {
  Membership& members = store_.members();
  answers_[peer] = answer;
  if (is_unanimous(any_answer)) members.promise();
  const wire::Lineage ours = candidate();
  const auto agrees = [&](const auto& each) { return each.promised() && each.candidate() == ours; };
  if (ours.identity() == 0 || !has_promised() || !is_unanimous(agrees)) return;
  spdlog::info("log: {} founded by {} gateways", wire::format_identity(ours.identity()),
               members.seats());
  wire::Roster roster = members.roster();
  *roster.mutable_lineage() = ours;
  members.learn(roster);
}

}  // namespace comove::log
