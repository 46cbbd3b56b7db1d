#include "log/replicated_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "log/applier.hpp"
#include "log/archive/archiver.hpp"
#include "log/archive/founding_check.hpp"
#include "log/archive/joined_reader.hpp"
#include "log/crosscheck.hpp"
#include "log/history_repair.hpp"
#include "log/loss_note.hpp"
#include "log/raft/holdings.hpp"
#include "log/raft/member.hpp"
#include "log/repair.hpp"
#include "log/retainer.hpp"
#include "log/scrubber.hpp"
#include "log/start_record.hpp"
#include "log/storage/abandoned.hpp"
#include "log/storage/birthmark.hpp"

namespace comove::log {
namespace {

/// A replica that was level counts as catching up again once it is this many entries behind.
constexpr Index kMaxLagEntries = 2000;
constexpr Duration kCheckpointAskPeriod = 200ms;
/// An urgent entry of this size, such as a large market's seal, leaves before the turn ends.
constexpr std::size_t kWorthShippingBytes = 64 << 10;

/// Joins the parts, and runs them in turns: whatever one pass of the loop brought in is written,
/// shipped and applied together.
class Log final : public ReplicatedLog {
 public:
  Log(Env& env, Config config, Listener& listener)
      : env_(env),
        config_(std::move(config)),
        listener_(listener),
        store_(env, config_, [this] { flushed(); }),
        start_record_(env, config_, store_),
        reader_(env, store_),
        joined_(env, store_, reader_),
        peers_(env, config_, store_.members(), peer_handlers()),
        member_(env, config_, store_, reader_, peers_, [this] { return holdings(); }),
        applier_(env, store_, reader_, listener, [this] { wake(); }),
        scrubber_(env, config_, store_),
        crosscheck_(env, store_, reader_, peers_),
        repairer_(env, config_, store_, reader_, peers_, std::bind_front(&Log::last_word, this)),
        history_repairer_(env, config_, store_, reader_, peers_,
                          std::bind_front(&Log::last_word, this)),
        retainer_(env, config_, store_, listener),
        ticker_(env.every(config_.election_timeout / Member::kTicksPerTimeout, [this] { tick(); })),
        checkpoint_asker_(env.every(kCheckpointAskPeriod, [this] { ask_for_checkpoint(); })) {
    wake();
  }

  ~Log() override {
    if (blobs_) blobs_->interrupt();
  }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override {
    peers_.accept(std::move(link), hello);
  }

  Index append(std::string payload, std::optional<Mark> mark) override {
    invariant(payload.size() <= kMaxPayloadBytes, "an entry is within its bound");
    if (!told_reign_ || told_reign_ != member_.reign()) {
      return 0;
    }
    const std::size_t bytes = payload.size();
    wire::LogEntry entry;
    entry.set_payload(std::move(payload));
    if (mark) {
      entry.set_stream(std::move(mark->stream));
      entry.set_key(mark->key);
    }
    const bool is_urgent = log::is_urgent(entry, config_);
    const Index index = member_.submit(std::move(entry));
    if (is_urgent) last_urgent_ = index;
    pending_.push_back({index, bytes, env_.now()});
    pending_bytes_ += bytes;
    if (is_urgent && bytes >= kWorthShippingBytes) member_.pump();
    wake();
    return index;
  }

  std::size_t pending_bytes() const override { return pending_bytes_; }

  bool has_urgent_entries() const override {
    return !pending_.empty() && pending_.front().index <= last_urgent_;
  }

  void save_checkpoint(Index index, std::string state, std::vector<Mark> keep_from) override {
    invariant(index <= applier_.applied(), "a checkpoint is of applied entries");
    invariant(state.size() <= kMaxCheckpointBytes, "a checkpoint is within its bound");
    wire::LogCheckpoint checkpoint;
    checkpoint.set_index(index);
    if (const auto& latest = *store_.checkpoints().latest(); index == latest.index()) {
      checkpoint.set_term(latest.term());
    } else if (index >= store_.cache_base() && index <= store_.committed()) {
      checkpoint.set_term(store_.position(index).term);
    }
    checkpoint.set_state(std::move(state));
    Eras& eras = *checkpoint.mutable_eras() = store_.eras();
    note_era(eras, index + 1, era_at(eras, index));
    record_term_ends(checkpoint, applier_.known());
    keep_marks(checkpoint, std::move(keep_from), *store_.checkpoints().latest());
    store_.checkpoints().save(std::move(checkpoint));
  }

