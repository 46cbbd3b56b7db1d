#include "feeding/tally.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace comove::feeding {
namespace {

constexpr auto kQuantiles = std::to_array<std::pair<const char*, double>>(
    {{"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}});

}  // namespace

void Tally::add_sent(std::uint64_t quotes, std::optional<UnixNanos> due) {
  const std::scoped_lock lock{mutex_};
  sent_ += quotes;
  if (due) {
    live_ += quotes;
    outstanding_.push_back({sent_, quotes, *due});
  }
}

void Tally::add_acked(std::uint64_t through, UnixNanos now) {
  const std::scoped_lock lock{mutex_};
  through_ = through;
  for (; !outstanding_.empty() && outstanding_.front().through <= through;
       outstanding_.pop_front()) {
    latency_.add(to_millis(now - outstanding_.front().due), outstanding_.front().quotes);
  }
}

void Tally::add_refused(std::uint64_t quotes) {
  const std::scoped_lock lock{mutex_};
  refused_ += quotes;
}

void Tally::set_shift(std::chrono::seconds shift) {
  const std::scoped_lock lock{mutex_};
  shift_ = shift;
}

void Tally::set_resumed_after(std::uint64_t quotes) {
  const std::scoped_lock lock{mutex_};
  resumed_after_ = quotes;
}

void Tally::add_left_out(std::uint64_t quotes) {
  const std::scoped_lock lock{mutex_};
  left_out_ += quotes;
}

std::uint64_t Tally::left_out() const {
  const std::scoped_lock lock{mutex_};
  return left_out_;
}

std::uint64_t Tally::refused() const {
  const std::scoped_lock lock{mutex_};
  return refused_;
}

std::uint64_t Tally::acked() const { return through_ - std::min(through_, refused_); }

boost::json::object Tally::to_json() const {
  const std::scoped_lock lock{mutex_};
  boost::json::object fields{{"acked", acked()},
                             {"shift_s", shift_.count()},
                             {"sent", sent_},
                             {"refused", refused_},
                             {"live", live_}};
  for (const auto& [name, share] : kQuantiles) {
    boost::json::value& field = fields[fmt::format("ack_{}_ms", name)];
    if (const double millis = latency_.quantile(share, live_); !std::isinf(millis)) field = millis;
  }
  if (resumed_after_ != 0) fields["resumed_after"] = resumed_after_;
  if (left_out_ != 0) fields["left_out"] = left_out_;
  return fields;
}

std::string Tally::to_text() const {
  const std::scoped_lock lock{mutex_};
  std::string text = fmt::format("{} of {} quotes acknowledged", fmt::group_digits(acked()),
                                 fmt::group_digits(sent_));
  if (resumed_after_ != 0) {
    text += fmt::format(", after {} that were stored before", fmt::group_digits(resumed_after_));
  }
  if (left_out_ != 0) text += fmt::format(", and {} left out", fmt::group_digits(left_out_));
  if (shift_ != 0s) {
    text += fmt::format(", shifted by {} s", shift_.count());
  }
  if (live_ != 0) {
    text += "; milliseconds from due to acknowledged:";
    for (const auto& [name, share] : kQuantiles) {
      text += fmt::format(" {} {}", name, latency_.quantile(share, live_));
    }
  }
  return text;
}

}  // namespace comove::feeding
