#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "client/archive.hpp"

namespace comove::risk {

/// Reads the attachments of the catalog's changes from the log, a few at a time.
class Attachments {
 public:
  /// Gets nothing if the log no longer has it.
  using Take = std::function<void(std::optional<std::string> bytes)>;

  Attachments(Env& env, const Cluster& cluster, std::string_view name)
      : archive_(env, cluster, name) {}

  /// Reads that of the entry with that key, unless it has been asked for already. The
  /// last that was asked for goes first. If no gateway answers, `take` is not called: ask again.
  void read(std::uint64_t revision, const std::string& key, Take take);

 private:
  using Place = std::pair<std::uint64_t, std::string>;
  struct Reading {
    Take take;
    /// Its place in `waiting_`, until it has a query.
    std::list<Place>::iterator turn;
    Handle query;
    std::optional<std::string> bytes;
  };

  void start_more();

  Archive archive_;
  std::map<Place, Reading> readings_;
  std::list<Place> waiting_;
};

}  // namespace comove::risk
