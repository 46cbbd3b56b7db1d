#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "roles/publisher/bulletin.hpp"
#include "roles/publisher/subscription.hpp"
#include "runtime/env.hpp"

namespace comove::publisher {

/// What one thread knows of a publisher: a bulletin, and what follows from it at present.
class Outlook {
 public:
  struct Latest {
    bool stale = false;
    /// A result or a stale message.
    std::string json;
  };

  Outlook(const Env& env, std::shared_ptr<const BulletinBoard> board)
      : env_(env), board_(std::move(board)), bulletin_(board_->newest()) {}

  const std::shared_ptr<const BulletinBoard>& board() const { return board_; }

  /// Takes the newest bulletin. Pointers that it gave from the last are valid until then.
  void refresh() const { bulletin_ = board_->newest(); }

  /// The settings in force. Null until the log has been heard.
  const wire::Settings* settings() const { return bulletin_->settings.get(); }

  /// Whether it is linked to the log and has heard the time from a majority.
  bool has_quorum() const { return bulletin_->has_quorum; }
  bool awaits_time() const { return bulletin_->awaits_time(env_.now()); }

  /// How often the log has lost what it had delivered. Whatever was read before then may be wrong.
  std::uint64_t rewinds() const { return bulletin_->rewinds; }

  /// Throws Error if `after` lies in the future, where the screen would wait in vain.
  std::shared_ptr<Subscription> subscribe(Wish wish) const;

  /// Whether a whole-market view has that name, or had it lately.
  bool knows(std::string_view view) const {
    return bulletin_->find(view) != nullptr || ending(view) != nullptr;
  }

  /// Has the list view followed, for as long as this is held. The questions below then cover it.
  WatchPtr watch(std::string_view view) const {
    return bulletin_->watchlist->watch(view, env_.now());
  }
  /// Whether the watch is new, and its view's definition or last result may still be on their way.
  /// `revision` is as in a Wish.
  bool is_loading(const Watch& watch, std::uint64_t revision) const;

  Latest latest(std::string_view view, Form form = Form::kWhole) const;

  /// The newest version of the view that has been heard of, or 0; whether its groups are current;
  /// and whether they are also recent enough not to be late for that reason alone.
  Version newest(std::string_view view) const;
  bool is_current(std::string_view view) const;
  bool is_live(std::string_view view) const;

  /// The newest version that has been heard of and is not waiting for its graph, or 0.
  Version newest_whole(std::string_view view) const;

  /// For a view that has been removed: the lineage that a result would have had at the first
  /// version without the view. Null for any other, and if the gateways have forgotten.
  const events::Lineage* ending(std::string_view view) const;

  /// Null unless the view is in force.
  std::shared_ptr<Outlines> outlines(std::string_view view) const;

 private:
  /// Null unless the view is in force.
  std::shared_ptr<const Topic> topic(std::string_view view) const;
  std::shared_ptr<const Channel> channel(std::string_view view) const;
  Moment moment() const { return bulletin_->moment(env_.now()); }

  const Env& env_;
  std::shared_ptr<const BulletinBoard> board_;
  mutable BulletinPtr bulletin_;
};

}  // namespace comove::publisher
