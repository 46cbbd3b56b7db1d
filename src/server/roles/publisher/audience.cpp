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

void Audience::begin_result(Row& row) {
  begin(row, row.result, taken_at_ + (row.spare ? kPatience : 0s));
  row.term.reset();
}

Audience::Row& Audience::row_for(const Wish& wish) {
  if (wish.watch) {
    list_rows_.resize(std::max(list_rows_.size(), wish.watch->slot + 1));
    std::unique_ptr<Row>& row = list_rows_[wish.watch->slot][wish.spare ? 1 : 0];
    if (!row) row = std::make_unique<Row>(Row{{}, wish.form, wish.spare, wish.watch});
    return *row;
  }
  const auto row = std::ranges::find_if(market_rows_, [&](const Row& each) {
    return each.view == wish.view && each.form == wish.form && each.spare == wish.spare;
  });
  return row != market_rows_.end()
             ? *row
             : market_rows_.emplace_back(Row{wish.view, wish.form, wish.spare});
}

Handle Audience::seat(const Subscription& subscription, Wake wake) {
  return std::make_shared<Seat>(row_for(subscription.wish()), subscription, std::move(wake));
}

void Audience::take(BulletinPtr bulletin, Instant now) {
  const BulletinPtr before = std::exchange(bulletin_, std::move(bulletin));
  taken_at_ = now;
  const bool was_silent = before->unseen_pause() > 0s;
  if (bulletin_->ticks != before->ticks) {
    market_rows_.remove_if(std::mem_fn(&Row::is_unused));
    if (!review_by_) review_by_ = now + 2 * kPatience;
  }
  const Moment moment = bulletin_->moment(now);
  for (Row& row : market_rows_) {
    const Channel* old = channel_of(row, *before);
    const Channel* channel = channel_of(row, *bulletin_);
    if (channel != nullptr &&
        (old == nullptr || channel->newest_shown(row.form) != old->newest_shown(row.form))) {
      begin_result(row);
    }
    if (channel != old || was_silent) row.term.reset();
    look_at(row, moment);
  }
  const auto tell = [this](std::size_t slot) {
    if (slot >= list_rows_.size()) return;
    for (const std::unique_ptr<Row>& row : list_rows_[slot]) {
      if (row) begin_result(*row);
    }
  };
  if (!bulletin_->change_log->for_each(before->list_changes, bulletin_->list_changes, tell) ||
      was_silent) {
    for (std::size_t slot = 0; slot < list_rows_.size(); ++slot) tell(slot);
  }
}

void Audience::look_at(Row& row, const Moment& moment) {
  // A visit to a crowd misses the cache at every step, and so does one to its topic.
  if (row.term && row.term->covers(moment) && moment.now < row.quiet_until &&
      row.settings_changes == bulletin_->settings_changes) {
    return;
  }
  const ListTopicPtr list =
      row.watch && bulletin_->settings ? bulletin_->find(*row.watch) : nullptr;
  const Channel* channel = list ? list->channel.get() : channel_of(row, *bulletin_);
  row.term.reset();
  if (channel != nullptr && channel->is_current(moment, row.form))
    row.term = channel->term(row.form);
  row.settings_changes = bulletin_->settings_changes;
  begin(row, row.rest, moment.now + (row.spare ? 3 : 2) * kPatience);
}

void Audience::review_lists() {
  review_by_.reset();
  const Moment moment = bulletin_->moment(taken_at_);
  for (auto& rows : list_rows_) {
    for (std::unique_ptr<Row>& row : rows) {
      if (row && row->is_unused()) row.reset();
      if (row) look_at(*row, moment);
    }
  }
}

const Channel* Audience::channel_of(const Row& row, const Bulletin& bulletin) {
  if (!bulletin.settings || row.watch) return nullptr;
  const Topic* topic =
      bulletin.find(row.view.empty() ? bulletin.settings->views(0).name() : row.view);
  return topic != nullptr ? topic->channel.get() : nullptr;
}

bool Audience::serve_next() {
  if (review_by_ && (due_.empty() || *review_by_ <= due_.begin()->first)) review_lists();
  if (due_.empty()) return false;
  // Threads serve the views in the same order, and one that encodes a result may lose its core.
  auto turn = std::ranges::find_if(due_, [](const auto& each) {
    const WatchPtr& watch = each.second.first->watch;
    return !watch || !watch->topic.is_changing();
  });
  if (turn == due_.end()) turn = due_.begin();
  const auto [row, round] = turn->second;
  const bool is_urgent = round == &row->result;
  if (!is_urgent && round->at == 0) row->quiet_until = Instant::max();
  const Seat* seat = row->seats[round->at++];
  if (round->at == row->seats.size()) {
    due_.erase(turn);
    if (const auto again = std::exchange(*round, {}).again) begin(*row, *round, *again);
  }
  if (seat != nullptr) seat->wake(is_urgent);
  return true;
}

}  // namespace comove::publisher
