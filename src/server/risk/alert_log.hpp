#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "comove/catalog.pb.h"
#include "comove/risk.pb.h"
#include "risk/attachments.hpp"

namespace comove::risk {

inline const std::string kAlertPrefix = "alerts/";

/// A publisher's copy of the recorded alerts. They are entries of the catalog, a page at a time.
/// The newest kMostPages are whole. Of older ones, what a destination has yet to take is packed
/// into pages of its own.
class AlertLog {
 public:
  static constexpr int kPageAlerts = 64;
  static constexpr std::size_t kMostPages = 1024;

  using Filter = std::function<bool(const wire::Alert&)>;
  /// Oldest first. They are valid until the catalog next changes.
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

  /// Adds to the change what records these alerts, whose ids rise.
  void append(std::vector<wire::Alert> alerts, wire::CatalogChange& change) const;

  /// Adds to the change what drops the alerts beyond kMostPages, except those that are owed.
  /// Returns the last id of the pages that it has thinned, or 0.
  std::uint64_t make_room(const Filter& is_owed, wire::CatalogChange& change);

 private:
  struct Page {
    std::uint64_t attached_in = 0;
    std::optional<wire::AlertPage> content;
  };
  using Pages = std::map<std::string, Page>;

  /// If not, it starts to read it.
  bool has_content(const Pages::value_type& page);

  Attachments& attachments_;
  std::function<void()> on_read_;
  Pages pages_;
};

}  // namespace comove::risk
