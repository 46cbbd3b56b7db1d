#include "roles/publisher/audience.hpp"

#include <algorithm>
#include <utility>

namespace comove::publisher {

class Audience::Seat {
 public:
  Seat(Row& row, const Subscription& subscription, Wake wake)
      : row_(row), subscription_(subscription), wake_(std::move(wake)) {
    row.quiet_until = {};
    if (row.free.empty()) {
      number_ = row.seats.size();
      row.seats.push_back(this);
    } else {
      number_ = row.free.back();
      row.free.pop_back();
      row.seats[number_] = this;
    }
  }
  Seat(const Seat&) = delete;
  Seat& operator=(const Seat&) = delete;
  ~Seat() {
    row_.seats[number_] = nullptr;
    row_.free.push_back(number_);
  }

  void wake(bool is_urgent) const {
    wake_(is_urgent);
    row_.quiet_until = std::min(row_.quiet_until, subscription_.quiet_until());
  }

 private:
  Row& row_;
  const Subscription& subscription_;
  std::size_t number_ = 0;
  Wake wake_;
};

void Audience::begin(Row& row, Round& round, Instant by) {
  if (!round.deadline) {
    round.deadline = by;
    due_.emplace(by, std::pair{&row, &round});
  } else if (round.at > 0 && !round.again) {
    round.again = by;
  }
}

Handle Audience::seat(const Subscription& subscription, Wake wake) {
  const Wish& wish = subscription.wish();
  const std::string view = wish.watch ? std::string{} : wish.view;
  auto row = std::ranges::find_if(rows_, [&](const Row& each) {
    return each.watch == wish.watch && each.view == view && each.form == wish.form &&
           each.spare == wish.spare;
  });
  if (row == rows_.end()) row = rows_.insert(row, {view, wish.form, wish.spare, wish.watch});
  return std::make_shared<Seat>(*row, subscription, std::move(wake));
}

void Audience::take(BulletinPtr bulletin, Instant now) {
  const bool has_ticked = bulletin->ticks != bulletin_->ticks;
  const bool was_silent = bulletin_->unseen_pause() > 0s;
  if (has_ticked) {
    rows_.remove_if([](const Row& row) {
      return row.free.size() == row.seats.size() && !row.result.deadline && !row.rest.deadline;
    });
  }
  for (Row& row : rows_) {
    // Results of list views come in many bulletins, each of which is news to few rows.
    const bool is_redone = row.watch && bulletin->in_slot(row.slot) != bulletin_->in_slot(row.slot);
    if (row.watch && !is_redone && !has_ticked && !was_silent) continue;
    const Instant deadline = now + (row.spare ? kPatience : 0s);
    const Channel* before = channel_of(row, *bulletin_);
    const Channel* channel = channel_of(row, *bulletin);
    if (channel != nullptr &&
        (before == nullptr || channel->newest_shown(row.form) != before->newest_shown(row.form))) {
      begin(row, row.result, deadline);
    }
    // A visit to a crowd misses the cache at every step, so it is not made without a reason.
    const bool is_current =
        channel != nullptr && channel->is_current(bulletin->moment(now), row.form);
    const bool is_resettled = std::exchange(row.settings_changes, bulletin->settings_changes) !=
                              bulletin->settings_changes;
    if (!std::exchange(row.was_current, is_current) || !is_current || channel != before ||
        is_redone || is_resettled || was_silent || now >= row.quiet_until) {
      begin(row, row.rest, deadline + 2 * kPatience);
    }
  }
  bulletin_ = std::move(bulletin);
}

const Channel* Audience::channel_of(const Row& row, const Bulletin& bulletin) {
  if (!bulletin.settings) return nullptr;
  const std::string& first = bulletin.settings->views(0).name();
  const Topic* topic =
      row.watch ? bulletin.find(*row.watch) : bulletin.find(row.view.empty() ? first : row.view);
  return topic != nullptr ? topic->channel.get() : nullptr;
}

bool Audience::serve_next() {
  if (due_.empty()) return false;
  const auto [row, round] = due_.begin()->second;
  const bool is_urgent = round == &row->result;
  if (!is_urgent && round->at == 0) row->quiet_until = Instant::max();
  const Seat* seat = row->seats[round->at++];
  if (round->at == row->seats.size()) {
    due_.erase(due_.begin());
    if (const auto again = std::exchange(*round, {}).again) begin(*row, *round, *again);
  }
  if (seat != nullptr) seat->wake(is_urgent);
  return true;
}

}  // namespace comove::publisher
