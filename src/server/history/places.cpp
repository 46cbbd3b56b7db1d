// The part of History that admits queries, and ends those that nobody waits for.
#include <algorithm>
#include <utility>

#include "history/history.hpp"

namespace comove::history {
namespace {

constexpr Duration kTurnPatience = 10s;

}  // namespace

Answer History::too_many() {
  return {Answer::Status::kUnavailable, "too many history queries at once; try again"};
}

bool History::is_live(const Subject& subject, Version version) {
  return version >= subject.last - kLiveSteps * subject.step;
}

bool History::is_live(const Range& range) {
  return is_live(range, range.to) && range.to - range.from < kLiveRangeSteps * range.step;
}

bool History::has_place(Kind kind) const {
  std::size_t alike = 0;
  std::size_t heavy = 0;
  for (const Query& query : queries_) {
    if (query.kind.live != kind.live) continue;
    ++alike;
    if (query.kind.heavy) ++heavy;
  }
  return alike < kMaxQueries && (!kind.heavy || heavy < kMaxHeavyQueries);
}

std::optional<History::QueryRef> History::begin(Reply reply, Kind kind) {
  if (!has_place(kind)) {
    reply(too_many());
    return {};
  }
  notice_rewinds();
  has_worked_ = true;
  return queries_.insert(queries_.end(),
                         {.reply = std::move(reply), .kind = kind, .rewinds = rewinds_});
}

std::optional<History::QueryRef> History::begin_shared(const std::string& key, Reply reply,
                                                       Kind kind) {
  notice_rewinds();
  Reply to_all = shared_.join(key, std::move(reply));
  const auto begun = to_all.send ? begin(std::move(to_all), kind) : std::nullopt;
  if (begun) (*begun)->shared = true;
  return begun;
}

void History::take_turn(QueryRef query, const Range& rest, std::function<void()> read) {
  // The reading takes this timer's place.
  query->reading = env_.after(kTurnPatience, [this, query] { finish(query, too_many()); });
  const std::int64_t steps = query->kind.live ? 0 : 1 + (rest.to - rest.from) / rest.step;
  query->turn = turnstile_.enter(steps, std::move(read));
}

void History::drop_unwanted() {
  builder_.drop_unwanted();
  // A query's end calls its reply, which may begin another but ends none.
  for (auto next = queries_.begin(); next != queries_.end();) {
    const auto query = next++;
    if (!query->is_lent && !query->reply.is_wanted()) finish(query, unwanted());
  }
}

}  // namespace comove::history
