#include "roles/publisher/outlook.hpp"

#include "base/error.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::publisher {
namespace {

/// How far `after` may lead cluster time. Clocks that jump stay well within it.
constexpr Duration kMaxAfterLead = 1h;

}  // namespace

std::shared_ptr<const Topic> Outlook::topic(std::string_view view) const {
  if (const Topic* market = bulletin_->find(view)) return {bulletin_, market};
  const WatchPtr watch = bulletin_->watchlist->find(view);
  const ListTopicPtr list = watch && settings() != nullptr ? bulletin_->find(*watch) : nullptr;
  return list != nullptr && (list->definition || list->revision == 0) ? list : nullptr;
}

std::shared_ptr<const Channel> Outlook::channel(std::string_view view) const {
  const auto found = topic(view);
  return found != nullptr ? found->channel : nullptr;
}

bool Outlook::is_loading(const Watch& watch, std::uint64_t revision) const {
  const ListTopicPtr list = bulletin_->find(watch);
  return has_quorum() &&
         (list == nullptr || list->revision < revision ||
          (list->channel->newest() == Version{} && env_.now() < watch.since + Watch::kLoadingTime));
}

std::shared_ptr<Subscription> Outlook::subscribe(Wish wish) const {
  const auto [now, latest] = moment();
  if (wish.after && latest &&
      *wish.after > std::chrono::ceil<std::chrono::seconds>(*latest + kMaxAfterLead)) {
    throw Error("after={} is in the future; a version is a Unix time in seconds",
                count(*wish.after));
  }
  if (wish.watch) wish.form = Form::kWhole;
  return std::make_shared<Subscription>(std::move(wish), *bulletin_, now);
}

Outlook::Latest Outlook::latest(std::string_view view, Form form) const {
  const auto results = channel(view);
  if (bulletin_->find(view) == nullptr) form = Form::kWhole;
  const Moment now = moment();
  if (results == nullptr || !results->is_current(now, form)) {
    const Version last = results != nullptr ? results->newest_shown(form) : Version{};
    return {.stale = true,
            .json = screen::stale_json(last, bulletin_->stale_reason(results.get(), form, now))};
  }
  Channel::Cursor cursor{.form = form};
  results->join(cursor);
  return {.json = results->next(cursor, *now.latest)->text()};
}

Version Outlook::newest(std::string_view view) const {
  const auto results = channel(view);
  return results != nullptr ? results->newest() : Version{};
}

bool Outlook::is_current(std::string_view view) const {
  const auto results = channel(view);
  return results != nullptr && results->is_current(moment(), Form::kGroupsFirst);
}

bool Outlook::is_live(std::string_view view) const {
  const std::optional<UnixNanos> latest = moment().latest;
  return latest && is_current(view) &&
         *latest - newest(view) <= wire::step_of(*settings()) + screen::kLateAfter;
}

Version Outlook::newest_whole(std::string_view view) const {
  const auto results = channel(view);
  if (results == nullptr) return {};
  const bool waits = results->newest() == results->newest_shown(Form::kGroupsFirst);
  return waits ? results->newest_shown(Form::kWhole) : results->newest();
}

const events::Lineage* Outlook::ending(std::string_view view) const {
  const RemovedView* removed = bulletin_->find_removed(view);
  return removed != nullptr ? &removed->ending : nullptr;
}

std::shared_ptr<Outlines> Outlook::outlines(std::string_view view) const {
  const auto found = topic(view);
  return found != nullptr ? found->outlines : nullptr;
}

}  // namespace comove::publisher
