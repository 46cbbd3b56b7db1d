#include "roles/publisher/subscription.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "documents/shared_since.hpp"
#include "screen/json.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::publisher {
namespace {

using Body = std::shared_ptr<const std::string>;

/// Screens with the same share get one copy, which is then also compressed once.
Body shown_since(const Body& body, Version first) {
  constexpr std::size_t kMostKnown = 8;
  using Key = std::pair<Body, Version>;
  thread_local std::deque<std::pair<Key, Body>> known;
  const auto found = std::ranges::find(known, Key{body, first}, &std::pair<Key, Body>::first);
  if (found != known.end()) return found->second;
  std::optional<std::string> own = documents::with_groups_since(*body, first);
  if (known.size() == kMostKnown) known.pop_back();
  return known
      .emplace_front(Key{body, first},
                     own ? std::make_shared<const std::string>(std::move(*own)) : body)
      .second;
}

/// A screen that resumes waits for its past while the gateways answer, but no longer than results
/// of a second are kept.
constexpr Duration kPastPatience = Channel::kKeptResults * 1s;

}  // namespace

Subscription::Subscription(Wish wish, const Bulletin& bulletin, Instant now)
    : wish_(std::move(wish)),
      counts_(bulletin.counts),
      cursor_{.form = wish_.form, .covered = wish_.after},
      loaded_by_(now + Watch::kLoadingTime),
      last_sent_(now),
      rewinds_told_(bulletin.rewinds),
      awaits_first_settings_(!bulletin.settings && !wish_.watch) {
  if (wish_.form == Form::kGroupsFirst) cursor_.graphs_covered = wish_.graphs_after;
  ++counts_->screens;
  if (wish_.watch) ++wish_.watch->screens;
  if (wish_.heartbeats) ++counts_->connections;
  attach(bulletin, list_in(bulletin).get());
}

Subscription::~Subscription() {
  --counts_->screens;
  if (wish_.watch) --wish_.watch->screens;
  if (wish_.heartbeats) --counts_->connections;
}

void Subscription::probe(std::string_view text) {
  probed_ = true;
  if (serial_ != 0 || text != screen::kProbe) return;
  serial_ = ++counts_->serials;
  counts_->takes_advice = true;
}

std::optional<Outgoing> Subscription::advise(const Advice& advice) {
  if (serial_ == 0 || std::exchange(advice_heard_, advice.number) == advice.number) return {};
  std::optional<std::string> text =
      advice.message_for(serial_, wish_.is_tagged ? nullptr : wish_.watch.get());
  if (!text) return {};
  return Outgoing{std::move(*text)};
}

ListTopicPtr Subscription::list_in(const Bulletin& bulletin) const {
  ListTopicPtr list = wish_.watch ? bulletin.find(*wish_.watch) : nullptr;
  if (list && list->revision < wish_.revision) list.reset();
  return list;
}

void Subscription::attach(const Bulletin& bulletin, const ListTopic* list) {
  if (!bulletin.settings) return;
  if (wish_.view.empty()) wish_.view = bulletin.settings->views(0).name();
  const Topic* topic = wish_.watch ? list : bulletin.find(wish_.view);
  if (std::exchange(awaits_first_settings_, false)) unfounded_ = topic == nullptr;
  if (topic != nullptr && std::exchange(topic_, topic->serial) != topic->serial) {
    topic->channel->join(cursor_);
  }
}

void Subscription::excuse(const Bulletin& bulletin) {
  const ListTopicPtr list = list_in(bulletin);
  const Topic* topic = wish_.watch ? list.get() : bulletin.find(wish_.view);
  if (topic == nullptr && !wish_.watch) {
    if (const RemovedView* removed = bulletin.find_removed(wish_.view)) topic = &removed->topic;
  }
  if (topic != nullptr && topic_ != 0 && topic->serial == topic_) topic->channel->excuse(cursor_);
}

