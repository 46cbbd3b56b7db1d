#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "roles/publisher/bulletin.hpp"
#include "screen/encode.hpp"

namespace comove::publisher {

/// What a screen asks for. See the stream in docs/api.md.
struct Wish {
  /// Empty for the first, now or when the settings become known. A view that is not in force gives
  /// a stale stream until it is.
  std::string view;
  std::optional<Version> after;
  /// Adds `settings` and `rewound` messages.
  bool settings = false;
  /// Lets results be sent as edits of the one before, in about a tenth of the bytes. It is off for
  /// programs that cannot apply edits, and our clients all turn it on (journal/lean-stream.md).
  bool lean = false;
  /// The screen has another connection, so this one is served after those that are the first, which
  /// then wait half as long. Only a screen knows, and says so on its second
  /// (journal/screen-threads.md).
  bool spare = false;
  /// Groups first come tens to hundreds of milliseconds sooner. They are off for programs that
  /// expect `edges` and `digest` in a result; screens turn them on (journal/two-messages.md).
  Form form = Form::kWhole;
  /// With groups first: the graphs after this version are sent even if the stream starts later.
  std::optional<Version> graphs_after;
  /// For a list view, which `view` then names as the screen does. Its definition is known once a
  /// topic has that revision of the catalog.
  WatchPtr watch;
  std::uint64_t revision = 1;
  /// Given the list view's definition, or null once it is dropped: the screen may be shown only the
  /// results after this version, or none. It is called on the screen's thread.
  std::function<std::optional<Version>(const wire::ListView*)> readable_after =
      [](const wire::ListView*) { return Version{}; };
  /// If there is one, the screen is shown nothing of a list view from that time on.
  std::shared_ptr<const std::atomic<Instant>> lease;
  /// Where views share a connection, each message says which it is for, and only the first view
  /// sends heartbeats.
  bool is_tagged = false;
  bool heartbeats = true;
};

/// One screen's place in its stream. Nothing is queued for it: its next message is made when it can
/// be written, so the age in it is the age at that moment, and a publisher that has gone stale
/// meanwhile says so instead. It belongs to one thread at a time, and outlasts its view.
class Subscription {
 public:
  Subscription(Wish wish, const Bulletin& bulletin, Instant now);
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription();

  /// Its view is filled in once that is known.
  const Wish& wish() const { return wish_; }

  /// The message to write now, if any. Call it only when the connection can take one at once.
  /// No bulletin is older than the last.
  std::optional<Outgoing> next(const Bulletin& bulletin, Instant now);

  /// The screen has taken all that was written to it, so whatever it lacks is our doing.
  void excuse(const Bulletin& bulletin);

  /// Unless there is news, next() has nothing before this.
  Instant quiet_until() const {
    return wish_.heartbeats ? last_sent_ + screen::kHeartbeatPeriod : Instant::max();
  }

  /// The screen has sent this, to ask for the time. A later next() answers.
  void probe(std::string_view text = {});

  /// Whether next() has found that the screen may no longer read its view, that a view of the whole
  /// market has taken its name, or that the settings, which were not known when it began, lack that
  /// view. The screen should be made to ask again.
  bool is_unfounded() const { return unfounded_; }

 private:
  /// Null unless the view is a list view whose definition is known.
  ListTopicPtr list_in(const Bulletin& bulletin) const;
  /// Follows the view's topic as it is created and destroyed. `list` is from list_in().
  void attach(const Bulletin& bulletin, const ListTopic* list);
  /// `list` is the definition of the stream's list view, if it has one.
  std::optional<Outgoing> notice(const Bulletin& bulletin, const wire::ListView* list = nullptr);
  /// As Wish::readable_after, by the topic's definition as it is now.
  std::optional<Version> readable_after(const ListTopic& topic);
  std::optional<Outgoing> list_news(const Bulletin& bulletin, const ListTopic* topic,
                                    const Moment& moment);
  /// The next result or skip of a channel whose view is no longer in force.
  std::optional<Outgoing> last_news(const Channel& channel, const Moment& moment);
  std::optional<Outgoing> news(const Bulletin& bulletin, const Moment& moment);
  std::optional<Outgoing> advise(const Advice& advice);
  std::optional<Outgoing> skip_to_end(const events::Lineage& ending, std::chrono::seconds step);
  std::optional<Outgoing> stale(const Bulletin& bulletin, const Channel* channel,
                                const Moment& moment);

  Wish wish_;
  std::shared_ptr<Counts> counts_;
  /// The serial of its topic, or 0. That of a removed view is kept until we have had its results.
  std::uint64_t topic_ = 0;
  Channel::Cursor cursor_;
  /// The definition that the wish was last asked about, and its answer.
  std::optional<lists::Definition> judged_;
  std::optional<Version> readable_after_;
  /// Until then a list view may be loading, which is no reason to call it stale.
  Instant loaded_by_;
  /// While it lacks the past of a list view, it waits for that until then.
  std::optional<Instant> past_by_;
  Instant last_sent_;
  /// The reason that the screen was given, for as long as we are stale.
  std::optional<std::string_view> told_stale_;
  /// The bulletin's counts of these, as far as the screen has been told.
  std::uint64_t settings_told_ = 0;
  std::uint64_t definition_told_ = 0;
  std::uint64_t rewinds_told_;
  /// 0 unless the screen takes advice. Then the number of the last that was considered for it.
  std::uint64_t serial_ = 0;
  std::uint64_t advice_heard_ = 0;
  bool awaits_first_settings_;
  bool probed_ = false;
  bool unfounded_ = false;
};

/// Those of one connection.
using Subscriptions = std::vector<std::shared_ptr<Subscription>>;

}  // namespace comove::publisher
