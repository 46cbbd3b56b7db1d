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
  // No command rewrites the file of a log that has yet to be founded.
  is_founded_ = is_founded_ || cluster_.leader();
  if (!is_founded_) return;
  if (may_begin_ && random_.chance(newcomer_ ? 0.2 : 0.05)) hand_out_a_file();
  if (newcomer_) return go_on();
  if (cluster_.members().size() % 2 == 0 || (may_begin_ && random_.chance(eagerness))) {
    begin_change();
  }
}

void Steward::begin_change() {
  const std::size_t seats = cluster_.members().size();
  if (seats == 4 || (seats == 3 && random_.chance(0.15))) {
    newcomer_ = cluster_.add_machine(seats);
    spdlog::info("change: r{} is added", *newcomer_);
  } else {
    begin_replacement();
  }
  if (!newcomer_) return;
  files_.push_back(cluster_.file(*newcomer_));
  // Every run lingers before its first change, when the files are all that tells of one.
  const bool waits = files_.size() == 2 || random_.chance(0.2);
  asks_from_ = cluster_.world().elapsed() + (waits ? cluster_.world().between(0s, 4s) : 0s);
}

void Steward::begin_replacement() {
  const std::vector<std::size_t> members = cluster_.members();
  const std::size_t seat = random_.below(members.size());
  const std::size_t leaver = members[seat];
  const bool is_gone = random_.chance(0.25);
  if (is_gone ? !can_lose(leaver) : count_damaged() > tolerance(true)) return;
  if (is_gone && can_spare && !can_spare(leaver)) return;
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
  if (cluster_.world().elapsed() < asks_from_) return;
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
}

void Steward::scrap(std::size_t rank) {
  scrapped_.insert(rank);
  cluster_.scrap(rank);
}

void Steward::hand_out_a_file() {
  const std::vector<std::size_t> ranks = machines();
  const std::size_t rank = ranks[random_.below(ranks.size())];
  const std::size_t version =
      random_.chance(0.6) ? files_.size() - 1 : random_.below(files_.size());
  const std::vector<Replica>& file = files_[version];
  const std::size_t seat = cluster_.seat_of(rank);
  if (seat >= file.size() || file[seat].address != cluster_.replica(rank).address) return;
  cluster_.file(rank) = file;
  if (!cluster_.is_running(rank) || !random_.chance(0.3)) return;
  spdlog::info("change: r{} restarts with file {}", rank, version);
  cluster_.machine(rank).kill();
  cluster_.machine(rank).reboot();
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