  void note_archive(const std::string& encoded) override {
    std::optional<wire::ArchiveState> state;
    invariant(encoded.empty() || state.emplace().ParseFromString(encoded),
              "a logged state of the archive parses");
    const std::optional<wire::ArchiveState>& former = store_.archived();
    if (!state || !former || state->plan().url() != former->plan().url() ||
        state->plan().second_url() != former->plan().second_url() ||
        state->plan().region() != former->plan().region()) {
      if (blobs_) std::exchange(blobs_, nullptr)->interrupt();
    }
    if (state && !blobs_) {
      blobs_ =
          std::make_shared<archive::Blobs>(archive::open_stores(state->plan(), config_.open_store));
    }
    store_.note_archived(std::move(state));
    joined_.note_change(blobs_);
    if (archiver_) return archiver_->note_change(blobs_);
    archiver_.emplace(env_, config_, store_, reader_, archiver_handlers(), blobs_);
  }

  Handle read(Index first, Index last, std::size_t max_bytes, ReadCallback callback,
              Losses losses) override {
    using enum Selection::Kind;
    return select({.first = first,
                   .last = last,
                   .max_bytes = max_bytes,
                   .kind = losses == Losses::kReport ? kPayloadsAndLosses : kPayloads},
                  std::move(callback));
  }

  Handle read_marked(std::string stream, std::int64_t first_key, std::int64_t last_key,
                     std::size_t max_bytes, ReadCallback callback, Index from, Gaps gaps,
                     Index to) override {
    invariant(!stream.empty(), "a stream has a name");
    return select({.first = from,
                   .last = to,
                   .max_bytes = max_bytes,
                   .stream = std::move(stream),
                   .first_key = first_key,
                   .last_key = last_key,
                   .crosses_gaps = gaps == Gaps::kCross},
                  std::move(callback));
  }

  Handle seek(Mark mark, SeekCallback callback) override {
    // Releases up to 0.4.0 gave no key to an entry without a stream.
    if (era_at(store_.eras(), reach_of(store_).first) == wire::era_of(kOrigin.term)) mark.key = 0;
    return joined_.seek(mark, std::move(callback));
  }

  std::optional<std::int64_t> first_key(std::string_view stream) const override {
    return store_.joins_archive() ? 0 : reader_.first_key(stream);
  }
  std::optional<std::int64_t> first_own_key(std::string_view stream) const override {
    return reader_.first_key(stream);
  }

  std::vector<std::size_t> keepers(bool only_marked) const override {
    const wire::LogHoldings own = holdings();
    std::vector<std::size_t> ranks = peers_.ranks();
    // It has been refilled, and has yet to apply what the others know of the archive.
    if (store_.archived() && store_.archived()->released() != 0 && !store_.joins_archive()) {
      return ranks;
    }
    std::erase_if(ranks, [&](std::size_t peer) {
      const wire::LogHoldings* held = last_word(peer);
      if (held == nullptr) return !own.is_copying() || !store_.members().votes(peer);
      return (only_marked ? covers_marks : covers_entries)(own, *held);
    });
    return ranks;
  }

  Handle confirm_current(std::function<void(bool)> callback) override {
    const auto wait = std::make_shared<Confirmation>(
        Confirmation{told_reign_, member_.poll_soon(), store_.committed(), std::move(callback)});
    confirmations_.emplace_back(wait);
    wake();
    return wait;
  }

  void hand_over() override {
    member_.hand_over();
    wake();
  }

  wire::LogIdentity identity() const override {
    return member_.is_gated() || store_.settled() == kOrigin.index
               ? 0
               : store_.members().lineage().identity();
  }

  wire::LogPlace place() const override {
    wire::LogPlace place;
    place.set_index(applier_.applied());
    place.set_era(era_at(store_.eras(), place.index()));
    place.set_log(store_.members().lineage().identity());
    return place;
  }

  Fate fate_of(const wire::LogPlace& place) override {
    if (place.era() == 0) return Fate::kKept;
    const wire::Era ours = era_at(store_.eras(), std::min(place.index(), store_.settled()));
    if (ours == 0 || ours == place.era()) return Fate::kKept;
    const bool may_come = place.index() > store_.settled() && ours < place.era() && !told_reign_;
    if (may_come) return Fate::kUnknown;
    if (identity() != 0 && place.log() == identity()) {
      loss_.take(fmt::format("a caller has seen an entry {} of this log, which it no longer has",
                             place.index()));
    }
    return Fate::kLost;
  }

