#include "roles/gateway/ingest/quote_packer.hpp"

#include <functional>

#include "market/quote_codec.hpp"

namespace comove {

std::string QuotePacker::Task::pack(std::span<const Quote> quotes) {
  std::string packed = pack_quotes(quotes);
  if (!tries_both) return packed;
  std::string compressed = compress_quotes(quotes);
  has_compressed = compressed.size() < packed.size();
  if (has_compressed) return compressed;
  return packed;
}

QuotePacker::Task QuotePacker::plan(std::string_view line) {
  const std::size_t place = std::hash<std::string_view>{}(line) % habits_.size();
  Habit& habit = habits_[place];
  const bool is_trial = habit.batches++ % kBatchesPerTrial == 0;
  return {.habit = place, .tries_both = is_trial || habit.tries_left > 0};
}

void QuotePacker::learn(const Task& done) {
  std::uint32_t& tries_left = habits_[done.habit].tries_left;
  if (done.has_compressed) {
    tries_left = kPatience;
  } else if (done.tries_both && tries_left > 0) {
    --tries_left;
  }
}

}  // namespace comove
