#include "log/repair.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kRepairPeriod = 100ms;
constexpr Duration kStartAskPeriod = 1s;
constexpr std::size_t kCopyBytes = 4 << 20;
constexpr std::size_t kFetchBytes = 512 << 10;
constexpr std::size_t kMaxMisses = 20;
/// A failed repair waits in proportion to what it wrote.
constexpr std::uint64_t kMaxWastedBytesPerSecond = 128 << 10;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 10min;
constexpr const char* kDraftName = "repair.new";

}  // namespace

struct Repairer::Draft {
  enum class Kind {
    kRepair,
    kExtension,  ///< It goes before the oldest segment, and replaces none.
    kCopy,       ///< It fills a gap in the shelf. Its entries decide its terms, and where it ends.
  };

  SegmentName name;
  Index next;
  Kind kind;
  /// Of the entry before `next`, or 0 if it has none yet.
  Term term = 0;
  /// These belong to the lane.
  TableBuilder table;
  std::unique_ptr<File> file;
  std::optional<SealedSegment> sealed;

  /// No entries end a copy, and so does a full segment.
  void advance(const Entries& entries, std::uint64_t segment_bytes) {
    if (kind == Kind::kCopy && term == 0) name.after.term = entries.front()->term();
    if (!entries.empty()) term = entries.back()->term();
    next += entries.size();
    if (kind == Kind::kCopy &&
        (entries.empty() || next > name.last->index || table.end() >= segment_bytes)) {
      name.last = {term, next - 1};
    }
  }

  void add(const Folder& folder, const Entries& entries, UnixNanos now,
           std::uint64_t reserve_bytes) {
    folder.require_room(reserve_bytes);
    if (!file) {
      file = folder.disk().create(kDraftName);
      file->write(0, folder.header());
    }
    const std::uint64_t offset = table.end();
    std::string blocks;
    for (const Entry& entry : entries) {
      put_block(blocks, *entry);
      table.add(*entry);
    }
    file->write(offset, blocks);
    file->sync();
    if (Position{term, next - 1} == name.last) {
      sealed = table.seal(*file, name, now);
      folder.disk().rename(kDraftName, name.text());
      folder.disk().sync_names();
    }
  }
};

Repairer::Repairer(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers,
                   LastWord last_word)
    : env_(env),
      config_(config),
      store_(store),
      reader_(reader),
      peers_(peers),
      last_word_(std::move(last_word)),
      serving_(wire::kMaxSeats),
      timer_(env.every(kRepairPeriod, [this] { check(); })) {}

void Repairer::send_start(std::size_t peer, Index index) {
  if (const SealedSegment* segment = store_.sealed_segments().find(index)) {
    wire::LogMessage message;
    to_wire(segment->name.after, message.mutable_start());
    peers_.send(peer, std::move(message));
  }
}

void Repairer::extend(Position start) {
  if (draft_ || !lacks_history() || start < kOrigin || start.index >= store_.base().index ||
      postponed_.contains(store_.base().index))
    return;
  draft_ = std::make_shared<Draft>(Draft{{start, store_.base()},
                                         start.index + 1,
                                         Draft::Kind::kExtension,
                                         0,
                                         TableBuilder(store_.folder())});
  read_own();
}

bool Repairer::lacks_history() const { return store_.lacks_start() && !store_.is_resetting(); }

void Repairer::ask_for_start() {
  if (!lacks_history() || env_.now() < next_start_ask_) return;
  if (!std::exchange(has_warned_, true)) {
    spdlog::warn("log: the entries up to {} are missing here; fetching any that a peer has",
                 store_.base().index);
  }
  next_start_ask_ = env_.now() + kStartAskPeriod;
  wire::LogMessage message;
  message.set_fetch_start(store_.base().index);
  peers_.send_to_all(message);
}

