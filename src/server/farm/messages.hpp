#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "groups/rules.hpp"
#include "view/view_table.hpp"
#include "wire/frame.hpp"

namespace comove {

/// The bound on the cliques of one message that is not a searcher's.
inline constexpr std::size_t kMaxCliquesBytes = 1 << 20;

/// Takes `cliques` in order, leaving out any that would take them past `max_bytes`.
wire::Cliques pack_cliques(const std::string& view, Version version,
                           std::span<const Clique> cliques,
                           std::size_t max_bytes = kMaxCliquesBytes);

/// Sorted lists of vertices, which need not be cliques. Throws Error if there are more than any
/// pool holds, or a vertex is beyond the most that a graph can have.
std::vector<Clique> unpack_cliques(const wire::Cliques& message);

wire::Frame report_frame(wire::Cliques cliques, std::uint32_t searchers);
wire::Frame published_frame(wire::Cliques cliques, Instant now);
wire::Frame snapshot_request_frame(const std::string& view, Version again_from = {});
/// `update` is as it was afterwards, but for its start.
wire::Frame update_frame(wire::GraphUpdate& update, Instant started_at, Instant now);

/// Destroys what a relay or a searcher holds that does not carry over to `update`: the views that
/// have left the settings, a view whose graph has shrunk, and everything if time has gone back.
template <typename View>
void drop_outdated(ViewTable<View>& views, const wire::GraphUpdate& update) {
  const Version version = to_version(update.version());
  if (const View* view = views.find(update.view()); view != nullptr && update.base() == 0) {
    if (version <= view->version()) return views.clear();
    if (update.instruments() < view->copy.graph().size()) views.erase(update.view());
  }
  if (version >= views.newest()) views.keep_only(update.views());
}

/// Throws Error unless the fields that the two kinds of update share are in range, and the sender
/// cuts the pair matrix into as many `stripes` as this node does.
void check_update(const wire::StripeUpdate& update, std::uint32_t stripes);
void check_update(const wire::GraphUpdate& update, std::uint32_t stripes);

}  // namespace comove
