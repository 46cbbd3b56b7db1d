#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/replicated_log.hpp"
#include "roles/gateway/ledger.hpp"
#include "roles/gateway/reader_place.hpp"
#include "runtime/env.hpp"

namespace comove {

/// A gateway's conversations with those who follow or query the committed log.
class ReadService {
 public:
  /// Further readers are refused.
  static constexpr std::size_t kMaxReaders = 4096;
  /// A reader's further queries are declined, and it tries another gateway.
  static constexpr std::size_t kMaxQueries = 8;
  /// A follower with more than this unread is sent nothing until it has drained. It then gets a
  /// Head, and fetches what it wants of the steps that it missed.
  static constexpr std::size_t kMaxBacklogBytes = 4 << 20;
  /// With more than this unread by all readers together, only those that have read everything get
  /// an answer.
  static constexpr std::size_t kMaxTotalBacklogBytes = 256 << 20;
  static constexpr std::size_t kRecentResults = 64;

  /// Takes a proposed result, graph report or settings. Throws Error if it is malformed, and sets
  /// the message's refusal for settings that cannot be put in force.
  using Propose = std::function<void(wire::ArchiveMessage&)>;

  /// `tuning` is the text that summaries carry.
  ReadService(Env& env, log::ReplicatedLog& log, const Ledger& committed, std::string tuning,
              Propose propose)
      : env_(env),
        log_(log),
        committed_(committed),
        tuning_(std::move(tuning)),
        propose_(std::move(propose)) {}

  void accept(std::unique_ptr<Link>&& link, bool may_propose, ReaderPlace place);

  /// Sends an encoded step that is not yet committed to one judge, the nearest. The others wait for
  /// the commit, so that they can go on at once if that one has to take the step back.
  void send_ahead(std::string_view step);

  /// Passes on a committed seal or early result as it is encoded, since screens wait for these.
  /// Returns false for any other record.
  bool pass_on(std::string_view record);

  /// Passes on any other committed record, once it has been applied to the ledger.
  void publish(wire::Record& record);

  /// The ledger has been replaced by a checkpoint.
  void restart();

  /// Brings new and drained followers up to date, if this gateway itself is. Call it often.
  void greet_followers();

 private:
  struct Reader {
    std::unique_ptr<Link> link;
    bool may_propose = false;
    ReaderPlace place;
    std::optional<wire::Follow> follow;
    bool greeted = false;
    std::map<std::uint64_t, Handle> queries;
    /// What waits for the place's delay, and the timer of the first of it.
    std::vector<wire::Frame> held;
    Handle release;
  };

  struct FinalResult {
    wire::Frame frame;
    bool is_whole = false;
  };

  void receive(Reader& reader, wire::ArchiveMessage& message);
  void query(Reader& reader, const wire::Query& query);
  bool is_hoarding(const Reader& reader) const;
  void send_to(const wire::Frame& frame, const std::function<bool(const wire::Follow&)>& wants,
               Duration for_groups = {});
  void hold(Reader& reader, const wire::Frame& frame, Duration for_groups);
  bool has_all_groups() const;
  static void release(Reader& reader);
  void greet(Reader& reader);
  wire::Frame remember(wire::Result result);
  wire::Frame head(bool with_omissions) const;

  Env& env_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  std::string tuning_;
  Propose propose_;
  std::map<std::string, std::deque<FinalResult>> recent_results_;
  std::list<Reader> readers_;
  /// Whether the last step's groups came before its graph, as the next one's then will.
  bool had_groups_ = false;
};

}  // namespace comove
