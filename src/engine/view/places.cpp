#include "view/places.hpp"

#include <utility>

namespace comove {
namespace {

/// An array serves this many slides, and so keeps as many slices for longer than they are needed.
constexpr std::size_t kRoom = 16;

}  // namespace

void Places::renew(std::span<const Place> places) {
  auto array = std::make_shared<Array>();
  array->places.reserve(places.size() + kRoom);
  array->places.assign(places.begin(), places.end());
  array->places.resize(places.size() + kRoom, {.returns = nullptr, .step_returns = nullptr});
  array->used = places.size();
  own_ = std::span(array->places).first(places.size());
  array_ = std::move(array);
}

void Places::make_room() {
  if (end() == array_->places.size() || end() != array_->used) renew(own_);
}

void Places::slide(Place newest) {
  for (bool is_claimed = false; !is_claimed;) {
    make_room();
    std::size_t expected = end();
    is_claimed = array_->used.compare_exchange_strong(expected, expected + 1);
  }
  array_->places[end()] = std::move(newest);
  own_ = {own_.data() + 1, own_.size()};
}

void Places::set_passed_over(Jumps jumps) {
  if (jumps == own_.back().passed_over) return;
  renew(own_);
  array_->places[end() - 1].passed_over = std::move(jumps);
}

}  // namespace comove
