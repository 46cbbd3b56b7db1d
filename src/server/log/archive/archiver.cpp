#include "log/archive/archiver.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "log/raft/holdings.hpp"

namespace comove::archive {
namespace {

constexpr Duration kPollPeriod = 200ms;
constexpr Duration kRetryDelay = 5s;
/// How long each replica leaves to the one before it: twice what its own last turn took, within
/// these.
constexpr Duration kShortestTurn = 10s;
constexpr Duration kLongestTurn = 1min;
constexpr std::size_t kMaxOrphans = 64;
constexpr std::size_t kReadBytes = 1 << 20;

}  // namespace

Archiver::Archiver(Env& env, const log::Config& config, log::Store& store, log::Reader& reader,
                   Handlers handlers, std::shared_ptr<Blobs> blobs)
    : env_(env),
      config_(config),
      store_(store),
      reader_(reader),
      handlers_(std::move(handlers)),
      blobs_(std::move(blobs)),
      changed_at_(env.now()),
      timer_(env.every(kPollPeriod, [this] { poll(); })),
      lane_(env.make_lane("archive-write")) {}

void Archiver::note_change(std::shared_ptr<Blobs> blobs) {
  if (blobs != blobs_) {
    error_.clear();
    unconfirmed_.clear();
  }
  blobs_ = std::move(blobs);
  changed_at_ = env_.now();
  proposal_.clear();
  if (upload_) upload_->is_overtaken = true;
}

std::string Archiver::trouble() const {
  if (!blobs_ || store_.archived()->damaged().empty()) return error_;
  const auto& damaged = store_.archived()->damaged();
  return fmt::format(
      "{}{}{} is missing or damaged{}; run `comove archive verify` with --mend-from a backup",
      error_, error_.empty() ? "" : "; ", damaged[0].object(),
      damaged.size() > 1 ? ", as are others" : "");
}

void Archiver::poll() {
  if (!blobs_) return;
  if (!proposal_.empty()) return handlers_.propose(proposal_);
  const wire::ArchiveState& state = *store_.archived();
  const wire::LogCheckpoint& checkpoint = *store_.checkpoints().latest();
  if (is_busy_ || state.plan().is_read_only() ||
      env_.now() < std::max(retry_at_, changed_at_ + wait_for_turn()) ||
      checkpoint.index() <= state.last() || checkpoint.index() > store_.committed() ||
      checkpoint.term() == 0 || !handlers_.is_current()) {
    return;
  }
  // A restore point must need nothing that only the replicas have. That is being logged again.
  const auto is_only_carried = [this](const log::Mark& mark) {
    return !mark.stream.empty() && mark.stream == config_.carried_stream &&
           mark.key < reader_.first_key(mark.stream).value_or(INT64_MAX);
  };
  if (state.last() == 0 && std::ranges::any_of(log::kept_marks(checkpoint), is_only_carried))
    return;
  try {
    begin();
  } catch (const Error& obstacle) {
    end_turn(obstacle.what());
  }
}

/// A replica that has left a backlog goes on with it at once.
Duration Archiver::wait_for_turn() const {
  const wire::ArchiveState& state = *store_.archived();
  const bool is_level = state.last() != 0 && state.point() == state.last();
  const std::size_t seats = store_.members().seats();
  const std::size_t first = (state.uploader() + (is_level ? 1 : 0)) % seats;
  const auto place = static_cast<int>((config_.rank + seats - first) % seats);
  return std::chrono::seconds(is_level ? state.plan().period_s() : 0) +
         place * std::clamp(2 * last_turn_, kShortestTurn, kLongestTurn);
}

/// The replicas' own limits may have left each with another start, and the archive takes the
/// earliest. One that lacks those entries fails in its turn, and the next steps in.
void Archiver::find_starts(wire::ArchiveState& state) const {
  if (state.last() != 0 && state.last() + 1 >= state.first_whole()) return;
  auto all = handlers_.peers();
  if (!all) throw Error("the archive starts once every gateway has said what it has");
  all->push_back(log::describe_holdings(store_, config_));
  const auto least = [&](auto field) { return (std::ranges::min(*all, {}, field).*field)(); };
  const Index whole = least(&wire::LogHoldings::first);
  if (least(&wire::LogHoldings::first_kept) < whole) {
    throw Error(
        "the archive cannot start while a gateway has quotes from before a gap: export them, and "
        "move its earlier-* files away");
  }
  if (state.last() == 0) state.set_first_marked(least(&wire::LogHoldings::first_marked));
  state.set_first_whole(std::max(whole, state.last() + 1));
}

void Archiver::begin() {
  const auto upload = std::make_shared<Upload>();
  wire::ArchiveState& state = upload->state = *store_.archived();
  find_starts(state);
  const Index first = std::max(state.last() + 1, state.first_marked());
  upload->stem = fmt::format("{}/{:08}/{:016}-{:016x}", state.plan().folder(), first / 10'000'000,
                             first, env_.entropy());
  upload->rank = config_.rank;
  upload->is_alone = store_.members().seats() == 1;
  upload->history = {store_.members().lineage(), store_.eras(), handlers_.applied()};
  upload->checkpoint = store_.checkpoints().latest();
  upload->stamp = store_.clock().stamp();
  upload->earliest = store_.clock().earliest();
  upload->unconfirmed = unconfirmed_;
  upload_ = upload;
  began_at_ = env_.now();
  is_busy_ = true;
  const auto send = [this, upload](Part part) {
    part.sealed = reader_.sealed_at(part.range.last);
    upload->part = std::move(part);
    const auto work = [upload, blobs = blobs_] {
      upload->run(*blobs);
      upload->part = {};  // Freeing the entries would hold up the node's thread.
    };
    log::attempt(*lane_, work, std::bind_front(&Archiver::finish, this, upload, blobs_));
  };
  const bool is_thinned = first < state.first_whole();
  gather(std::make_shared<Gathering>(
      Gathering{.part = {.range = {first, first - 1}, .is_thinned = is_thinned},
                .last = is_thinned ? state.first_whole() - 1 : upload->checkpoint->index(),
                .room_bytes = config_.segment_bytes,
                .done = send}));
}

void Archiver::finish(const std::shared_ptr<Upload>& upload, const std::shared_ptr<Blobs>& blobs,
                      const std::string& error) {
  if (blobs != blobs_) return end_turn({});
  unconfirmed_ = upload->unconfirmed;
  if (unconfirmed_.size() > kMaxOrphans) unconfirmed_.erase(unconfirmed_.begin());
  if (error.empty() && upload->trouble.empty()) last_turn_ = env_.now() - began_at_;
  if (upload->has_yielded) return end_turn(upload->trouble);
  if (!error.empty()) return end_turn(error);
  if (upload->is_overtaken) return end_turn(upload->trouble);
  proposal_ = upload->state.SerializeAsString();
  handlers_.propose(proposal_);
  upload->unsound ? begin_mending(*upload->unsound) : end_turn(upload->trouble);
}

void Archiver::begin_mending(const wire::ArchiveRun& leaf) {
  spdlog::warn("archive: {}.* are missing or damaged, and are uploaded again", leaf.stem());
  const auto send = [this, leaf, state = upload_->state](Part part) {
    log::attempt(
        *lane_,
        [leaf, state, part = std::move(part), blobs = blobs_] {
          mend(blobs->stores(), state, leaf, part);
        },
        std::bind_front(&Archiver::end_turn, this));
  };
  gather(
      std::make_shared<Gathering>(Gathering{.part = {.range = {leaf.first(), leaf.first() - 1},
                                                     .is_thinned = leaf.slices().empty(),
                                                     .sealed = to_time(leaf.sealed_ns())},
                                            .last = leaf.last(),
                                            .room_bytes = std::numeric_limits<std::size_t>::max(),
                                            .done = send}));
}

void Archiver::gather(const std::shared_ptr<Gathering>& gathering) {
  Part& part = gathering->part;
  const Index first = part.range.last + 1;
  if (first > gathering->last || gathering->room_bytes == 0) {
    return gathering->done(std::move(part));
  }
  const auto take = [this, gathering, first](const log::Entries& entries, Index next) {
    if (next <= first) {
      return end_turn(fmt::format(
          "entry {} is damaged or missing here. If no gateway has it, {}", first,
          gathering->part.is_thinned ? "move its history-* file away"
                                     : "stop them, and give their folders to `comove restore`"));
    }
    for (const log::Entry& entry : entries) {
      gathering->room_bytes -= std::min(gathering->room_bytes, log::weight(*entry));
      gathering->part.entries.push_back(entry);
    }
    gathering->part.range.last = next - 1;
    reading_ = env_.after({}, [this, gathering] { gather(gathering); });
  };
  if (part.is_thinned) {
    if (const Index end = handlers_.end_of_hole(first); end != 0) {
      return take({}, std::min(end, gathering->last) + 1);
    }
    return reader_.read_marked_part(first, gathering->last, [take](const log::SegmentRead& read) {
      take(read.entries, read.next);
    });
  }
  reading_ = reader_.select({first, gathering->last, kReadBytes}, [=, this](log::Found found) {
    if (found.damage_ends != 0) {
      found.entries = mark_lost({first, std::min(found.damage_ends - 1, gathering->last)});
    }
    const bool goes_on = !found.entries.empty() && found.entries.front()->index() == first;
    take(found.entries, goes_on ? found.entries.back()->index() + 1 : first);
  });
}

log::Entries Archiver::mark_lost(log::Range range) const {
  const Index founded_at = store_.members().lineage().damaged_through();
  const log::SealedSegment* segment = store_.sealed_segments().find(range.first);
  if (segment == nullptr || range.last > founded_at ||
      (store_.members().seats() > 1 &&
       !store_.sealed_segments().unrepaired().contains(segment->last()))) {
    return {};
  }
  log::Entries losses;
  for (Index index = range.first; index <= range.last; ++index) {
    losses.push_back(log::make_loss({segment->name.after.term, index}, founded_at));
  }
  return losses;
}

void Archiver::end_turn(const std::string& error) {
  is_busy_ = false;
  upload_.reset();
  if (!error.empty()) retry_at_ = env_.now() + kRetryDelay;
  if (std::exchange(error_, error).empty() == error.empty()) return;
  error.empty() ? spdlog::info("archive: it works again") : spdlog::warn("archive: {}", error);
}

}  // namespace comove::archive
