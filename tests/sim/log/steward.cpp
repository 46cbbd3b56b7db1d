#include "sim/log/steward.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace comove::log {

void Steward::start() {
  cluster_.world().after(cluster_.world().between(1ms, 40ms), [this] {
    work();
    start();
  });
}

bool Steward::finish(Duration limit) {
  may_begin_ = false;
  return cluster_.world().run_until(
      [this] { return !newcomer_ && cluster_.members().size() % 2 == 1; }, limit);
}

std::vector<std::size_t> Steward::machines() const {
  std::vector<std::size_t> ranks;
  for (std::size_t rank = 0; rank < cluster_.size(); ++rank) {
    if (!scrapped_.contains(rank)) ranks.push_back(rank);
  }
  return ranks;
}

bool Steward::can_lose(std::size_t rank) {
  return cluster_.is_member(rank) && count_damaged(rank) < tolerance(leaver_ && !stand_in_);
}

void Steward::work() {
  if (newcomer_) return go_on();
  if (cluster_.members().size() % 2 == 0 || (may_begin_ && random_.chance(0.1))) begin_change();
}

void Steward::begin_change() {
  const std::size_t seats = cluster_.members().size();
  if (seats == 4 || (seats == 3 && random_.chance(0.15))) {
    newcomer_ = cluster_.add_machine(seats);
    spdlog::info("change: r{} is added", *newcomer_);
  } else {
    begin_replacement();
  }
}

void Steward::begin_replacement() {
  const std::vector<std::size_t> members = cluster_.members();
  const std::size_t seat = random_.below(members.size());
  const std::size_t leaver = members[seat];
  const bool is_gone = random_.chance(0.25);
  if (is_gone ? !can_lose(leaver) : count_damaged() > tolerance(true)) return;
  leaver_ = leaver;
  for (const std::size_t rank : machines()) {
    if (cluster_.seat_of(rank) != seat || rank == leaver) continue;
    if (newcomer_ || random_.chance(0.5)) {
      scrap(rank);
    } else {
      newcomer_ = rank;
      cluster_.machine(rank).kill();
    }
  }
  if (!newcomer_) newcomer_ = cluster_.add_machine(seat);
  spdlog::info("change: r{} {} r{}", *newcomer_, is_gone ? "stands in for" : "replaces", leaver);
  if (!is_gone) return;
  scrap(leaver);
  stand_in_ = cluster_.make_stand_in(*newcomer_);
}

void Steward::go_on() {
  const std::size_t rank = *newcomer_;
  if (!may_begin_) cluster_.machine(rank).reboot();
  if (stand_in_) {
    const std::size_t any = cluster_.members()[random_.below(stand_in_->seats_size())];
    if (cluster_.is_running(any)) cluster_.log(any).stand_in(*stand_in_);
  } else {
    cluster_.ask_to_seat(rank);
  }
  if (!cluster_.votes(rank) || (stand_in_ && cluster_.is_damaged(rank))) return;
  if (leaver_ && (cluster_.is_damaged(*leaver_) || random_.chance(0.5))) scrap(*leaver_);
  newcomer_ = leaver_ = std::nullopt;
  stand_in_.reset();
  update_some_files();
}

void Steward::scrap(std::size_t rank) {
  scrapped_.insert(rank);
  cluster_.scrap(rank);
}

void Steward::update_some_files() {
  const std::vector<std::size_t> members = cluster_.members();
  if (members.size() % 2 == 0) return;
  for (const std::size_t rank : members) {
    if (!random_.chance(0.3)) continue;
    cluster_.file(rank).clear();
    for (const std::size_t member : members)
      cluster_.file(rank).push_back(cluster_.replica(member));
  }
}

std::size_t Steward::count_damaged(std::optional<std::size_t> except) {
  return std::ranges::count_if(
      machines(), [&](std::size_t rank) { return rank != except && cluster_.is_damaged(rank); });
}

std::size_t Steward::tolerance(bool replacing) {
  const std::size_t voters =
      replacing ? cluster_.members().size() - 1 : voters_of(cluster_.roster()).count();
  if (voters == 2 && has_rot_) return 0;
  return voters / 2;
}

}  // namespace comove::log
