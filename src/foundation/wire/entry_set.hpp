#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <functional>

#include "comove/roster.pb.h"

// Sets of the log's entries, by their indexes.
namespace comove::wire {

/// The entries after the first index, up to the second.
using Stretch = boost::icl::left_open_interval<std::uint64_t>;
using EntrySet = boost::icl::interval_set<std::uint64_t, std::less, Stretch>;
using EntryList = google::protobuf::RepeatedPtrField<SeatReport::Entries>;

EntrySet set_of(const EntryList& list);
EntryList list_of(const EntrySet& set);
EntrySet part_of(const EntrySet& set, const Stretch& stretch);

/// What `holes` does not account for of `lost`.
EntrySet beyond(const Holes& holes, const EntrySet& lost);

}  // namespace comove::wire
