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

namespace comove::risk {

/// Adds up the log's steps and trades for the books that are asked about, and stores nothing. Each
/// pass over the log serves all who ask meanwhile. Sums that run up to the present are then kept up
/// to date, so only the first question about a book and a day waits.
class Gains {
 public:
  /// Positions in all accounts. Beyond the first, idle ones are dropped early.
  static constexpr std::size_t kRoom = 12'000'000;
  static constexpr std::size_t kMostPositions = 2 * kRoom;
  /// Different ends that may be asked for at once.
  static constexpr std::size_t kMostPasses = 32;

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
  };

  enum class Status { kReady, kComing, kFull, kStepsGone };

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
  /// coming.
  Status ask(const Question& question, Reader read, std::function<void()> done);

  /// Soon does whatever has become possible.
  void wake();

 private:
  struct Key {
    /// Version::max() if it is live.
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
    Instant used_at;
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
  Entry& entry_for(const Key& key, const HeadPtr& head);
  void work();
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
  std::size_t positions_ = 0;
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
