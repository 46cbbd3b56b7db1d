#pragma once

#include <cstddef>
#include <mutex>
#include <span>
#include <vector>

#include "documents/documents.hpp"
#include "events/recent.hpp"

namespace comove::publisher {

/// The outlines of a view's newest results. The publisher adds to them, and history reads them on
/// its own thread.
class Outlines {
 public:
  struct Known {
    std::vector<events::OutlinePtr> outlines;
    /// Results up to this version have to be read from the log.
    Version unknown_to;
  };

  explicit Outlines(std::size_t capacity) : recent_(capacity) {}

  /// Gives the result's events.
  documents::KnownEvents add(const wire::Result& result, const wire::Settings& settings);
  /// See events::Recent.
  void extend_back(std::span<const events::OutlinePtr> older);
  bool recalls_enough(std::chrono::seconds step) const;

  /// Both ends are included.
  Known between(Version from, Version to) const;

 private:
  mutable std::mutex mutex_;
  events::Recent recent_;
};

}  // namespace comove::publisher