  void found(const wire::Roster& roster) override {
    member_.found(roster);
    wake();
  }

  void check_files() override {
    scrubber_.hurry();
    if (!member_.has_rejoined()) founding_check_.start(blobs_, applier_.known());
  }

  wire::SeatReport report() const override {
    const Membership& members = store_.members();
    const Replica& self = config_.replicas[config_.rank];
    wire::SeatReport report;
    *report.mutable_sender() = make_seat(self.name, self.address);
    *report.mutable_roster() = roster();
    report.set_leads(told_reign_.has_value());
    report.set_durable(members.holds_log() && !members.is_nameless() && !members.is_ending() &&
                       store_.has_stored_members());
    report.set_has_rejoined(member_.has_rejoined());
    report.set_is_blank(store_.is_blank());
    // A crash must not take it back, or most replicas could be left waiting to be refilled.
    const MembersRecord& stored = store_.stored_vote().members;
    const bool stays = members.is_of_earlier_release() || (stored.roster && !stored.is_refilling);
    report.set_is_member(members.obstacle().empty() && !members.is_ending() &&
                         members.is_seated() && !members.is_disk_lost() && stays);
    const auto objection = member_.has_rejoined() ? "" : founding_check_.objection();
    // One that is about to start again does not show the log that it will have.
    report.set_is_checked(scrubber_.has_checked() && store_.is_sure_of_damage() &&
                          !members.is_ending() && objection);
    report.set_awaits_leader(members.awaits_leader());
    report.set_needs_restore(members.is_nameless() ? "it does not say which log it has"
                                                   : store_.damage());
    if (report.needs_restore().empty()) report.set_needs_restore(objection.value_or(""));
    report.set_is_away(members.is_away_from_home());
    report.set_lacks_end(store_.lacks_end());
    report.set_last_term(store_.end().term);
    report.set_last_index(store_.end().index);
    return report;
  }

  const wire::Roster& roster() const override { return store_.members().roster(); }
  SharedRoster changed_roster() const override {
    if (store_.members().is_elsewhere()) return nullptr;
    // Callers may have a cluster file from after the backup.
    const bool is_restored = roster().lineage().has_restore() && roster().seats_size() > 1 &&
                             store_.members().is_seated();
    return is_restored || wire::was_changed(roster()) ? store_.members().agreed() : nullptr;
  }

  std::string seat(std::size_t rank, const Replica& holder) override {
    wake();
    return member_.seat(rank, holder);
  }

  void stand_in(const wire::Roster& roster) override { learn(roster); }

  Status status() const override {
    const Reach reach = reach_of(store_);
    return {.no_log = member_.founding_obstacle(),
            .seated = store_.members().is_seated(),
            .votes = store_.members().votes(config_.rank),
            .gated = !member_.has_rejoined(),
            .catching_up = catching_up_,
            .leading = told_reign_.has_value(),
            .leader = member_.leader(),
            .is_heard = member_.is_heard(),
            .awaits_release = member_.awaits_release(),
            .voters = store_.members().names(store_.members().voters()),
            .unheard = store_.members().names(member_.unheard()),
            .excused = store_.members().names(member_.excused()),
            .term = store_.vote().term,
            .first = reach.first,
            .first_kept = reach.first_kept,
            .first_marked = reach.first_marked,
            .first_owed = reach.first_owed,
            .is_blank = store_.is_blank(),
            .whole = reach.first == kOrigin.index + 1,
            .keeps_oldest = reach.first_kept == kOrigin.index + 1,
            .all_marks = reach.first_marked == kOrigin.index + 1,
            .has_lost_start = start_record_.has_lost_start(),
            .copying_history = history_repairer_.is_copying() || repairer_.is_copying() ||
                               listener_.is_fetching_carried(),
            .awaits_shelf = awaits_shelf(),
            .applied = applier_.applied(),
            .committed = std::max(store_.committed(), member_.known_committed().value_or(0)),
            .disk_bytes = store_.disk_bytes(),
            .history_bytes = store_.history().bytes(),
            .is_blocked = applier_.is_blocked(),
            .damaged_segments = count_damage(),
            .disk_error = member_.disk_error(),
            .awaits_other_disks = member_.awaits_other_disks(),
            .archive_error = archiver_ ? archiver_->trouble() : "",
            .dispute = peers_.dispute()};
  }

