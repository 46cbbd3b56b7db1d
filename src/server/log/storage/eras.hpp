#pragma once

#include "log/storage/sealed_segments.hpp"
#include "wire/era.hpp"

namespace comove::log {

/// Where each era of one history starts, in order. Nothing is known of the entries before the first
/// of them, or of a stretch whose era is 0. Two histories that have the same era at an index are
/// the same up to it.
using Eras = google::protobuf::RepeatedPtrField<wire::LogPlace>;

/// The last era has no end. 0 if it is not known.
wire::Era era_at(const Eras& eras, Index index);

/// Says that the entries from `first` on are of `era`, in place of what was said of them.
void note_era(Eras& eras, Index first, wire::Era era);
void note_era(Eras& eras, const wire::LogEntry& entry);

/// Whether they are known to differ at `index`.
bool differ_at(const Eras& ours, const Eras& theirs, Index index);

/// Those of the entries that the checkpoint covers.
Eras eras_of(const wire::LogCheckpoint& checkpoint);

/// `earlier` up to the entry `last`, and `later` from there on.
Eras join(Eras earlier, Index last, const Eras& later);

/// Those of the sealed entries from `first` on. It blocks, to read a segment in which an era
/// starts.
Eras read_eras(const Folder& folder, const SealedSegments& sealed_segments, Index first);

}  // namespace comove::log
