#pragma once

#include <optional>

#include "runtime/disk.hpp"
#include "runtime/env.hpp"
#include "wire/log_identity.hpp"

// Tells a copy of a replica's folder from the one that the replica last ran on. A file holds the
// time at which the file system made it, which no copy keeps. A snapshot of the whole disk does
// keep it, and some file systems have no such time.
namespace comove::log {

inline constexpr const char* kBirthmarkFile = "born";

/// Whether the folder is a copy of one that kept that log, and so may lack its end. It blocks.
bool is_copy(Disk& disk, wire::LogIdentity log);

/// Makes a folder the original. It makes the file anew every minute and when it ends, so that an
/// older one shows if it is written over that. Declare it before the lane that it is given.
class Birthmark {
 public:
  explicit Birthmark(Env& env) : env_(env) {}
  Birthmark(const Birthmark&) = delete;
  Birthmark& operator=(const Birthmark&) = delete;
  ~Birthmark();

  /// For each turn of a replica that has rejoined.
  void poll(Lane& lane, wire::LogIdentity log);

 private:
  Env& env_;
  wire::LogIdentity log_ = 0;
  bool is_polled_ = false;
  bool is_made_ = false;
  /// Nothing while the lane is at it, or if the file system has no times of birth.
  std::optional<Instant> due_;
};

}  // namespace comove::log
