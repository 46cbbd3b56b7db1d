#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/key_kinds.hpp"
#include "client/attachments.hpp"
#include "comove/catalog.pb.h"
#include "comove/risk.pb.h"

namespace comove::risk {

inline const std::string kAlertPrefix = prefix_of(KeyKind::kAlerts);

/// A page has each group's members once.
void add_to(wire::AlertPage& page, wire::Alert alert);
wire::Alert with_members(wire::Alert alert, const wire::AlertPage& page);

/// A publisher's copy of the recorded alerts. They are entries of the catalog, a page at a time.
/// The newest kMostPages are whole. Of older ones, what is still needed is packed into pages of its
/// own. That includes each owner's newest, so that nobody's flood empties another's inbox.
class AlertLog {
 public:
  static constexpr int kPageAlerts = 64;
  static constexpr std::size_t kMostPages = 1024;
  /// So many of an owner's newest are kept, for so long.
  static constexpr std::size_t kKeptOfOwner = 256;
  static constexpr std::chrono::microseconds kOwnersTime = std::chrono::days{30};

  using Filter = std::function<bool(const wire::Alert&)>;
  /// Oldest first. They are valid until the catalog next changes, and lack their members.
  using Alerts = std::vector<const wire::Alert*>;

  /// `on_read` is called when a page that was missing has come.
  AlertLog(Attachments& attachments, std::function<void()> on_read)
      : attachments_(attachments), on_read_(std::move(on_read)) {}

  /// Takes the catalog's present entry under a key that starts with kAlertPrefix, or null for none.
  void take(const std::string& key, const wire::CatalogEntry* entry);

  /// The first after that id, or the newest, that pass the filter. Empty while pages are being
  /// read.
  std::optional<Alerts> after(std::uint64_t id, std::size_t limit, const Filter& filter);
  std::optional<Alerts> newest(std::size_t limit, const Filter& filter);

  /// All that the owner has after dropped_through(). Empty while pages are being read.
  std::optional<Alerts> of_owner(const std::string& owner, const wire::Alerting& alerting);

  /// One of ours, with its members.
  wire::Alert whole(const wire::Alert& alert) const;
  /// The first of these that are needed to pass that many bytes.
  std::vector<wire::Alert> whole(const Alerts& alerts, std::size_t most_bytes) const;

  /// The owner has all alerts after this id. Empty while pages are being read.
  std::optional<std::uint64_t> dropped_through(const std::string& owner,
                                               const wire::Alerting& alerting);

  /// Passes the alerts that are kept for their owners. It errs on that side as new ones come.
  /// Empty while pages are being read.
  std::optional<Filter> owners_newest(std::uint64_t last_id);

  /// Adds to the change what records these alerts, whose ids rise.
  void append(std::vector<wire::Alert> alerts, wire::CatalogChange& change) const;

  /// Adds to the change what drops the alerts beyond kMostPages, except those that are needed.
  /// Returns the last id of the pages that it has thinned, or 0.
  std::uint64_t make_room(const Filter& is_needed, wire::CatalogChange& change);

 private:
  struct Page {
    std::uint64_t attached_in = 0;
    std::optional<wire::AlertPage> content;
    absl::flat_hash_map<std::string_view, Alerts> by_owner;

    void fill(const std::string& bytes);
  };
  using Pages = std::map<std::string, Page>;

  /// If not, it starts to read it.
  bool has_content(const Pages::value_type& page);
  std::optional<Alerts> all_of(const std::string& owner);

  Attachments& attachments_;
  std::function<void()> on_read_;
  Pages pages_;
};

}  // namespace comove::risk
