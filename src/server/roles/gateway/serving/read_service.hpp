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
#include <utility>

#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/backlog_watch.hpp"
#include "runtime/env.hpp"

namespace comove {

class AttachmentCarrier;

/// A gateway's conversations with those who follow or query the committed log.
class ReadService {
 public:
  /// Further readers are refused. The Reception admits fewer clients, so nodes find room.
  static constexpr std::size_t kMaxReaders = 3 * 4096;
  /// A reader's further queries are declined, and it tries another gateway.
  static constexpr std::size_t kMaxQueries = 8;
  /// The bound of each follower's BacklogWatch. One that falls behind is sent nothing until it has
  /// drained. It then gets a Head, and fetches what it wants of the steps that it missed.
  static constexpr std::size_t kMaxBacklogBytes = 4 << 20;
  /// With more than this unread by all readers together, only those that have read everything get
  /// an answer.
  static constexpr std::size_t kMaxTotalBacklogBytes = 256 << 20;
  static constexpr std::size_t kRecentResults = 64;
  /// A live step with this many returns goes to those outside the gateway's StepShare only after
  /// this long, or when the next one does.
  static constexpr int kLargeStep = 8192;
  static constexpr Duration kSpareDelay = 150ms;

  /// Takes a proposed result, graph report or settings. Throws Error if it is malformed, and sets
  /// the message's refusal for settings that cannot be put in force.
  using Propose = std::function<void(wire::ArchiveMessage&)>;

  /// `name` is the gateway's, and `tuning` is the text that summaries carry.
  ReadService(Env& env, std::string name, log::ReplicatedLog& log, const Ledger& committed,
              AttachmentCarrier& carrier, std::string tuning, Propose propose)
      : env_(env),
        name_(std::move(name)),
        log_(log),
        committed_(committed),
        carrier_(carrier),
        tuning_(std::move(tuning)),
        propose_(std::move(propose)) {}

  /// Summaries carry what this gives as their `doubt`.
  void set_doubt(std::function<std::string()> doubt) { doubt_ = std::move(doubt); }

  /// A reader that `is_urgent` is sent each record before the others are.
  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello, bool is_urgent);

  /// Passes on a committed record. A seal or an early result is left as it was, and may be
  /// applied to the ledger afterwards. Any other record must have been applied already.
  void publish(wire::Record& record, Instant now);

  /// Passes on a step of this gateway's that is not committed yet, to the nodes that ask for that.
  void publish_ahead(wire::Step step, Instant now);

  /// The ledger has been replaced by a checkpoint.
  void restart();

  /// Brings new and drained followers up to date, if this gateway itself is. Call it often.
  void greet_followers();

 private:
  struct Reader {
    std::unique_ptr<Link> link;
    std::string name;
    bool may_propose = false;
    /// The newest wire::kRules that it knows.
    std::uint32_t rules = 0;
    std::optional<wire::Follow> follow;
    bool greeted = false;
    std::map<std::uint64_t, Handle> queries;
    BacklogWatch watch{kMaxBacklogBytes};
    /// The version and `sealed_at_ns` of the last step that it was sent ahead.
    std::pair<std::int64_t, std::int64_t> ahead;
    /// The last step, if it has yet to be sent.
    wire::Frame spare;
  };

  struct FinalResult {
    wire::Frame frame;
    bool is_whole = false;
  };

  void receive(Reader& reader, wire::ArchiveMessage& message);
  void query(Reader& reader, const wire::Query& query);
  bool is_hoarding(const Reader& reader) const;
  void publish(wire::Step& step, Instant now);
  void send_spares();
  static bool is_listening(Reader& reader, Instant now);
  void greet(Reader& reader);
  void forget_removed_views();
  wire::Frame remember(wire::Result result);
  wire::Frame head() const;

  Env& env_;
  std::string name_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  AttachmentCarrier& carrier_;
  std::string tuning_;
  std::function<std::string()> doubt_;
  Propose propose_;
  std::map<std::string, std::deque<FinalResult>> recent_results_;
  std::list<Reader> readers_;
  Handle sending_spares_;
};

}  // namespace comove
