#include "cli/waiting_trades.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "files/lists/loose_csv.hpp"

namespace comove::cli {
namespace {

/// Reading pauses while this many positions wait.
constexpr std::size_t kMostWaiting = 1'000'000;

}  // namespace

WaitingTrades::WaitingTrades(std::string path, bool ends)
    : lines_(std::move(path), ends), reader_(std::bind_front(&WaitingTrades::read, this)) {}

void WaitingTrades::read(const std::stop_token& stop) {
  for (bool has_more = true; has_more && !stop.stop_requested();) {
    Newest newest = read_some(has_more);
    std::unique_lock lock(mutex_);
    while (!newest.empty()) {
      auto trade = newest.extract(newest.begin());
      waiting_.insert_or_assign(std::move(trade.key()), trade.mapped());
    }
    is_over_ = !has_more;
    changed_.notify_all();
    changed_.wait(lock, stop, [this] { return waiting_.size() < kMostWaiting; });
  }
}

WaitingTrades::Newest WaitingTrades::read_some(bool& has_more) {
  Newest newest;
  const auto take = [&](std::string_view line, std::size_t number) {
    if (parser_.is_heading(line, number)) return;
    try {
      if (auto trade = parser_.parse(line)) {
        if (!trade->doubt.empty()) withdraw(*trade, newest);
        newest[{std::move(trade->book), std::move(trade->symbol)}] = {++trades_, trade->value};
      }
    } catch (const Error& error) {
      spdlog::warn("left out line {}: {}", number, error.what());
      ++left_out_;
    }
  };
  try {
    has_more = lines_.read(take);
  } catch (const Error&) {
    failure_ = std::current_exception();
    has_more = false;
  }
  return newest;
}

void WaitingTrades::withdraw(const PositionLine& line, Newest& newest) {
  spdlog::warn("{}. The former's lines are left out, but for any that have been sent", line.doubt);
  ++left_out_;
  const std::scoped_lock lock(mutex_);
  for (Newest* trades : {&newest, &waiting_}) {
    std::erase_if(*trades, [&](const auto& trade) { return trade.first.first == line.book; });
  }
}

std::vector<PositionLine> WaitingTrades::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !waiting_.empty() || is_over_; });
  const Newest taken = std::exchange(waiting_, {});
  lock.unlock();
  changed_.notify_all();

  std::vector<const Newest::value_type*> in_order;
  for (const auto& trade : taken) in_order.push_back(&trade);
  std::ranges::sort(in_order, {}, [](const auto* trade) { return trade->second.first; });
  std::vector<PositionLine> trades;
  trades.reserve(in_order.size());
  for (const auto* trade : in_order) {
    trades.push_back({trade->first.first, trade->first.second, trade->second.second});
  }
  return trades;
}

void WaitingTrades::require_whole() const {
  if (failure_) std::rethrow_exception(failure_);
  if (!trimmed(lines_.rest()).empty()) {
    throw Error("left out the last line, which has no end and may be cut short");
  }
}

}  // namespace comove::cli
