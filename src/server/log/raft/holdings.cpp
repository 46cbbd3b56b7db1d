#include "log/raft/holdings.hpp"

namespace comove::log {
namespace {

using Limit = wire::LogHoldings::Limit;

void set_limit(Limit& limit, const Retention::Bound& bound) {
  limit.set_bytes(bound.max_bytes);
  limit.set_age_ns(bound.max_age.count());
}

bool is_set(const Limit& limit) { return limit.bytes() != 0 || limit.age_ns() != 0; }

}  // namespace

bool is_no_tighter(const Limit& a, const Limit& b) {
  const auto allows = [](std::uint64_t x, std::uint64_t y) { return x == 0 || (y != 0 && x >= y); };
  return allows(a.bytes(), b.bytes()) && allows(a.age_ns(), b.age_ns());
}

Reach reach_of(const Store& store) {
  const Index first = store.base().index + 1;
  if (!store.joins_archive()) {
    // No limit has dropped what is still on the shelf, even if it is lost there.
    const SealedSegment* shelved = store.shelf().seek(0);
    const bool has_lost_start = shelved != nullptr && shelved->bytes == 0;
    const Index owed = has_lost_start ? shelved->first() : store.sealed_segments().first_owed();
    return {first, store.first_kept(), store.first_marked(),
            std::max(owed, store.history().dropped() + 1)};
  }
  const Index whole = std::min(first, store.archived()->first_whole());
  return {whole, whole, std::min(first, store.archived()->first_marked()), whole};
}

wire::LogHoldings describe_holdings(const Store& store, const Config& config) {
  const Retention& retention = config.retention;
  wire::LogHoldings holdings;
  const Shelf::Stock& shelved = store.shelf().segments();
  holdings.set_first(store.base().index + 1);
  holdings.set_first_kept(shelved.empty() ? holdings.first()
                                          : std::min(shelved.front().first(), holdings.first()));
  holdings.set_first_marked(store.first_marked());
  holdings.set_first_owed(store.sealed_segments().first_owed());
  holdings.set_first_unbroken(store.first_unbroken());
  *holdings.mutable_earlier() =
      wire::list_of(wire::part_of(store.sound(), Stretch(0, store.first_unbroken() - 1)));
  set_limit(*holdings.mutable_unmarked(), retention.unmarked);
  set_limit(*holdings.mutable_all(), retention.all);
  // A segment ends a little beyond its size.
  const auto is_full = [&](const Retention::Bound& bound, std::uint64_t bytes) {
    return bound.max_bytes != 0 && bytes + config.segment_bytes * 5 / 4 > bound.max_bytes;
  };
  holdings.set_is_at_limit(
      store.sealed_segments().starts_by_retention() || is_full(retention.all, store.disk_bytes()) ||
      is_full(retention.unmarked, store.disk_bytes() - store.history().bytes()));
  return holdings;
}

bool covers_marks(const wire::LogHoldings& stayer, const wire::LogHoldings& leaver) {
  // Within a size, the replica that thins sooner has room for older marked entries.
  const bool has_as_much_room =
      stayer.all().bytes() == 0 || is_no_tighter(leaver.unmarked(), stayer.unmarked());
  return stayer.first_marked() <= leaver.first_marked() ||
         (!stayer.is_copying() && is_set(stayer.all()) &&
          is_no_tighter(stayer.all(), leaver.all()) && has_as_much_room);
}

bool keeps_as_much(const wire::LogHoldings& a, const wire::LogHoldings& b) {
  return is_no_tighter(a.unmarked(), b.unmarked()) && is_no_tighter(a.all(), b.all());
}

bool covers_entries(const wire::LogHoldings& stayer, const wire::LogHoldings& leaver) {
  if (stayer.first() <= leaver.first_kept()) return true;
  if (stayer.is_at_limit() && keeps_as_much(stayer, leaver)) return true;
  return stayer.first() <= leaver.first_unbroken() &&
         contains(wire::set_of(stayer.earlier()),
                  wire::part_of(wire::set_of(leaver.earlier()), Stretch(0, stayer.first() - 1)));
}

}  // namespace comove::log
