#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/archive.hpp"
#include "comove/catalog.pb.h"

namespace comove {

/// Reads the attachments of the catalog's changes from the log, many with each query.
class Attachments {
 public:
  /// Gets nothing if the log no longer has it.
  using Take = std::function<void(std::optional<std::string> bytes)>;

  Attachments(Env& env, const Cluster& cluster, std::string_view name)
      : env_(env), archive_(env, cluster, name) {}

  /// Reads that of the entry with that key, unless it has been asked for already. Queries
  /// begin in turn with the last and the first that was asked for, so a crowd holds up no other. If
  /// no gateway answers, `take` is not called: ask again.
  void read(std::uint64_t revision, const std::string& key, Take take);

  /// How many queries have got no whole answer.
  std::uint64_t failures() const { return failures_; }

 private:
  using Place = std::pair<std::uint64_t, std::string>;
  struct Reading {
    Take take;
    /// Its place in `waiting_`, until it is in a batch.
    std::optional<std::list<Place>::iterator> turn;
  };
  struct Batch {
    /// They rise. So many of the first have been handed over.
    std::vector<Place> places;
    std::size_t taken = 0;
    Handle query;
  };

  void start_soon();
  void start(std::list<Batch>::iterator batch);
  /// Hands over those of the batch up to that revision, which `change` is of.
  void hand_over(Batch& batch, std::uint64_t revision, wire::CatalogChange& change);

  Env& env_;
  Archive archive_;
  std::map<Place, Reading> readings_;
  std::list<Place> waiting_;
  std::list<Batch> batches_;
  bool takes_oldest_ = true;
  std::uint64_t failures_ = 0;
  Handle starting_;
};

}  // namespace comove
