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

void Audience::Round::begin(Instant by) {
  if (!deadline) {
    deadline = by;
  } else if (at > 0 && !again) {
    again = by;
  }
}

Handle Audience::seat(const Subscription& subscription, Wake wake) {
  const Wish& wish = subscription.wish();
  auto row = std::ranges::find_if(rows_, [&](const Row& each) {
    return each.view == wish.view && each.form == wish.form && each.spare == wish.spare;
  });
  if (row == rows_.end()) row = rows_.insert(row, {wish.view, wish.form, wish.spare});
  return std::make_shared<Seat>(*row, subscription, std::move(wake));
}

void Audience::take(BulletinPtr bulletin, Instant now) {
  round_ = nullptr;
  rows_.remove_if([](const Row& row) { return row.free.size() == row.seats.size(); });
  for (Row& row : rows_) {
    const Instant deadline = now + (row.spare ? kPatience : 0s);
    const Channel* before = channel_of(row, *bulletin_);
    const Channel* channel = channel_of(row, *bulletin);
    if (channel != nullptr &&
        (before == nullptr || channel->newest_shown(row.form) != before->newest_shown(row.form))) {
      row.result.begin(deadline);
    }
    // A visit to a crowd misses the cache at every step, so it is not made without a reason.
    const bool is_current =
        channel != nullptr && channel->is_current(bulletin->moment(now), row.form);
    if (!std::exchange(row.was_current, is_current) || !is_current || channel != before ||
        bulletin->settings != bulletin_->settings || now >= row.quiet_until) {
      row.rest.begin(deadline + 2 * kPatience);
    }
  }
  bulletin_ = std::move(bulletin);
}

const Channel* Audience::channel_of(const Row& row, const Bulletin& bulletin) {
  if (!bulletin.settings) return nullptr;
  const Topic* topic =
      bulletin.find(row.view.empty() ? bulletin.settings->views(0).name() : row.view);
  return topic != nullptr ? topic->channel.get() : nullptr;
}

bool Audience::choose() {
  for (Row& row : rows_) {
    for (Round* round : {&row.result, &row.rest}) {
      if (!round->deadline || (round_ != nullptr && round_->deadline <= round->deadline)) continue;
      row_ = &row;
      round_ = round;
    }
  }
  return round_ != nullptr;
}

bool Audience::serve_next() {
  if (round_ == nullptr && !choose()) return false;
  const bool is_urgent = round_ == &row_->result;
  if (!is_urgent && round_->at == 0) row_->quiet_until = Instant::max();
  const Seat* seat = row_->seats[round_->at++];
  if (round_->at == row_->seats.size()) {
    *round_ = {.deadline = round_->again};
    round_ = nullptr;
  }
  if (seat != nullptr) seat->wake(is_urgent);
  return true;
}

}  // namespace comove::publisher
