#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "catalog/list_view.hpp"
#include "comove/step.pb.h"
#include "roles/gateway/lists/name_map.hpp"
#include "roles/gateway/lists/stored_batch.hpp"

namespace comove {

/// The ledger's part for list views: their definitions, and where each one's results have come to.
/// It holds no result, so a checkpoint takes a few hundred bytes for a view.
class ListTable {
 public:
  using Chain = wire::ListBookState::Chain;
  using Definitions = std::map<std::string, lists::Definition, std::less<>>;

  /// Beyond this many chains, those of the views that were dropped first are forgotten. Their
  /// results can still be read by range.
  static constexpr std::size_t kMaxChains = 2 * lists::kMaxViews;
  /// A view that is dropped more often without a result counts as in force in its oldest absences.
  static constexpr int kMaxAbsences = 16;
  /// The most that replaced definitions take of the catalog. Beyond it their versions are skipped.
  static constexpr std::size_t kMaxFormerBytes = Catalog::kMaxBytes / 8;
  static constexpr std::size_t kMaxBytes =
      (kMaxChains + 1) * (lists::kMaxNameBytes + 96 + std::size_t{kMaxAbsences} * 16);

  /// Views share streams: one each would take a record for each result, and one for all would make
  /// a view's history as slow to read as everyone's.
  static constexpr std::size_t kStreams = 32;
  static std::size_t stream_number(std::string_view view) {
    return lists::stable_hash(view) % kStreams;
  }
  static const std::string& stream_at(std::size_t number);
  static const std::string& stream_of(std::string_view view);
  /// The stream that has a definition's last record.
  static std::string stream_of(std::uint64_t definition);
  /// A batch with a result of `version` has this key or a later one.
  static std::int64_t first_key(std::int64_t version);

  ListTable() = default;
  ListTable(std::string_view saved, const Catalog& catalog);
  std::string save() const;

  /// The catalog has taken the update.
  void add(const Catalog::Effect& update, const Catalog& catalog);
  void add(const wire::Step& step);
  void add_batch(const std::string& serialized);
  void add_past_definition() { ++key_; }

  /// Whether the proposal is of an open version and that version's definition, and follows the
  /// view's last result. So the first one wins.
  bool takes(const wire::ListResult& proposal) const;
  /// The view is about to be looked up.
  void prefetch(std::string_view view) const { known_.prefetch(view); }

  /// Adds the view's absences to a result whose `gaps` are the market's since its `follows`.
  void explain(wire::Result& result, std::int64_t step_s) const;

  /// For a result of the whole market: takes out of its absences the time in which a list view had
  /// its name, as far as that view's own results do not tell of it.
  void explain_former_life(wire::Result& result) const;

  /// The first version after the view's last result that it may yet get a result for, or that it
  /// was dropped for. 0 if it has been in force ever since, or is not known.
  std::int64_t settled_before(std::string_view view, std::int64_t step_s) const;

  /// Sets `answers_from` in the change's new definitions. A drop settles the newest sealed version,
  /// so a view that is made again before the next seal starts with that one.
  void date_definitions(wire::CatalogChange& change, std::int64_t step_s) const;

  /// Has the change keep each definition that it replaces, if versions await that one's results,
  /// and remove those of a view that it drops.
  void keep_formers(wire::CatalogChange& change, const Catalog& catalog) const;
  /// Has the change remove those that no version awaits any longer.
  void remove_spent_formers(wire::CatalogChange& change) const;

  /// How many of the open versions come after the last result of the slowest view. While a view has
  /// yet to show that its judges have its definition, one counts as all: they start at the newest.
  std::size_t lag() const;

  /// Whether the newest sealed version awaits a result of this view, which is in force.
  bool is_owed(std::string_view view) const { return is_owed(view, known_.at(view)); }

  /// No view awaits a result up to this version. At least 1, or 0 if there is no view.
  std::int64_t reached() const;
  /// The newest version that a view was in force for, and that its results have jumped over.
  std::int64_t jumped() const { return jumped_; }

  /// Throws Error if the settings would take the name or the steps of a list view.
  void require_fit(const wire::Settings& settings) const;

  /// The catalog's, when a view, a place or a judge last changed. Most changes are trades.
  std::uint64_t revision() const { return revision_; }

  const Definitions& definitions() const { return definitions_; }
  /// Null unless the view is in force.
  lists::Definition definition(std::string_view view) const;
  /// Null unless that is its present definition or one of its formers.
  lists::Definition definition(std::string_view view, std::uint64_t id) const;
  /// The present one, with the definition that it `replaces`.
  std::optional<wire::ListView> linked_definition(std::string_view view) const;
  /// Empty if there never was such a view, or it has been forgotten.
  const Chain& chain(std::string_view view) const;

  std::int64_t open_from() const { return open_.empty() ? 0 : open_.front().version; }
  /// Whether that is one of the newest seals.
  bool has_seal(std::int64_t version, std::int64_t sealed_at_ns) const;
  /// When the oldest open version was sealed, or 0.
  std::int64_t opened_at_ns() const { return open_.empty() ? 0 : open_.front().sealed_at_ns; }
  /// The floor of every view's new ids. See group_ids.hpp.
  std::uint64_t first_id() const { return first_id_; }
  /// The highest `next_group_id` of any view.
  std::uint64_t highest_id() const;
  /// The same of the chains that would be forgotten to make room for the change's views.
  std::uint64_t highest_id_forgotten_by(const wire::CatalogChange& change) const;
  std::int64_t forgotten_until() const { return forgotten_until_; }
  /// That of the last record's mark.
  std::int64_t key() const { return key_; }

 private:
  struct Open {
    std::int64_t version = 0;
    std::int64_t sealed_at_ns = 0;
  };

  struct Known {
    Chain chain;
    /// These two are of its present definition, or 0 unless it is in force.
    std::uint64_t definition = 0;
    std::uint64_t fingerprint = 0;
    /// That has given its last result, and so answers all later versions. No part of the state.
    bool is_under_way = false;
  };

  const lists::Formers& formers(std::string_view view) const;
  /// Of a view in force: the oldest definition that it has kept.
  const wire::ListView& oldest_definition(std::string_view view) const;
  void read_formers(const std::string& view, const Catalog& catalog);
  bool is_owed(std::string_view view, const Known& known) const;
  Known& know(std::string_view view);
  void begin_life(const std::string& view, std::int64_t sealed);
  void end_life(const std::string& view, std::int64_t sealed);
  void note_jump(const StoredBatch::Result& result, const Chain& chain);
  /// The least is forgotten first.
  static auto rank_to_forget(const Known& known) {
    return std::tuple{known.definition != 0, known.chain.last(),
                      std::string_view(known.chain.view())};
  }
  void forget_a_chain();

  std::uint64_t revision_ = 0;
  std::uint64_t first_id_ = 0;
  Definitions definitions_;
  std::map<std::string, lists::Formers, std::less<>> formers_;
  /// Each view that is in force is among them.
  NameMap<Known> known_;
  std::deque<Open> open_;
  std::int64_t before_open_ = 0;
  std::int64_t key_ = 0;
  std::int64_t jumped_ = 0;
  std::int64_t forgotten_until_ = 0;
};

}  // namespace comove
