#pragma once

#include <optional>
#include <string>

#include "base/error.hpp"
#include "comove/roster.pb.h"
#include "runtime/object_store.hpp"

// A log's folder in a place belongs to one log, which the object `owner` names. These functions
// block, and throw Error.
namespace comove::archive {

/// The store answers, but the folder is not this log's to write to.
class Foreign : public Error {
 public:
  using Error::Error;
};

std::string owner_name(const std::string& folder);

/// Empty if that object is missing or cannot be read.
std::optional<wire::Lineage> read_owner(ObjectStore& store, const std::string& folder);
void write_owner(ObjectStore& store, const std::string& folder, const wire::Lineage& owner);
/// The same, unless there is one.
void create_owner(ObjectStore& store, const std::string& folder, const wire::Lineage& owner);

/// Whether `log` is `other`, or was restored from it.
bool is_or_succeeds(const wire::Lineage& log, const wire::Lineage& other);

/// Whether the two are names of one place. It writes to the first for a moment.
bool are_same_place(ObjectStore& writable, ObjectStore& other, std::uint64_t entropy);

}  // namespace comove::archive
