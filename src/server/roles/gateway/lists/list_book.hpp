#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "catalog/list_view.hpp"
#include "comove/step.pb.h"

namespace comove {

/// The ledger's part for list views: their definitions, and where each one's results have come to.
/// It holds no result, so a checkpoint takes a few hundred bytes for a view.
class ListBook {
 public:
  using Chain = wire::ListBookState::Chain;
  using Definitions = std::map<std::string, lists::Definition, std::less<>>;

  /// Beyond this many chains, those of the views that were dropped first are forgotten. Their
  /// results can still be read by range.
  static constexpr std::size_t kMaxChains = 2 * lists::kMaxViews;
  static constexpr std::size_t kMaxBytes = (kMaxChains + 1) * (lists::kMaxNameBytes + 64);

  /// Views share streams: one each would take a record for each result, and one for all would make
  /// a view's history as slow to read as everyone's.
  static std::string stream_of(std::string_view view);
  /// The stream that has a definition's last record.
  static std::string stream_of(std::uint64_t definition);
  /// A batch with a result of `version` has this key or a later one.
  static std::int64_t first_key(std::int64_t version);

  ListBook() = default;
  ListBook(std::string_view saved, const Catalog& catalog);
  std::string save() const;

  void add(const wire::CatalogUpdate& update);
  void add(const wire::Step& step);
  void add_batch(const std::string& serialized);
  void add_past_definition() { ++key_; }

  /// Whether the proposal is of the view's present definition and an open version, and follows its
  /// last result. So the first one wins.
  bool takes(const wire::ListResult& proposal) const;

  /// How many of the open versions come after the last result of the slowest view.
  std::size_t lag() const;

  /// Throws Error if the settings would take the name or the steps of a list view.
  void require_fit(const wire::Settings& settings) const;

  /// The catalog's, when a view, a place or a judge last changed. Most changes are trades.
  std::uint64_t revision() const { return revision_; }

  const Definitions& definitions() const { return definitions_; }
  /// Null unless the view is in force.
  lists::Definition definition(std::string_view view) const;
  /// Empty if the view has had no result, or has been forgotten.
  const Chain& chain(std::string_view view) const;

  std::int64_t open_from() const { return open_.empty() ? 0 : open_.front().version; }
  std::int64_t forgotten_until() const { return forgotten_until_; }
  /// That of the last record's mark.
  std::int64_t key() const { return key_; }

 private:
  struct Open {
    std::int64_t version = 0;
    std::int64_t sealed_at_ns = 0;
  };

  void forget_a_chain();

  std::uint64_t revision_ = 0;
  Definitions definitions_;
  std::map<std::string, Chain, std::less<>> chains_;
  std::deque<Open> open_;
  std::int64_t key_ = 0;
  std::int64_t forgotten_until_ = 0;
};

}  // namespace comove
