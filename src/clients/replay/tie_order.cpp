#include "replay/tie_order.hpp"

#include <algorithm>
#include <vector>

#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {

void TieOrder::take(const wire::Record& record, std::span<const Quote> quotes,
                    std::string_view text, std::span<const std::size_t> row_ends) {
  if (record.has_settings()) settings_ = record.settings();
  if (record.seal().has_settings()) settings_ = record.seal().settings();
  if (record.has_seal()) sealed_ = to_version(record.seal().version());
  const wire::QuotesRecord& batch = record.quotes();
  for (const std::uint32_t symbol : batch.new_ids()) ranks_.forget(SymbolId{symbol});
  if (text.empty()) return;
  if (!batch.has_twin() && held_.empty()) return write_(text);

  // A file has no late quotes, so each window is open for as long as it has rows that are held.
  const std::chrono::seconds step = wire::step_of(settings_);
  const Version closed = std::min(sealed_, first_version(written_, {}, step) - step);
  std::string rest;
  std::size_t done = 0;
  const SpreadLimits spreads(settings_.max_spread_e4());
  for (const std::size_t place : ranks_.take(quotes, batch.twin(), settings_, spreads, closed)) {
    const std::size_t begin = place == 0 ? 0 : row_ends[place - 1];
    rest += text.substr(done, begin - done);
    done = row_ends[place];
    // No tie is in a record that had yet to reach this time.
    const auto tie = std::ranges::lower_bound(held_, quotes[place].time, {}, &Held::reached);
    (tie == held_.end() ? rest : tie->text).insert(0, text.substr(begin, done - begin));
  }
  rest += text.substr(done);
  if (batch.has_twin()) note_times(batch, quotes);
  held_.push_back({reached_, std::move(rest)});
  bytes_ += text.size() + sizeof(Held);
  if (bytes_ > max_bytes_) release(max_bytes_ / 2);
}

void TieOrder::note_times(const wire::QuotesRecord& batch, std::span<const Quote> quotes) {
  const auto [oldest, newest] = std::ranges::minmax(quotes, {}, &Quote::time);
  reached_ = std::max(reached_, newest.time);
  const std::uint64_t through = std::exchange(through_[batch.twin().source()], batch.through());
  if (batch.twin().first() <= through && oldest.time <= written_) is_in_doubt_ = true;
}

void TieOrder::release(std::size_t kept_bytes) {
  for (; !held_.empty(); held_.pop_front()) {
    const std::size_t left = bytes_ - held_.front().text.size() - sizeof(Held);
    if (left < kept_bytes) return;
    write_(held_.front().text);
    written_ = held_.front().reached;
    bytes_ = left;
  }
}

}  // namespace comove