void Repairer::receive(std::size_t peer, const wire::LogFetch& fetch) {
  if (serving_[peer] || peers_.backlog_bytes(peer) > kFetchBytes) {
    return;
  }
  const Selection selection{fetch.first(), std::min(fetch.last(), store_.committed()), kFetchBytes};
  const auto answer = [this, peer](const auto& found) {
    wire::LogMessage message;
    wire::LogFetched& fetched = *message.mutable_fetched();
    for (const Entry& entry : found.entries) {
      *fetched.add_entries() = *entry;
    }
    peers_.send(peer, std::move(message));
    serving_[peer].reset();
  };
  if (selection.first > std::min(selection.last, store_.base().index) ||
      store_.shelf().find(selection.first) == nullptr) {
    serving_[peer] = reader_.select(selection, answer);
    return;
  }
  serving_[peer] = std::make_shared<bool>();
  store_.shelf().read(selection, answer);
}

void Repairer::receive(wire::LogFetched& fetched) {
  Entries entries;
  for (wire::LogEntry& entry : *fetched.mutable_entries()) {
    if (needs_peer_ && entry.index() == draft_->next + entries.size() &&
        entry.index() <= draft_->name.last->index) {
      entries.push_back(share(std::move(entry)));
    }
  }
  if (!entries.empty()) {
    needs_peer_ = false;
    --next_peer_;
    write(std::move(entries));
  }
}

void Repairer::check() {
  if (needs_peer_ && (peers_.ranks().empty() || ++misses_ > kMaxMisses)) {
    needs_peer_ = false;
    if (draft_->kind == Draft::Kind::kCopy && draft_->term != 0) return write({});
    if (draft_->kind == Draft::Kind::kRepair && has_place()) {
      note_if_lost(draft_->name, draft_->next);
    }
    give_up();
  }
  if (needs_peer_) {
    wire::LogMessage message;
    message.mutable_fetch()->set_first(draft_->next);
    message.mutable_fetch()->set_last(draft_->name.last->index);
    peers_.send(peers_.ranks()[next_peer_++ % peers_.ranks().size()], std::move(message));
  }
  if (!draft_) {
    std::erase_if(postponed_, [this](const auto& until) { return until.second <= env_.now(); });
    ask_for_start();
    start_next();
  }
  follow_drops();
  start_copy();
}

EntrySet Repairer::uncopied() const {
  EntrySet offered;
  for (const std::size_t peer : peers_.ranks()) {
    const wire::LogHoldings* held = last_word_(peer);
    if (held != nullptr && store_.members().votes(peer)) offered += wire::set_of(held->earlier());
  }
  // An archive that has yet to start waits for the shelf to be moved away, one replica at a time.
  if (offered.empty() || (store_.archived() && store_.archived()->last() == 0)) return {};
  Index dropped = store_.archived() ? store_.archived()->released() : 0;
  if (!config_.retention.keeps_all()) {
    dropped =
        std::max({dropped, store_.sealed_segments().first_owed() - 1, store_.history().dropped()});
  }
  return wire::part_of(offered, Stretch(dropped, store_.base().index)) - store_.shelf().entries();
}

void Repairer::start_copy() {
  if (draft_ || store_.is_resetting() || env_.now() < next_copy_) return;
  const EntrySet rest = uncopied() - Stretch(0, std::exchange(copied_to_, 0));
  if (rest.empty()) return;
  const Stretch next = *rest.begin();
  const SegmentName name{{.index = next.lower()}, Position{.index = next.upper()}, true};
  draft_ = std::make_shared<Draft>(
      Draft{name, next.lower() + 1, Draft::Kind::kCopy, 0, TableBuilder(store_.folder())});
  read_own();
}

void Repairer::follow_drops() {
  if (!store_.sealed_segments().lacks_start() || peers_.ranks().empty()) return;
  const wire::LogHoldings own = describe_holdings(store_, config_);
  Index first = own.first();
  for (const std::size_t peer : peers_.ranks()) {
    const wire::LogHoldings* held = last_word_(peer);
    if (held == nullptr || !keeps_as_much(*held, own)) return;
    first = std::min(first, held->first_owed());
  }
  store_.sealed_segments().set_first_owed(std::max(first, own.first_owed()));
}

void Repairer::note_if_lost(const SegmentName& name, Index index) {
  store_.survey(name, [this, name, index] {
    const SealedSegment* segment = store_.sealed_segments().find(index);
    if (segment != nullptr && segment->lost && contains(*segment->lost, index) &&
        !peers_.ranks().empty()) {
      store_.sealed_segments().note_unrepaired(name.last->index);
    }
  });
}

