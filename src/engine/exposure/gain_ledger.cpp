#include "exposure/gain_ledger.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

namespace comove::risk {
namespace {

/// The first multiple of the period that is not earlier.
Version end_of(Version version, std::chrono::seconds period) {
  return version + (period - version.time_since_epoch() % period) % period;
}

}  // namespace

void GainLedger::take(const wire::Step& step) {
  const MovesPtr moves = reader_.take(step);
  mark(moves->version);
  last_ = moves->version;
  if (moves->numbering->lineage != numbering_->lineage) settle();
  numbering_ = moves->numbering;
  totals_.resize(moves->changes.size());
  for (std::size_t number = 0; number < totals_.size(); ++number) {
    totals_[number].all += moves->changes[number].size();
    totals_[number].gaps += moves->changes[number].gap();
  }
  for (const AccountPtr& account : std::exchange(unbegun_, {}))
    account->corrections_.emplace(last_ - 1s);
  if (moves->undoings.empty()) return;
  for (const AccountPtr& account : accounts_) undo(*account, *moves);
}

void GainLedger::undo(Account& account, const StepMoves& moves) {
  moves.for_each_undone(account.holdings_, [&](Account::Holding& holding, const Undoing& undoing) {
    const Amount extra =
        account.corrections_->undo(holding.key, holding.value, undoing, moves.version);
    holding.basis -= extra.all;
    account.gap_basis_ -= extra.gaps;
  });
}

void GainLedger::mark(Version next) {
  if (last_ == Version{} || end_of(last_, 1min) >= next) return;
  for (const AccountPtr& account : accounts_) {
    if (account->period_ == 0s || end_of(last_, account->period_) >= next) continue;
    const double gain = sums(*account).gain;
    if (gain != (account->marks_.empty() ? 0 : account->marks_.back().gain)) {
      account->marks_.push_back({end_of(last_, account->period_), gain});
    }
  }
}

void GainLedger::open(const AccountPtr& account, const Positions& positions) {
  std::vector<Account::Holding>& holdings = account->holdings_;
  holdings.reserve(positions.size());
  for (const Position& position : positions) {
    if (holdings.empty() || holdings.back().key != position.key) holdings.push_back({position.key});
    holdings.back().value += position.value;
  }
  shift(*account, 1);
  accounts_.push_back(account);
  unbegun_.push_back(account);
}

void GainLedger::trade(Account& account, std::uint64_t key, double value) {
  auto holding = std::ranges::lower_bound(account.holdings_, key, {}, &Account::Holding::key);
  if (holding == account.holdings_.end() || holding->key != key) {
    holding = account.holdings_.insert(holding, {key});
  }
  if (account.corrections_ && reader_.has_jumped(key)) {
    account.corrections_->trade(key, holding->value, value, last_);
  } else if (account.corrections_) {
    account.corrections_->forget(key);
  }
  holding->number = numbering_->of(key);
  const Total& total = totals_[holding->number];
  holding->basis += (value - holding->value) * total.all;
  account.gap_basis_ += (value - holding->value) * total.gaps;
  holding->value = value;
}

void GainLedger::sweep() {
  std::erase_if(accounts_, [](const AccountPtr& account) { return account.use_count() == 1; });
}

void GainLedger::absorb(GainLedger& other) {
  other.settle();
  reader_.absorb(other.reader_);
  last_ = std::max(last_, other.last_);
  symbols_.merge(other.symbols_);
  for (const AccountPtr& account : other.accounts_) shift(*account, 1);
  std::ranges::move(other.accounts_, std::back_inserter(accounts_));
  other.accounts_.clear();
  std::ranges::copy(std::exchange(other.unbegun_, {}), std::back_inserter(unbegun_));
}

void GainLedger::look_up(Account& account) const {
  if (account.numbers_ == totals_.size()) return;
  account.numbers_ = totals_.size();
  for (Account::Holding& holding : account.holdings_) {
    if (holding.number == 0) holding.number = numbering_->of(holding.key);
  }
}

void GainLedger::shift(Account& account, double sign) const {
  look_up(account);
  for (Account::Holding& holding : account.holdings_) {
    holding.basis += sign * holding.value * totals_[holding.number].all;
    account.gap_basis_ += sign * holding.value * totals_[holding.number].gaps;
  }
}

void GainLedger::settle() {
  for (const AccountPtr& account : accounts_) {
    shift(*account, -1);
    account->numbers_ = 0;
    for (Account::Holding& holding : account->holdings_) {
      if (holding.number != 0)
        symbols_.try_emplace(holding.key, numbering_->symbols[holding.number]);
      holding.number = 0;
    }
  }
  totals_.assign(1, {});
}

GainLedger::Sums GainLedger::sums(Account& account) {
  look_up(account);
  double gain = 0;
  double gaps = 0;
  Stake stake;
  for (const Account::Holding& holding : account.holdings_) {
    const Total& total = totals_[holding.number];
    gain += holding.value * total.all - holding.basis;
    gaps += holding.value * total.gaps;
    stake.size += holding.value != 0 ? 1 : 0;
    stake.net += holding.value;
    stake.gross += std::abs(holding.value);
  }
  return {kReturnUnit * gain, kReturnUnit * (gaps - account.gap_basis_), stake};
}

std::vector<GainLedger::Name> GainLedger::names(Account& account) {
  look_up(account);
  std::vector<Name> names;
  names.reserve(account.holdings_.size());
  for (const auto& [key, value, basis, number] : account.holdings_) {
    const auto earlier = number == 0 ? symbols_.find(key) : symbols_.end();
    names.push_back({key, earlier != symbols_.end() ? earlier->second : numbering_->symbols[number],
                     kReturnUnit * (value * totals_[number].all - basis), value});
  }
  return names;
}

std::vector<Account::Mark> GainLedger::series(Account& account, std::chrono::seconds every,
                                              Version now) {
  std::vector<Account::Mark> series;
  const auto add = [&](Version version, double gain) {
    version = std::min(end_of(version, every), now);
    if (series.empty() || series.back().version != version) series.push_back({version});
    series.back().gain = gain;
  };
  for (const auto& [version, gain] : account.marks_) add(version, gain);
  const double gain = sums(account).gain;
  if (gain != (series.empty() ? 0 : series.back().gain)) add(last_, gain);
  add(now, gain);
  return series;
}

}  // namespace comove::risk
