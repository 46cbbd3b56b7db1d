#include "risk/delivery/alert_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "risk/checking/rules.hpp"

namespace comove::risk {
namespace {

/// Ends the key of a page that is kept only for those alerts that are still needed.
constexpr const char* kOwedMark = "/owed";
constexpr std::size_t kMostMovedBytes = 512 << 10;
/// A page that is not yet full is written anew with each alert.
constexpr std::size_t kMostOpenBytes = 32 << 10;
/// A page is full with so many bytes of members too, so that a change can move it.
constexpr std::size_t kMostMembersBytes = 256 << 10;
/// Ids are microseconds.
constexpr std::uint64_t kIdsInADay = std::chrono::days{1} / 1us;

std::string key_of(std::uint64_t id) { return fmt::format("{}{:020}", kAlertPrefix, id); }

/// No owner's alerts up to this id are kept for its sake. It is a midnight.
std::uint64_t too_old(std::uint64_t last_id) {
  const std::uint64_t id =
      last_id - std::min<std::uint64_t>(last_id, AlertLog::kOwnersTime.count());
  return id / kIdsInADay * kIdsInADay;
}

/// AlertLog::dropped_through() of the owner who has these. It is a midnight, or lies just before
/// one of them: any other id would tell when somebody else had an alert.
std::uint64_t dropped_of(const AlertLog::Alerts& own, const wire::Alerting& alerting) {
  const std::uint64_t all = alerting.dropped_through();
  const std::uint64_t midnight = (all + kIdsInADay - 1) / kIdsInADay * kIdsInADay;
  std::uint64_t dropped = std::min(midnight, too_old(alerting.last_id()));
  if (own.size() >= AlertLog::kKeptOfOwner && all > dropped) {
    const auto newest = own.end() - AlertLog::kKeptOfOwner;
    dropped = std::max(
        dropped,
        (*std::ranges::upper_bound(own.begin(), newest, all, {}, &wire::Alert::id))->id() - 1);
  }
  return dropped;
}

/// Writes the alerts behind those of `open`. `mark` ends the pages' keys.
void write_pages(wire::AlertPage open, std::vector<wire::Alert> alerts, const std::string& mark,
                 wire::CatalogChange& change) {
  for (wire::Alert& alert : alerts) {
    const bool is_last = &alert == &alerts.back();
    add_to(open, std::move(alert));
    std::size_t bytes = 0;
    for (const std::string& members : open.members()) bytes += members.size();
    const bool is_full = open.alerts_size() >= AlertLog::kPageAlerts || bytes >= kMostMembersBytes;
    if (!is_full && !is_last) continue;
    wire::CatalogEntry& entry = add_write(change, key_of(open.alerts(0).id()) + mark, &open);
    if (is_full || entry.value().size() > kMostOpenBytes) {
      entry.mutable_attachment()->swap(*entry.mutable_value());
    }
    open.Clear();
  }
}

}  // namespace

void add_to(wire::AlertPage& page, wire::Alert alert) {
  if (!alert.members().empty()) {
    const auto place = std::ranges::find(page.members(), alert.members()) - page.members().begin();
    if (place == page.members_size()) page.add_members(std::move(*alert.mutable_members()));
    alert.set_members_at(static_cast<std::uint32_t>(place) + 1);
    alert.clear_members();
  }
  *page.add_alerts() = std::move(alert);
}

wire::Alert with_members(wire::Alert alert, const wire::AlertPage& page) {
  if (alert.members_at() == 0) return alert;
  alert.set_members(page.members().at(static_cast<int>(alert.members_at()) - 1));
  alert.clear_members_at();
  return alert;
}

void AlertLog::Page::fill(const std::string& bytes) {
  by_owner.clear();
  content.emplace().ParseFromString(bytes);
  for (const wire::Alert& alert : content->alerts()) by_owner[alert.owner()].push_back(&alert);
}

void AlertLog::take(const std::string& key, const wire::CatalogEntry* entry) {
  if (entry == nullptr) {
    pages_.erase(key);
    return;
  }
  Page& page = pages_[key];
  if (entry->attached_in() == 0) {
    page.fill(entry->value());
  } else if (page.attached_in == 0) {
    page = {};
  }
  page.attached_in = entry->attached_in();
  has_content(*pages_.find(key));
}

bool AlertLog::has_content(const Pages::value_type& page) {
  if (page.second.content) return true;
  const std::uint64_t revision = page.second.attached_in;
  const auto take = [this, key = page.first, revision](const std::optional<std::string>& bytes) {
    const auto found = pages_.find(key);
    if (found != pages_.end() && found->second.attached_in == revision) {
      if (!bytes) spdlog::error("the log has lost the page {}", key);
      found->second.fill(bytes.value_or(""));
    }
    on_read_();
  };
  attachments_.read(revision, page.first, take);
  return false;
}

std::optional<AlertLog::Alerts> AlertLog::after(std::uint64_t id, std::size_t limit,
                                                const Filter& filter) {
  Alerts found;
  auto page = pages_.upper_bound(key_of(id));
  if (page != pages_.begin()) --page;
  for (; page != pages_.end() && found.size() < limit; ++page) {
    if (!has_content(*page)) return std::nullopt;
    for (const wire::Alert& alert : page->second.content->alerts()) {
      if (alert.id() > id && found.size() < limit && filter(alert)) found.push_back(&alert);
    }
  }
  return found;
}

std::optional<AlertLog::Alerts> AlertLog::newest(std::size_t limit, const Filter& filter) {
  Alerts found;
  for (auto page = pages_.rbegin(); page != pages_.rend() && found.size() < limit; ++page) {
    if (!has_content(*page)) return std::nullopt;
    const auto& alerts = page->second.content->alerts();
    for (auto alert = alerts.rbegin(); alert != alerts.rend() && found.size() < limit; ++alert) {
      if (filter(*alert)) found.push_back(&*alert);
    }
  }
  std::ranges::reverse(found);
  return found;
}

std::optional<AlertLog::Alerts> AlertLog::all_of(const std::string& owner) {
  Alerts found;
  bool is_whole = true;
  for (const auto& page : pages_) {
    is_whole &= has_content(page);
    if (const auto own = page.second.by_owner.find(owner); own != page.second.by_owner.end()) {
      found.insert(found.end(), own->second.begin(), own->second.end());
    }
  }
  return is_whole ? std::optional{std::move(found)} : std::nullopt;
}

std::optional<AlertLog::Alerts> AlertLog::of_owner(const std::string& owner,
                                                   const wire::Alerting& alerting) {
  std::optional<Alerts> own = all_of(owner);
  if (!own) return std::nullopt;
  const std::uint64_t dropped = dropped_of(*own, alerting);
  own->erase(own->begin(), std::ranges::upper_bound(*own, dropped, {}, &wire::Alert::id));
  return own;
}

wire::Alert AlertLog::whole(const wire::Alert& alert) const {
  if (alert.members_at() == 0) return alert;
  // This sorts behind the key of a page that starts with the alert, whatever its mark.
  const Page& page = std::prev(pages_.upper_bound(key_of(alert.id()) + '~'))->second;
  return with_members(alert, page.content.value());
}

std::vector<wire::Alert> AlertLog::whole(const Alerts& alerts, std::size_t most_bytes) const {
  std::vector<wire::Alert> copies;
  std::size_t bytes = 0;
  for (const wire::Alert* alert : alerts) {
    bytes += copies.emplace_back(whole(*alert)).ByteSizeLong();
    if (bytes > most_bytes) break;
  }
  return copies;
}

std::optional<std::uint64_t> AlertLog::dropped_through(const std::string& owner,
                                                       const wire::Alerting& alerting) {
  if (alerting.dropped_through() == 0) return 0;
  const std::optional<Alerts> own = all_of(owner);
  return own ? std::optional{dropped_of(*own, alerting)} : std::nullopt;
}

std::optional<AlertLog::Filter> AlertLog::owners_newest(std::uint64_t last_id) {
  absl::flat_hash_map<std::string_view, std::size_t> counts;
  const auto oldest =
      newest(SIZE_MAX, [&](const auto& alert) { return ++counts[alert.owner()] == kKeptOfOwner; });
  if (!oldest) return std::nullopt;
  absl::flat_hash_map<std::string, std::uint64_t> first;
  for (const wire::Alert* alert : *oldest) first[alert->owner()] = alert->id();
  return [first = std::move(first), after = too_old(last_id)](const wire::Alert& alert) {
    const auto own = first.find(alert.owner());
    return alert.id() > after && (own == first.end() || alert.id() >= own->second);
  };
}

void AlertLog::append(std::vector<wire::Alert> alerts, wire::CatalogChange& change) const {
  const bool has_open = !pages_.empty() && pages_.rbegin()->second.attached_in == 0;
  write_pages(has_open ? *pages_.rbegin()->second.content : wire::AlertPage{}, std::move(alerts),
              "", change);
}

std::uint64_t AlertLog::make_room(const Filter& is_needed, wire::CatalogChange& change) {
  wire::AlertPage open;
  auto page = pages_.begin();
  std::size_t left = pages_.size();
  for (; left > 0 && page->first.ends_with(kOwedMark); ++page, --left) {
    if (has_content(*page) && std::ranges::none_of(page->second.content->alerts(), is_needed)) {
      add_write(change, page->first, nullptr);
    } else if (page->second.attached_in == 0) {
      open = *page->second.content;
    }
  }
  std::vector<wire::Alert> owed;
  std::size_t bytes = 0;
  std::uint64_t last = 0;
  for (; left > kMostPages + 1 && bytes < kMostMovedBytes && has_content(*page); ++page, --left) {
    add_write(change, page->first, nullptr);
    for (const wire::Alert& alert : page->second.content->alerts()) {
      if (is_needed(alert)) bytes += owed.emplace_back(whole(alert)).ByteSizeLong();
      last = alert.id();
    }
  }
  write_pages(std::move(open), std::move(owed), kOwedMark, change);
  return last;
}

}  // namespace comove::risk