  void describe(wire::NodeStatus& status) const override {
    member_.checkup().describe(status);
    status.set_loss(loss_.describe());
  }

 private:
  struct Pending {
    Index index = 0;
    std::size_t bytes = 0;
    Instant since;
  };

  struct Confirmation {
    std::optional<Index> reign;
    std::uint64_t round = 0;
    Index committed = 0;
    std::function<void(bool)> callback;
  };

  bool awaits_shelf() const {
    const Shelf::Stock& shelved = store_.shelf().segments();
    return store_.is_resetting() ||
           (!shelved.empty() && shelved.front().first() < store_.first_kept() &&
            history_repairer_.is_copying());
  }

  std::size_t count_damage() const {
    return store_.sealed_segments().damaged().size() + store_.shelf().damaged().size() +
           history_repairer_.count_damage() + (start_record_.has_lost_start() ? 1 : 0);
  }

  const wire::LogHoldings* last_word(std::size_t peer) const {
    const wire::LogAnswer& answer = member_.last_answer(peer);
    return answer.has_holdings() ? &answer.holdings() : nullptr;
  }

  wire::LogHoldings holdings() const {
    wire::LogHoldings held = describe_holdings(store_, config_);
    if (store_.joins_archive()) {
      const Reach reach = reach_of(store_);
      held.set_first(reach.first);
      held.set_first_kept(reach.first_kept);
      held.set_first_marked(reach.first_marked);
    }
    held.set_is_copying(history_repairer_.is_copying() || listener_.is_fetching_carried());
    held.set_is_damaged(!store_.sealed_segments().damaged().empty() ||
                        !store_.history().damaged().empty());
    held.set_is_checked(scrubber_.has_checked());
    return held;
  }

  archive::Archiver::Handlers archiver_handlers() {
    const auto peers = [this]() -> std::optional<std::vector<wire::LogHoldings>> {
      std::vector<wire::LogHoldings> all;
      for (const std::size_t peer : peers_.ranks()) {
        if (last_word(peer) == nullptr) return {};
        all.push_back(*last_word(peer));
      }
      return all;
    };
    return {
        .peers = peers,
        .applied = [this] { return applier_.known(); },
        .is_current = [this] { return identity() != 0 && !catching_up_ && member_.leader(); },
        .end_of_hole = std::bind_front(&HistoryRepairer::end_of_lasting_hole, &history_repairer_),
        .propose = [this](const std::string& state) { listener_.on_archived(state); }};
  }

  Peers::Handlers peer_handlers() {
    return {.on_message = [this](std::size_t peer, auto& message) { receive(peer, message); },
            .on_dialled = [this](std::size_t peer) { member_.dialled(peer); },
            .on_accepted = [this](std::size_t peer) { member_.accepted(peer); },
            .on_lost =
                [this](std::size_t peer) {
                  member_.lost(peer);
                  wake();
                },
            .on_refused =
                [this](std::size_t peer) {
                  member_.refused(peer);
                  wake();
                },
            .on_probed = std::bind_front(&Member::probed, &member_),
            .on_roster = [this](const wire::Roster& roster) { learn(roster); },
            .on_foreign_roster =
                [this](const wire::Roster& roster) {
                  store_.members().yield_to(roster, store_.is_blank());
                  wake();
                }};
  }

  void learn(const wire::Roster& roster) {
    member_.learn(roster);
    wake();
  }

  void receive(std::size_t peer, wire::LogMessage& message) {
    wake();
    if (member_.is_abandoned() || store_.members().is_ending()) return;
    if (message.poll().check_files()) scrubber_.hurry();
    // Until then it takes no part in repairs, which could mix two histories. But no leader vets a
    // replica that is losing its vote, and that change may need what only this one has.
    const bool is_served = (message.has_fetch() || message.has_fetch_checkpoint()) &&
                           member_.shares_history_with(peer);
    if (!member_.is_vetted() && !is_served) return member_.receive(peer, message);
    if (message.has_fetch()) {
      repairer_.receive(peer, message.fetch());
    } else if (message.has_fetched()) {
      crosscheck_.receive(peer, message.fetched());
      repairer_.receive(*message.mutable_fetched());
    } else if (message.has_history_fetch()) {
      history_repairer_.receive(peer, message.history_fetch());
    } else if (message.has_history_fetched()) {
      history_repairer_.receive(peer, *message.mutable_history_fetched());
    } else if (message.has_fetch_start()) {
      repairer_.send_start(peer, message.fetch_start());
    } else if (message.has_start()) {
      repairer_.extend(from_wire(message.start()));
    } else if (message.has_fetch_checkpoint()) {
      send_checkpoint(peer, message.fetch_checkpoint());
    } else if (message.has_checkpoint()) {
      if (wants_checkpoint()) {
        store_.checkpoints().save(std::move(*message.mutable_checkpoint()));
      }
    } else {
      const Index committed = store_.committed();
      member_.receive(peer, message);
      // The followers' readers wait for this news, and the turn may be a whole round away.
      if (store_.committed() > committed && has_urgent_entries()) member_.pump();
    }
  }

