// What books have gained since some version, worked out from the log. See spec/arithmetic.md.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "client/catalog_client.hpp"
#include "exposure/gain_ledger.hpp"
#include "risk/books/books.hpp"
#include "risk/gains/tally.hpp"

namespace comove::risk {

/// Adds up the log's steps and trades for the books that are asked about, and stores nothing. Each
/// pass over the log serves all who ask meanwhile. Sums that run up to the present are then kept up
/// to date, so only the first question about a book and a day waits.
///
/// Users take turns, and what is kept is bounded for each and in all. A question that has no room
/// takes it from the sums that were used longest ago, or else waits.
class Gains {
 public:
  /// The bytes that may be kept beyond twice those of a day's sums for all books.
  struct Room {
    std::size_t of_one = 64 << 20;
    std::size_t of_all = 512 << 20;
  };

  struct Wanted {
    HeadPtr head;
    /// The versions after this one count.
    Version from;
    /// If not 0, the book's present revision, whose positions stand in for those that it had.
    std::uint64_t held = 0;
  };

  struct Question {
    std::vector<Wanted> books;
    /// The catalog's copy has every change from before its seal.
    Version to;
    /// Then a later end will do. Otherwise the log has a step at `to` or after it.
    bool is_live = false;
    /// As for an Account.
    std::chrono::seconds period{};
    users::Caller who;
    /// When it was first asked. ask() sets it.
    std::optional<Instant> since;
  };

  enum class Status { kReady, kComing, kStepsGone };

  /// One of a question's books. Neither of the last two is set if the log has lost its positions.
  struct Row {
    HeadPtr head;
    Version from;
    AccountPtr account;
    /// In its place, if no step has counted for the book yet.
    RevisionPtr unopened;
  };

  /// It runs on a lane, and gets the rows in the question's order and the version that they end at.
  using Reader = std::function<void(GainLedger&, std::span<Row>, Version)>;

  /// `newest` gives the newest version that is known to be sealed. `on_news` is called when
  /// something that was coming may have come.
  Gains(Env& env, const Cluster& cluster, const std::string& name, CatalogClient& catalog,
        Books& books, std::function<Version()> newest, std::function<void()> on_news);

  /// If it is ready, `read` is run, and then `done` on our own thread. Ask again while it is
  /// coming, since the work stops if nobody does.
  Status ask(Question& question, Reader read, std::function<void()> done);

  void set_room(Room room) { room_ = room; }
  /// What the sums that are kept may take, by the user whose question began them.
  const Tally& kept() const { return kept_; }

  /// Soon does whatever has become possible.
  void wake();

 private:
  static constexpr Version kLive = Version::max();
  /// A ledger's own tables, for a wide market.
  static constexpr std::size_t kPassBytes = 8 << 20;

  struct Key {
    /// It may be kLive.
    Version to;
    std::string book;
    std::uint64_t created_in = 0;
    Version from;
    std::chrono::seconds period{};
    std::uint64_t held = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Pass;
  using PassPtr = std::shared_ptr<Pass>;

  struct Entry {
    enum class State { kNew, kOpen, kLost, kStepsGone };

    HeadPtr head;
    AccountPtr account;
    Pass* pass = nullptr;
    std::string user;
    std::size_t bytes = 0;
    Instant used_at;
    /// A question is taken to be waiting for it until then.
    Instant wanted_until;
    State state = State::kNew;
    /// What the ledger has yet to be told. The trades are all that count at `traded_until`.
    RevisionPtr opening;
    std::deque<NewValue> trades;
    Version traded_until;
  };
  using Entries = std::map<Key, Entry>;

  /// Accounts that move through the log together.
  struct Pass {
    Version to;
    std::string user;
    /// Ranges of about one length have the same, and only those wait for each other.
    int length = 0;
    /// It pauses then, unless it has reached the present once and only keeps up.
    Instant wanted_until;
    bool keeps_up = false;
    std::vector<Entries::value_type*> entries;
    /// Only the lane touches it.
    std::shared_ptr<GainLedger> ledger = std::make_shared<GainLedger>();
    /// The lane has been given all up to `at`, of which `last_step` is the last step.
    std::optional<Version> at;
    Version last_step;
    /// The stretch after that. It is whole once `reading` is over.
    std::optional<Version> until;
    std::vector<wire::Step> steps;
    /// If not 0, the log no longer has some steps from `at` up to this version.
    Version gone_until;
    Handle reading;
    bool is_on_lane = false;
  };

  void notice_rewinds();
  static Key key_of(const Question& question, const Wanted& book);
  /// Returns false if there is no room yet for the question's accounts.
  bool open_accounts(const Question& question, Instant wanted_until);
  Pass& unbegun_pass(Version to, int length, const std::string& user);
  void add_entry(const Key& key, Entry entry, Pass& pass);
  bool make_room(const std::string& user, std::size_t bytes);
  /// Drops the user's accounts that were used longest ago, until those take at most so much.
  void shrink(const std::string& user, std::size_t most, bool spares_wanted);
  void work();
  Version target_of(const Pass& pass) const;
  /// Whether it has far to go, and is wanted.
  bool needs_turns(const Pass& pass) const;
  void begin_passes();
  void give_turns();
  void join_passes();
  void read_stretch(Pass& pass, Version target);
  /// Returns false while some positions or trades of the stretch are being read.
  bool gather(const Key& key, Entry& entry, const Pass& pass);
  void hand_over(const PassPtr& pass);
  void tidy_up();
  void drop(const std::function<bool(const Entries::value_type&)>& is_dropped);

  Env& env_;
  CatalogClient& catalog_;
  Books& books_;
  std::function<Version()> newest_;
  std::function<void()> on_news_;
  Archive archive_;
  /// What was added up before this last rose may be of a history that the log has lost.
  std::uint64_t rewinds_ = 0;
  Entries entries_;
  Room room_;
  Tally kept_;
  /// Of the answers that the lane has yet to write.
  Tally writing_;
  /// Those who were given a stretch longest ago come first. Others come before them.
  std::vector<std::string> turns_;
  std::list<PassPtr> passes_;
  /// Live passes are to reach `wanted_`. They all stop at `goal_` first, so that they meet.
  Version wanted_;
  Version goal_;
  Handle waking_;
  Handle confirming_;
  Handle timer_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::risk
