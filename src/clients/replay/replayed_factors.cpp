#include "replay/replayed_factors.hpp"

#include "base/error.hpp"
#include "factors/fit.hpp"

namespace comove {

ReplayedFactors::ReplayedFactors(const std::string& own) {
  if (own.empty()) return;
  auto table = std::make_shared<wire::FactorTable>();
  invariant(table->ParseFromString(own), "a packed table parses");
  own_ = std::move(table);
}

void ReplayedFactors::apply(wire::Step& step, const usual::PastPtr& past) {
  holders_.resize(step.returns_size());
  std::size_t slot = holders_.size() - step.new_symbols_size();
  for (const std::string& name : step.new_symbols()) holders_.at(slot++) = name;
  for (const auto& change : step.reassigned()) holders_.at(change.slot()) = change.symbol();

  const Version next = to_version(step.previous() + step.settings().step_s());
  if (own_ && !remover_) remover_.emplace(own_, next, holders_);
  if (!own_ && past && past->before() != day_) {
    day_ = past->before();
    remover_.emplace(std::make_shared<wire::FactorTable>(factors::fit(*past)), next, holders_);
  }
  step.clear_residuals();
  step.clear_factors_from();
  if (remover_) remover_->apply(step);
}

}  // namespace comove