std::optional<Outgoing> Subscription::next(const Bulletin& bulletin, Instant now) {
  // The catalog of a restored log may never reach the revision.
  if (now >= loaded_by_) wish_.revision = 1;
  const ListTopicPtr list = list_in(bulletin);
  attach(bulletin, list.get());
  const Moment moment = bulletin.moment(now);
  if (bulletin.awaits_time(now)) return {};
  std::optional<Outgoing> message =
      wish_.watch ? list_news(bulletin, list.get(), moment) : notice(bulletin);
  if (!message && !wish_.watch) message = news(bulletin, moment);
  if (message && message->body && readable_after_.value_or(Version{}) != Version{}) {
    const std::chrono::seconds step = wire::step_of(*bulletin.settings);
    message->body = shown_since(message->body, wire::floor_version(*readable_after_, step) + step);
  }
  if (message && message->late) ++counts_->late_results;
  if (message && message->skip) ++counts_->skip_notices;
  if (message && wish_.is_tagged) {
    std::string tag = R"("for":)";
    screen::append_quoted(tag, wish_.view);
    message->head.insert(1, tag += ',');
  }
  if (!message && probed_ && moment.latest) {
    probed_ = false;
    message = Outgoing{screen::probe_answer_json(*moment.latest)};
  }
  if (!message && bulletin.advice) message = advise(*bulletin.advice);
  if (!message && now >= quiet_until()) {
    message = Outgoing{std::string{screen::kHeartbeatJson}};
  }
  if (message) last_sent_ = now;
  return message;
}

std::optional<Outgoing> Subscription::notice(const Bulletin& bulletin, const wire::ListView* list) {
  if (!wish_.settings || !bulletin.settings) return {};
  if (std::exchange(rewinds_told_, bulletin.rewinds) != bulletin.rewinds) {
    return Outgoing{screen::compact(boost::json::object{{"type", "rewound"}})};
  }
  const std::uint64_t definition = list != nullptr ? list->definition() : 0;
  if (settings_told_ == bulletin.settings_changes && definition_told_ == definition) return {};
  settings_told_ = bulletin.settings_changes;
  definition_told_ = definition;
  boost::json::object fields = documents::with_settings({{"type", "settings"},
                                                         {"cluster", bulletin.cluster_id},
                                                         {"log", bulletin.log},
                                                         {"view", wish_.view}},
                                                        *bulletin.settings);
  if (list != nullptr) {
    boost::json::object own = documents::list_view(*list, *bulletin.settings);
    own["name"] = wish_.view;
    fields["views"].as_array().push_back(std::move(own));
  }
  return Outgoing{screen::compact(fields)};
}

std::optional<Version> Subscription::readable_after(const ListTopic& topic) {
  if (!judged_ || *judged_ != topic.definition) {
    judged_.emplace(topic.definition);
    readable_after_ = wish_.readable_after(topic.definition.get());
  }
  return readable_after_;
}

std::optional<Outgoing> Subscription::list_news(const Bulletin& bulletin, const ListTopic* topic,
                                                const Moment& moment) {
  // The stream stays open, or an outage of the log would end with all screens calling at once.
  if (wish_.lease && moment.now >= wish_.lease->load()) {
    constexpr std::string_view kReason = "no quorum";
    if (std::exchange(told_stale_, kReason) == kReason) return {};
    return Outgoing{screen::stale_json(cursor_.holds, kReason)};
  }
  const bool may_be_loading = moment.now < loaded_by_ && bulletin.has_quorum;
  const Channel nothing{1s};
  if (topic == nullptr || !bulletin.settings) {
    return may_be_loading ? std::nullopt : stale(bulletin, &nothing, moment);
  }
  const std::optional<Version> after = readable_after(*topic);
  if (!after) {
    unfounded_ = true;
    return {};
  }
  if (auto message = notice(bulletin, topic->definition.get())) return message;
  const Channel& channel = *topic->channel;
  // The change that brought a newer definition may have ended the share too.
  if (*after != Version{} && topic->result_definition > topic->definition->definition()) {
    return channel.is_current(moment) ? std::nullopt : stale(bulletin, &channel, moment);
  }
  if (may_be_loading && channel.newest() == Version{}) return {};
  const std::chrono::seconds step = wire::step_of(*bulletin.settings);
  if (const Version hidden = wire::floor_version(*after, step); hidden != Version{}) {
    if (channel.newest_shown() <= hidden) return stale(bulletin, &nothing, moment);
    if (cursor_.covered && *cursor_.covered < hidden) {
      return skip_to(cursor_, hidden, step,
                     documents::skip_reason(events::Gap::Cause::kViewAbsent));
    }
  }
  if (cursor_.covered && *cursor_.covered < std::min(channel.follows(), topic->past_after)) {
    if (!past_by_) past_by_ = moment.now + kPastPatience;
    bulletin.watchlist->want_past(*wish_.watch, *cursor_.covered);
    if (moment.now < *past_by_) {
      channel.excuse(cursor_);
      return channel.is_current(moment) ? std::nullopt : stale(bulletin, &channel, moment);
    }
  } else {
    past_by_.reset();
  }
  if (!topic->definition) {
    if (auto message = last_news(channel, moment)) return message;
    if (!topic->ending) {
      const bool waits = may_be_loading || channel.is_current(moment);
      return waits ? std::nullopt : stale(bulletin, &channel, moment);
    }
    if (auto skipped = skip_to_end(*topic->ending, step)) return skipped;
    unfounded_ = bulletin.find(wish_.view) != nullptr;
    return unfounded_ ? std::nullopt : stale(bulletin, nullptr, moment);
  }
  if (!channel.is_current(moment)) return stale(bulletin, &channel, moment);
  told_stale_.reset();
  return channel.next(cursor_, *moment.latest, wish_.lean);
}

