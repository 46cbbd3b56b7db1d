#include "cluster/correlator_memory.hpp"

#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

constexpr std::uint64_t kProcessBytes = 20 << 20;
constexpr std::uint64_t kReturnBytes = 4;
/// A slot's name, in the several tables that a node keeps.
constexpr std::uint64_t kSymbolBytes = 250;
/// A slot's sums, loadings and last few steps, in one window.
constexpr std::uint64_t kSlotBytes = 450;

}  // namespace

std::uint64_t correlator_bytes(std::uint32_t instruments, std::uint32_t stripes,
                               const wire::Settings& settings) {
  const std::uint64_t pairs = std::uint64_t{instruments} * instruments / 2 / stripes;
  std::uint64_t bytes = kProcessBytes;
  std::uint64_t per_slot = kSymbolBytes + kReturnBytes * wire::reach(settings);
  for (const wire::View& view : settings.views()) {
    // Each window has a byte for a pair, and a copy of its returns. The edges take a bit.
    const std::uint64_t windows = view.emerging() ? 2 : 1;
    const std::uint64_t places =
        wire::window_of(view, settings) + (view.emerging() ? settings.window() : 0);
    bytes += windows * pairs + pairs / 8;
    per_slot += windows * kSlotBytes + kReturnBytes * places * (view.horizon() > 1 ? 2 : 1);
  }
  return bytes + per_slot * instruments;
}

}  // namespace comove