  void flushed() {
    member_.flushed();
    wake();
  }

  void tick() {
    // A leader refills a follower only from beyond a damaged entry. If the other replicas have
    // thinned that entry away, it stays damaged, so one of them had better lead.
    const bool can_ship = store_.keeps_all() || store_.sealed_segments().unrepaired().empty();
    if (member_.wants_check()) scrubber_.hurry();
    member_.tick(can_ship && !applier_.is_blocked() && lag() <= kMaxLagEntries);
    applier_.retry();
    turn();
  }

  void wake() {
    if (!turn_) {
      turn_ = env_.after({}, [this] { turn(); });
    }
  }

  void turn() {
    turn_.reset();
    if (member_.is_abandoned() || crosscheck_.is_abandoned()) {
      if (!store_.members().is_nameless()) {
        loss_.take_now(
            "it had entries that the other gateways went on without, and keeps them in its aside-* "
            "files");
      }
      mark_abandoned(env_.disk());
      throw StartAgain(
          "log: this folder holds a history that was abandoned when the log was restored; its "
          "files are set aside, and the log is copied afresh");
    }
    if (store_.members().is_ending() && store_.has_stored_members()) {
      const std::string& halt = store_.members().record().halt;
      throw StartAgain("log: {}", halt.empty() ? "this gateway goes over to a new log" : halt);
    }
    store_.flush();
    // Until then it may not know that the log has an archive.
    if (applier_.applied() >= store_.checkpoints().latest()->index()) retainer_.poll();
    start_record_.poll();
    if (member_.has_rejoined()) {
      birthmark_.poll(store_.sealed_segments().upkeep_lane(), roster().lineage().identity());
    }
    if (const std::optional<Instant> until = member_.pump(); until && !shipment_) {
      shipment_ = env_.after(*until - env_.now(), [this] {
        shipment_.reset();
        turn();
      });
    }
    if (told_reign_ && told_reign_ != member_.reign()) {
      told_reign_.reset();
      pending_.clear();
      pending_bytes_ = 0;
      listener_.on_leadership(false);
    }
    applier_.pump();
    applier_.preview();
    for (; !pending_.empty() && pending_.front().index <= applier_.applied();
         pending_.pop_front()) {
      pending_bytes_ -= pending_.front().bytes;
      env_.metrics().time("log_commit", env_.now() - pending_.front().since);
    }
    invariant(!pending_.empty() || pending_bytes_ == 0, "only what is unapplied counts as pending");
    catching_up_ = catching_up_ ? !is_level() : lag() > kMaxLagEntries;
    if (!told_reign_ && member_.reign() && readable() >= *member_.reign()) {
      told_reign_ = member_.reign();
      listener_.on_leadership(true);
    }
    settle_confirmations();
    set_alarm();
  }

  /// An alarm that has moved later is left to ring early, so that a message costs no timer.
  void set_alarm() {
    const std::optional<Instant> due = member_.alarm();
    if (!due || (alarm_ && alarm_at_ <= *due)) return;
    alarm_at_ = std::max(*due, env_.now());
    alarm_ = env_.after(alarm_at_ - env_.now(), [this] {
      alarm_.reset();
      member_.ring(env_.now() - alarm_at_);
      turn();
    });
  }

  void settle_confirmations() {
    for (const auto& weak : std::exchange(confirmations_, {})) {
      const std::shared_ptr<Confirmation> wait = weak.lock();
      if (!wait) continue;
      if (!told_reign_ || told_reign_ != wait->reign) {
        wait->callback(false);
      } else if (member_.still_led_at(wait->round) && readable() >= wait->committed) {
        wait->callback(true);
      } else {
        confirmations_.push_back(weak);
      }
    }
  }

