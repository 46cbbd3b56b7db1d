#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace comove::screen {

/// The places of the publishers at `addresses`, in the order in which a list view's screens try
/// them. So they gather on two, and the others need not hear the view. See spec/api.md.
std::vector<std::size_t> order_for(std::string_view view, std::span<const std::string> addresses);

/// Where a screen's `links` go if all is well, when it starts with the publisher `first`.
std::vector<std::size_t> first_choices(std::span<const std::string> zones, std::size_t first,
                                       std::size_t links);

/// The publisher that a link tries after `last`: the next that no other link has `taken`. One in
/// the zone of a taken one is passed over, until the link has had more `failures` in a row than
/// there are publishers elsewhere. `zones` has each publisher's, and some publisher is not taken.
std::size_t next_publisher(std::span<const std::string> zones, std::size_t last,
                           std::span<const std::size_t> taken, std::size_t failures);

/// Where a link goes that its publisher `own` has sent to the `advised`: the first that is not
/// taken, and is not in the zone of a taken one unless `own` is too. Empty if the link stays.
std::optional<std::size_t> advised_publisher(std::span<const std::string> zones, std::size_t own,
                                             std::span<const std::size_t> taken,
                                             std::span<const std::size_t> advised);

}  // namespace comove::screen