void Repairer::give_up() {
  const auto draft = std::exchange(draft_, nullptr);
  const Duration wasted = 1s * (draft->table.end() / kMaxWastedBytesPerSecond);
  const Instant retry_at = env_.now() + std::clamp(wasted, kMinRetryDelay, kMaxRetryDelay);
  if (draft->kind == Draft::Kind::kCopy) {
    copied_to_ = draft->name.last->index;
    next_copy_ = retry_at;
  } else {
    postponed_[draft->name.last->index] = retry_at;
  }
}

void Repairer::start_next() {
  const std::set<Index>& archived = store_.sealed_segments().damaged();
  std::set<Index> ends = archived;
  ends.insert(store_.shelf().damaged().begin(), store_.shelf().damaged().end());
  const auto next = std::find_if(ends.upper_bound(last_tried_), ends.end(),
                                 [this](Index last) { return !postponed_.contains(last); });
  if (next == ends.end()) {
    last_tried_ = 0;
    return;
  }
  last_tried_ = *next;
  const SealedSegment* damaged =
      archived.contains(*next) ? store_.sealed_segments().find(*next) : store_.shelf().find(*next);
  draft_ = std::make_shared<Draft>(Draft{damaged->name, damaged->first(), Draft::Kind::kRepair, 0,
                                         TableBuilder(store_.folder())});
  read_own();
}

void Repairer::read_own() {
  if (draft_->kind == Draft::Kind::kCopy) return take_own({});
  const Selection rest{draft_->next, draft_->name.last->index, kCopyBytes};
  const auto take = [this](auto found) { take_own(std::move(found.entries)); };
  if (!draft_->name.is_shelved) {
    read_ = reader_.select(rest, take);
  } else if (has_place()) {
    store_.shelf().read(rest, take);
  } else {
    draft_.reset();
  }
}

void Repairer::take_own(Entries entries) {
  misses_ = 0;
  needs_peer_ = entries.empty();
  needs_peer_ ? check() : write(std::move(entries));
}

bool Repairer::has_place() const {
  if (draft_->kind == Draft::Kind::kCopy) {
    return !store_.is_resetting() && contains(uncopied(), draft_->name.after.index + 1) &&
           !intersects(store_.shelf().entries(), draft_->name.entries());
  }
  if (draft_->name.is_shelved) return store_.shelf().has(draft_->name);
  return draft_->kind == Draft::Kind::kExtension
             ? draft_->name.last == store_.base()
             : store_.sealed_segments().find(draft_->next) != nullptr;
}

void Repairer::write(Entries entries) {
  if (!has_place()) return draft_.reset();
  draft_->advance(entries, config_.segment_bytes);
  auto work = [draft = draft_, &folder = store_.folder(), entries = std::move(entries),
               now = store_.clock().stamp(),
               reserve = store_.reserve_bytes()] { draft->add(folder, entries, now, reserve); };
  attempt(store_.sealed_segments().upkeep_lane(), std::move(work),
          [this](const std::string& error) {
            if (error.empty() && draft_->next <= draft_->name.last->index) {
              return read_own();
            }
            if (!error.empty() || !draft_->sealed) {
              spdlog::warn("log: cannot repair {} yet: {}", draft_->name.text(), error);
              return give_up();
            }
            finish(*std::exchange(draft_, nullptr));
          });
}

void Repairer::finish(const Draft& draft) {
  if (draft.kind == Draft::Kind::kCopy) {
    spdlog::info("log: copied {}", draft.name.text());
    store_.shelf().add(*draft.sealed);
    copied_to_ = draft.name.last->index;
    start_next();
    return start_copy();
  }
  spdlog::info("log: repaired {}", draft.name.text());
  env_.metrics().add("log_repairs", 1);
  if (draft.name.is_shelved) return store_.shelf().repaired(*draft.sealed);
  if (draft.kind == Draft::Kind::kRepair) return store_.sealed_segments().repaired(*draft.sealed);
  store_.sealed_segments().prepend(*draft.sealed);
  next_start_ask_ = {};
}

}  // namespace comove::log
