#include "roles/gateway/gone_witness.hpp"

#include <algorithm>

namespace comove {

void GoneWitness::poll(const log::Status& status) {
  if (status.seated || status.is_blank || env_.now() < next_at_) return;
  const auto& seats = log_.roster().seats();
  const auto former = std::ranges::find(seats, node_, &wire::Seat::name);
  if (former == seats.end() || !former->stands_in()) return;
  next_at_ = env_.now() + Archive::kPatience;
  asking_.reset();
  // The cluster file may be from before, and list mostly gateways that are gone too.
  Cluster present = cluster_;
  for (NodeSpec& node : present.nodes) {
    const auto seat = std::ranges::find(seats, node.name, &wire::Seat::name);
    if (seat != seats.end()) node.address = address_of(*seat);
  }
  others_.emplace(env_, present, node_);
  wire::Summary own;
  *own.mutable_place() = log_.place();
  others_->keep_to(own);
  asking_ = others_->summary([](const wire::Summary&) {}, [](const std::optional<Error>&) {});
}

}  // namespace comove
