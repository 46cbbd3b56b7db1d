#include "farm/messages.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "farm/schedule.hpp"
#include "groups/pool.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// A packed clique's tag and length.
constexpr std::size_t kCliqueOverheadBytes = 4;

template <typename Update>
void check_shared_fields(const Update& update, std::uint32_t stripes) {
  if (update.stripes() != stripes) {
    throw Error("its cluster file has {} stripes and this node's has {}; restart all with one file",
                update.stripes(), stripes);
  }
  if (!wire::is_name(update.view())) throw Error("an update's view is not a valid name");
  if (update.base() < 0 || update.version() <= update.base()) {
    throw Error("an update to version {} cannot start from {}", update.version(), update.base());
  }
  if (update.views_size() > wire::kMaxViews ||
      std::ranges::find(update.views(), update.view()) == update.views().end()) {
    throw Error("an update's view is not among at most {} in force", wire::kMaxViews);
  }
  if (update.instruments() > kMaxInstruments) {
    throw Error("an update has {} instruments; the most is {}", update.instruments(),
                kMaxInstruments);
  }
  if (update.groups() == 0 || update.groups() > wire::kMaxGroups || update.min_size() == 0) {
    throw Error("an update asks for {} groups of at least {}", update.groups(), update.min_size());
  }
}

}  // namespace

wire::Cliques pack_cliques(const std::string& view, Version version,
                           std::span<const Clique> cliques, std::size_t max_bytes) {
  wire::Cliques message;
  message.set_view(view);
  message.set_version(count(version));
  for (const Clique& clique : cliques) {
    wire::PackedClique packed;
    Vertex next = 0;
    for (const Vertex v : clique) packed.add_gaps(v - std::exchange(next, v + 1));
    const std::size_t bytes = packed.ByteSizeLong() + kCliqueOverheadBytes;
    if (bytes > max_bytes) continue;
    max_bytes -= bytes;
    *message.add_cliques() = std::move(packed);
  }
  return message;
}

std::vector<Clique> unpack_cliques(const wire::Cliques& message) {
  constexpr int kMaxCliques = CliquePool::kLayers * wire::kMaxGroups;
  if (message.cliques_size() > kMaxCliques) {
    throw Error("a message has {} cliques; the most is {}", message.cliques_size(), kMaxCliques);
  }
  std::vector<Clique> cliques;
  for (const wire::PackedClique& packed : message.cliques()) {
    Clique& clique = cliques.emplace_back();
    std::uint64_t next = 0;
    for (const std::uint32_t gap : packed.gaps()) {
      next += gap;
      if (next >= kMaxInstruments)
        throw Error("a clique names instrument {}, which cannot be", next);
      clique.push_back(next++);
    }
  }
  return cliques;
}

wire::Frame report_frame(wire::Cliques cliques, std::uint32_t searchers) {
  cliques.set_searchers(searchers);
  wire::Message message;
  *message.mutable_farm()->mutable_report() = std::move(cliques);
  return wire::encode(message);
}

wire::Frame published_frame(wire::Cliques cliques, Instant now) {
  wire::Message message;
  message.mutable_farm()->set_sent_ns(count(now));
  *message.mutable_farm()->mutable_published() = std::move(cliques);
  return wire::encode(message);
}

wire::Frame snapshot_request_frame(const std::string& view, Version again_from) {
  wire::Message message;
  message.mutable_farm()->mutable_snapshot_request()->set_view(view);
  message.mutable_farm()->mutable_snapshot_request()->set_again_from(count(again_from));
  return wire::encode(message);
}

wire::Frame update_frame(wire::GraphUpdate& update, Instant started_at, Instant now) {
  update.set_started_ns(count(started_at));
  wire::Message message;
  message.mutable_farm()->set_sent_ns(count(now));
  // Lent to the message, since it may be a hundred megabytes.
  message.mutable_farm()->mutable_graph_update()->Swap(&update);
  wire::Frame frame = wire::encode(message);
  message.mutable_farm()->mutable_graph_update()->Swap(&update);
  return frame;
}

void check_update(const wire::StripeUpdate& update, std::uint32_t stripes) {
  check_shared_fields(update, stripes);
  if (update.stripe() >= stripes) {
    throw Error("an update is for stripe {}, but the cluster file has {}", update.stripe(),
                stripes);
  }
}

void check_update(const wire::GraphUpdate& update, std::uint32_t stripes) {
  check_shared_fields(update, stripes);
}

}  // namespace comove