std::optional<Outgoing> Subscription::last_news(const Channel& channel, const Moment& moment) {
  if (auto graph = channel.next_graph(cursor_)) return graph;
  if (cursor_.covered && channel.is_current(moment, cursor_.form)) {
    if (auto message = channel.next(cursor_, *moment.latest, wish_.lean)) {
      told_stale_.reset();
      return message;
    }
  }
  return channel.skip_rest(cursor_);
}

std::optional<Outgoing> Subscription::news(const Bulletin& bulletin, const Moment& moment) {
  if (const Topic* topic = bulletin.find(wish_.view)) {
    const Channel& channel = *topic->channel;
    if (auto graph = channel.next_graph(cursor_)) return graph;
    if (!channel.is_current(moment, cursor_.form)) return stale(bulletin, &channel, moment);
    told_stale_.reset();
    return channel.next(cursor_, *moment.latest, wish_.lean);
  }
  const RemovedView* removed = bulletin.find_removed(wish_.view);
  if (removed == nullptr) return stale(bulletin, nullptr, moment);
  if (topic_ != 0 && topic_ == removed->topic.serial) {
    if (auto message = last_news(*removed->topic.channel, moment)) return message;
    topic_ = 0;
  }
  const std::chrono::seconds step = wire::step_of(*bulletin.settings);
  if (auto skipped = skip_to_end(removed->ending, step)) return skipped;
  return stale(bulletin, nullptr, moment);
}

std::optional<Outgoing> Subscription::skip_to_end(const events::Lineage& ending,
                                                  std::chrono::seconds step) {
  if (!cursor_.covered) return {};
  if (auto lost = give_up_graphs(cursor_, ending.follows)) return lost;
  cursor_.covered = wire::floor_version(*cursor_.covered, step);
  if (*cursor_.covered + step >= ending.version) return {};
  const events::Gap gap = ending.gap_from(*cursor_.covered + step, step);
  return skip_to(cursor_, gap.to, step, documents::skip_reason(gap.cause));
}

std::optional<Outgoing> Subscription::stale(const Bulletin& bulletin, const Channel* channel,
                                            const Moment& moment) {
  // After an outage the first whole result is a moment behind its groups, which is no new reason.
  if (told_stale_ && channel != nullptr && channel->is_current(moment, Form::kGroupsFirst) &&
      !channel->lacks_graph(moment)) {
    return {};
  }
  const std::string_view reason = bulletin.stale_reason(channel, cursor_.form, moment);
  if (std::exchange(told_stale_, reason) == reason) return {};
  const Version last = channel != nullptr ? channel->newest_shown(cursor_.form) : Version{};
  return Outgoing{screen::stale_json(last, reason)};
}

}  // namespace comove::publisher
