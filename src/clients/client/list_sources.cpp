#include "client/list_sources.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace comove {

void ListSources::open(std::size_t rank) {
  gateways_.resize(std::max(gateways_.size(), rank + 1));
  const bool is_needed =
      std::cmp_less(std::ranges::count_if(gateways_, &Gateway::is_source), kSources);
  gateways_[rank].is_open = true;
  gateways_[rank].is_source = is_needed;
}

void ListSources::close(std::size_t rank) {
  if (rank >= gateways_.size() || !gateways_[rank].is_open) return;
  gateways_[rank] = {.behind_at = env_.now()};
  choose();
}

void ListSources::hear(std::size_t rank, const wire::ListProgress& progress) {
  Gateway& gateway = gateways_.at(rank);
  const bool is_news = gateway.next_key == 0 || gateway.leads != progress.leads();
  gateway.next_key = progress.next_key();
  gateway.leads = progress.leads();
  gateway.taken_serial = progress.serial();
  if (gateway.is_source && progress.serial() == gateway.serial) {
    has_before_ = std::max(has_before_, progress.next_key());
  }
  if (is_news) choose();
  if (!check_ && (is_news || gateway.next_key > checked_key_)) check_later();
}

void ListSources::start_afresh() {
  gateways_.clear();
  has_before_ = checked_key_ = 0;
  check_.reset();
}

void ListSources::complete(std::size_t rank, wire::ListFollow& request) {
  Gateway& gateway = gateways_.at(rank);
  request.set_stands_by(!gateway.is_source);
  request.set_has_before(has_before_);
  request.set_serial(++gateway.serial);
}

void ListSources::check_later() {
  checked_key_ = std::ranges::max(gateways_, {}, &Gateway::next_key).next_key;
  for (Gateway& gateway : gateways_) {
    gateway.checked_serial = gateway.serial;
    gateway.checked_key = gateway.next_key;
  }
  check_ = env_.after(kPatience, [this, due = env_.now() + kPatience] {
    check_.reset();
    // If this thread has been held up, what the gateways have sent may only be unread.
    const bool can_tell = env_.now() < due + kPatience / 2;
    for (Gateway& gateway : gateways_) {
      const bool is_behind =
          gateway.next_key < checked_key_ || gateway.taken_serial < gateway.checked_serial;
      if (!can_tell) continue;
      if (is_behind) gateway.behind_at = env_.now();
      gateway.is_stuck = is_behind && (gateway.next_key == gateway.checked_key ||
                                       gateway.taken_serial < gateway.checked_serial);
    }
    choose();
    const auto is_further = [this](const Gateway& it) { return it.next_key > checked_key_; };
    if (!can_tell || std::ranges::any_of(gateways_, is_further)) check_later();
  });
}

void ListSources::choose() {
  std::vector<std::size_t> ranks(gateways_.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {}, [this, long_ago = env_.now() - kMemory](std::size_t rank) {
    const Gateway& it = gateways_[rank];
    return std::tuple{!it.is_open,
                      it.next_key == 0,
                      it.is_stuck,
                      it.leads,
                      std::max(it.behind_at, long_ago),
                      (rank + turn_) % gateways_.size()};
  });
  for (std::size_t place = 0; place < ranks.size(); ++place) {
    Gateway& gateway = gateways_[ranks[place]];
    const bool is_chosen = gateway.is_open && place < kSources;
    if (std::exchange(gateway.is_source, is_chosen) != is_chosen) on_change_(ranks[place]);
  }
}

}  // namespace comove