  /// A checkpoint can put the listener ahead of this replica's copy of the log.
  Index readable() const { return std::min(applier_.applied(), store_.committed()); }

  Index lag() const {
    return std::max(member_.known_committed().value_or(0), readable()) - readable();
  }

  /// A new leader does not know how far the log is committed until an entry of its own term is. If
  /// it has just started, it may name far less than replicas had applied before.
  bool is_level() const {
    return member_.known_committed() && lag() == 0 &&
           store_.position(readable()).term == store_.vote().term;
  }

  bool wants_checkpoint() const {
    const Index applied = applier_.applied();
    return !told_reign_ &&
           (applier_.is_blocked() ||
            store_.checkpoints().required() > store_.checkpoints().latest()->index() ||
            member_.known_committed() > applied + config_.max_replay_entries);
  }

  void ask_for_checkpoint() {
    if (wants_checkpoint() && !peers_.ranks().empty()) {
      wire::LogMessage message;
      message.set_fetch_checkpoint(
          std::max(store_.checkpoints().latest()->index() + 1, store_.checkpoints().required()));
      peers_.send(peers_.ranks()[checkpoint_asks_++ % peers_.ranks().size()], std::move(message));
    }
  }

  void send_checkpoint(std::size_t peer, Index at_least) {
    const wire::LogCheckpoint& checkpoint = *store_.checkpoints().latest();
    if (checkpoint.index() >= at_least && peers_.backlog_bytes(peer) <= Shipper::kWindowBytes) {
      wire::LogMessage message;
      *message.mutable_checkpoint() = checkpoint;
      peers_.send(peer, std::move(message));
    }
  }

  Handle select(Selection selection, ReadCallback callback) {
    selection.last = std::min(selection.last, applier_.applied());
    if (selection.last > store_.committed()) {
      return env_.after({}, [callback = std::move(callback)] {
        callback({.error = "this replica is still copying the log"});
      });
    }
    return joined_.select(std::move(selection), [this,
                                                 callback = std::move(callback)](Found found) {
      // History that has yet to be copied is not to be passed over.
      if (found.damage_ends != 0 && history_repairer_.is_copying() &&
          found.damage_ends <= store_.base().index + 1) {
        found.damage_ends = 0;
      }
      ReadResult result{
          .more = found.more, .error = std::move(found.error), .damage_ends = found.damage_ends};
      for (const Entry& entry : found.entries) {
        result.records.push_back(
            {entry->index(), entry->key(), entry->payload(), entry->barrier(), entry->term() == 0});
      }
      callback(std::move(result));
    });
  }

  Env& env_;
  Config config_;
  Listener& listener_;
  Birthmark birthmark_{env_};
  Store store_;
  StartRecord start_record_;
  LossNote loss_{env_, store_.sealed_segments().upkeep_lane()};
  Reader reader_;
  std::shared_ptr<archive::Blobs> blobs_;
  archive::JoinedReader joined_;
  archive::FoundingCheck founding_check_{env_, store_};
  Peers peers_;
  Member member_;
  Applier applier_;
  Scrubber scrubber_;
  Crosscheck crosscheck_;
  Repairer repairer_;
  HistoryRepairer history_repairer_;
  Retainer retainer_;
  std::optional<archive::Archiver> archiver_;
  /// The reign that the listener believes in.
  std::optional<Index> told_reign_;
  std::deque<Pending> pending_;
  std::size_t pending_bytes_ = 0;
  Index last_urgent_ = 0;
  /// Each is owned by its caller's handle.
  std::vector<std::weak_ptr<Confirmation>> confirmations_;
  bool catching_up_ = true;
  std::size_t checkpoint_asks_ = 0;
  Instant alarm_at_;
  Handle alarm_;
  Handle turn_;
  Handle shipment_;
  Handle ticker_;
  Handle checkpoint_asker_;
};

}  // namespace

std::unique_ptr<ReplicatedLog> ReplicatedLog::open(Env& env, Config config, Listener& listener) {
  if (config.replicas.size() % 2 == 0 || config.replicas.size() > wire::kMaxSeats ||
      config.rank >= config.replicas.size()) {
    throw Error("the log needs 1, 3 or 5 replicas, this one among them, but has {}",
                config.replicas.size());
  }
  return std::make_unique<Log>(env, std::move(config), listener);
}

}  // namespace comove::log
