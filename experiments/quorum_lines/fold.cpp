#include "fold.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove::quorum {

Fold::Fold(const std::deque<Batch>& batches, Version first)
    : batches_(batches), settings_(wire::default_settings()), version_(first) {}

void Fold::work_ahead() {
  while (ahead_.batches < batches_.size() &&
         (ahead_.batches == 0 || to_time(batches_[ahead_.batches - 1].reached_ns()) < version_)) {
    add_next();
  }
}

void Fold::add_next() {
  const Batch& batch = batches_[ahead_.batches++];
  ahead_.symbols += batch.new_symbols_size();
  unpack_quotes(batch.packed(), ahead_.symbols, unpacked_);
  ahead_.windows.add(unpacked_, ahead_.symbols, settings_, version_ - 1s);
  ahead_.quotes += unpacked_.size();
}

Part Fold::cut(std::uint64_t through) {
  invariant(at_cut_.batches <= through && through <= batches_.size(), "cuts only move forward");
  if (ahead_.batches > through) ahead_ = at_cut_;
  while (ahead_.batches < through) add_next();

  Part part{.total_quotes = ahead_.quotes};
  for (std::uint64_t i = at_cut_.batches; i < through; ++i) {
    const auto& names = batches_[i].new_symbols();
    part.new_symbols.insert(part.new_symbols.end(), names.begin(), names.end());
  }
  std::vector<Tick> ticks = ahead_.windows.take(version_);
  std::ranges::sort(ticks, {}, &Tick::turn);
  // A book keeps only the sum of the bid and the ask.
  for (const Tick& tick : ticks) {
    part.quotes.push_back({tick.price == 0 ? version_ - 1ns : to_time(tick.time_ns), tick.symbol,
                           Price{tick.price / 2}, Price{tick.price - tick.price / 2}});
  }
  at_cut_ = ahead_;
  version_ += 1s;
  return part;
}

}  // namespace comove::quorum
