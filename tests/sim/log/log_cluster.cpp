#include "sim/log/log_cluster.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "comove/log_files.pb.h"
#include "log/storage/history_file.hpp"
#include "log/storage/vote_file.hpp"
#include "node/reception.hpp"
#include "sim/world/founding.hpp"

namespace comove::log {
namespace {

constexpr const char* kStream = "even";
constexpr Index kEnd = std::numeric_limits<Index>::max();

std::size_t rank_at(const std::string& host) { return std::stoul(host.substr(1)); }

wire::StoredVote stored_vote(sim::Disk& disk) {
  wire::StoredVote vote;
  if (!Folder(disk, "test").load("vote", vote)) vote.set_term(kOrigin.term);
  return vote;
}

/// The entries of each history file and sealed segment.
std::vector<Range> files_of(sim::Disk& disk) {
  std::vector<Range> files = list_history(disk);
  for (const auto& names : {list_segments(disk), list_shelved(disk)}) {
    for (const SegmentName& name : names) {
      if (name.last) files.push_back({name.after.index + 1, name.last->index});
    }
  }
  return files;
}

}  // namespace

/// A node whose whole state is a digest of the entries that it has applied.
class LogCluster::Process final : public Role, public Listener {
 public:
  Process(LogCluster& cluster, std::size_t rank, Env& env, const Config& config)
      : cluster_(cluster),
        rank_(rank),
        log_(ReplicatedLog::open(env, config, *this)),
        reception_(env, cluster.cluster_, {.name = host(rank), .address = {host(rank), 1}}, *this),
        worker_(env.every(5ms, [this] { work(); })),
        saver_(env.every(200ms, [this] { save(); })) {
    cluster_.nodes_[rank_].process = this;
  }
  ~Process() override {
    cluster_.roster();
    cluster_.note_start(rank_);
    cluster_.nodes_[rank_].process = nullptr;
  }

  ReplicatedLog& log() { return *log_; }
  Index applied() const { return index_; }

  Index append() {
    if (!leading_) return 0;
    const std::size_t length = cluster_.world_.random().below(200) + cluster_.entry_padding;
    const std::string payload = fmt::format("<{}>{}", ++cluster_.serial_, std::string(length, '.'));
    const std::int64_t number = next_number_++;
    return log_->append(payload,
                        number % 2 == 0 ? std::optional(Mark{kStream, number}) : std::nullopt);
  }

  Handle read;

 private:
  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override {
    log_->accept(std::move(link), hello);
  }
  void describe(wire::NodeStatus& /*status*/) const override {}
  SharedRoster roster() const override { return log_->changed_roster(); }

  void on_restore(Index index, std::string_view checkpoint) override {
    std::istringstream(std::string(checkpoint)) >> digest_ >> count_;
    index_ = index;
    if (!is_excused() && (leading_ || !is_true())) {
      cluster_.fail(fmt::format("r{} restored a wrong checkpoint at {}", rank_, index));
    }
  }

  bool is_true() const {
    const auto known = cluster_.truth_.find(index_);
    return known != cluster_.truth_.end() && known->second.digest == digest_;
  }

  /// Nothing is answered from a replica whose gate is shut.
  bool is_excused() const { return cluster_.nodes_[rank_].is_suspect && log_->status().gated; }

  void on_apply(Index index, std::string_view payload) override {
    digest_ = mix(digest_ ^ std::hash<std::string_view>{}(payload));
    index_ = index;
    const std::int64_t number = count_++;
    if (!is_excused()) cluster_.applied(rank_, index, {std::string(payload), digest_, number});
  }

  void on_leadership(bool leading) override {
    if (std::exchange(leading_, leading) == leading) cluster_.fail("leadership was told twice");
    next_number_ = count_;
  }

  void work() {
    Node& node = cluster_.nodes_[rank_];
    if (!is_excused() && std::exchange(node.is_suspect, false) && index_ != 0 && !is_true()) {
      cluster_.fail(fmt::format("r{} has rejoined with an abandoned history", rank_));
    }
    if (node.damaged && !log_->status().gated && log_->status().seated) {
      node.damaged = false;
      const Index excused =
          cluster_.accepts_losses ? cluster_.roster_.lineage().damaged_through() : 0;
      const Index last = cluster_.truth_.empty() ? 0 : cluster_.truth_.rbegin()->first;
      if (last > excused) cluster_.audit(last);
    }
    if (!cluster_.load_period || log_->pending_bytes() > cluster_.max_pending_bytes) return;
    const double mean = to_millis(5ms) / to_millis(*cluster_.load_period);
    for (auto n = static_cast<int>(mean + cluster_.world_.random().unit()); n > 0; --n) append();
  }

  void save() {
    cluster_.note_start(rank_);
    if (index_ == 0) return;
    log_->save_checkpoint(index_,
                          fmt::format("{} {}{:{}}", digest_, count_, "", cluster_.state_padding));
  }

  LogCluster& cluster_;
  std::size_t rank_;
  Index index_ = 0;
  std::uint64_t digest_ = 0;
  std::int64_t count_ = 0;
  std::int64_t next_number_ = 0;
  bool leading_ = false;
  std::unique_ptr<ReplicatedLog> log_;
  Reception reception_;
  Handle worker_;
  Handle saver_;
};

Config LogCluster::small_config() {
  return {.segment_bytes = 6 << 10, .cache_bytes = 4 << 10, .reserve_bytes = 32 << 10};
}

LogCluster::LogCluster(std::uint64_t seed, std::size_t replicas, Config config,
                       std::function<void(Config&)> adjust)
    : config_(std::move(config)), adjust_(std::move(adjust)), world_(seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  cluster_.id = config_.cluster_id = "test";
  for (std::size_t rank = 0; rank < replicas; ++rank) {
    config_.replicas.push_back({host(rank), {host(rank), 1}});
  }
  network().inspector = [this](const auto& from, const auto& to, wire::Message& message) {
    return !message.has_log() || inspect(rank_at(from), rank_at(to), *message.mutable_log());
  };
  for (std::size_t rank = 0; rank < replicas; ++rank) {
    nodes_.push_back({.seat = rank, .file = config_.replicas});
  }
  for (std::size_t rank = 0; rank < replicas; ++rank) boot(rank);
  std::vector<std::size_t> founders(replicas);
  std::iota(founders.begin(), founders.end(), 0);
  found(founders);
}

void LogCluster::found(std::vector<std::size_t> founders, const std::function<void()>& meanwhile) {
  if (founders.empty()) founders = members();
  changes_.clear();
  roster_ = sim::found_log(
      world_, founders.size(),
      [&](std::size_t seat) -> ReplicatedLog& { return log(founders[seat]); }, meanwhile);
}

Joined LogCluster::write_restored(Disk& into, std::span<const NamedDisk> from, std::size_t rank) {
  const Config config = config_of(rank);
  const Folder folder(into, config.cluster_id);
  Joined joined = join_folders(from, folder, config, machine(rank).wall_clock());
  finish_folder(folder, joined, plan_restore(joined, config, world_.random()()), config);
  return joined;
}

Joined LogCluster::join(std::vector<std::size_t> founders, const std::function<void()>& meanwhile) {
  if (founders.empty()) founders = members();
  std::vector<std::string> hosts;
  std::vector<Replica> listed;
  for (const std::size_t rank : founders) {
    hosts.push_back(host(rank));
    listed.push_back(replica(rank));
  }
  for (const std::size_t rank : founders) file(rank) = listed;
  Joined joined;
  sim::restore_disks(world_, hosts, [&](Disk& into, std::span<const NamedDisk> from) {
    joined = write_restored(into, from, founders[0]);
    roster_ = *load_vote(Folder(into, config_.cluster_id)).members.roster;
    for (const std::size_t rank : founders) nodes_[rank].damaged = true;
  });
  found(founders, meanwhile);
  return joined;
}

Config LogCluster::config_of(std::size_t rank) {
  Config own = config_;
  own.replicas = file(rank);
  own.rank = seat_of(rank);
  own.hello = cluster_.hello(replica(rank).name, wire::Hello::REPLICA);
  if (adjust_) adjust_(own);
  return own;
}

void LogCluster::boot(std::size_t rank) {
  machine(rank).boot([this, rank](Env& env) {
    const Config own = config_of(rank);
    nodes_[rank].deletes = nodes_[rank].deletes || own.retention.all.max_bytes > 0;
    if (obeys_files && !wire::was_changed(stored_vote(disk(rank)).roster())) {
      const wire::Roster listed = first_roster(own, roster().lineage().identity());
      store_roster(rank, &listed);
    }
    return std::make_shared<Process>(*this, rank, env, own);
  });
}

std::size_t LogCluster::add_machine(std::size_t seat) {
  std::vector<Replica> listed;
  for (const std::size_t member : members()) listed.push_back(replica(member));
  while (listed.size() <= seat || listed.size() % 2 == 0) {
    listed.push_back({host(listed.size()), {"r99", 1}});
  }
  const std::size_t rank = size();
  nodes_.push_back({.seat = seat, .file = std::move(listed)});
  file(rank)[seat] = replica(rank);
  boot(rank);
  return rank;
}

void LogCluster::scrap(std::size_t rank) {
  machine(rank).lose_power();
  machine(rank).boot([](Env&) { return Handle(); });
  nodes_[rank].damaged = is_member(rank);
}

const wire::Roster& LogCluster::roster() {
  for (const Node& node : nodes_) {
    if (node.process == nullptr || node.is_suspect) continue;
    const wire::Roster& known = node.process->log().roster();
    const bool is_ours = known.lineage().identity() == roster_.lineage().identity();
    if (is_ours) roster_ = wire::merge(roster_, known);
  }
  return roster_;
}

std::vector<std::size_t> LogCluster::members() {
  std::vector<std::size_t> ranks;
  for (const wire::Seat& seat : roster().seats()) ranks.push_back(rank_at(seat.host()));
  return ranks;
}

bool LogCluster::is_member(std::size_t rank) { return std::ranges::count(members(), rank) > 0; }

bool LogCluster::votes(std::size_t rank) {
  return is_member(rank) && voters_of(roster_)[seat_of(rank)];
}

std::string LogCluster::ask_to_seat(std::size_t rank) {
  std::string obstacle;
  for (std::size_t other = 0; other < size(); ++other) {
    if (!is_running(other) || status(other).leader != seat_of(other)) continue;
    obstacle = log(other).seat(seat_of(rank), replica(rank));
  }
  return obstacle;
}

bool LogCluster::seat(std::size_t rank, Duration limit) {
  for (const Duration end = world_.elapsed() + limit; !votes(rank) && world_.elapsed() < end;) {
    ask_to_seat(rank);
    world_.run_for(10ms);
  }
  return votes(rank);
}

wire::Roster LogCluster::make_stand_in(std::size_t rank) {
  nodes_[rank].damaged = true;
  const Replica holder = replica(rank);
  return roster_ =
             wire::with_holder(roster(), seat_of(rank), make_seat(holder.name, holder.address));
}

bool LogCluster::is_running(std::size_t rank) {
  return nodes_[rank].process != nullptr && !machine(rank).is_paused();
}

LogCluster::~LogCluster() = default;

ReplicatedLog& LogCluster::log(std::size_t rank) { return nodes_[rank].process->log(); }

Status LogCluster::status(std::size_t rank) {
  return nodes_[rank].process != nullptr ? log(rank).status() : Status{};
}

std::optional<std::size_t> LogCluster::leader() {
  std::optional<std::size_t> best;
  for (std::size_t rank = 0; rank < size(); ++rank) {
    if (status(rank).leading && (!best || status(rank).term > status(*best).term)) best = rank;
  }
  return best;
}

std::size_t LogCluster::settle() {
  const auto is_settled = [this] {
    for (const std::size_t rank : members()) {
      if (machine(rank).is_up() && (status(rank).gated || status(rank).catching_up)) return false;
    }
    return leader().has_value();
  };
  if (!world_.run_until(is_settled, 20s)) fail("the replicas do not settle");
  return leader().value_or(0);
}

bool LogCluster::commits(std::size_t count, Duration limit) {
  return world_.run_until([this, goal = committed() + count] { return committed() >= goal; },
                          limit);
}

bool LogCluster::converges(Duration limit) {
  const Index goal = truth_.empty() ? 0 : truth_.rbegin()->first;
  const auto has_applied = [this, goal](std::size_t rank) {
    return nodes_[rank].process != nullptr && nodes_[rank].process->applied() >= goal;
  };
  return world_.run_until([&] { return std::ranges::all_of(members(), has_applied); }, limit);
}

Index LogCluster::append(std::size_t rank) { return nodes_[rank].process->append(); }

void LogCluster::read_some(std::size_t rank) {
  Process* process = nodes_[rank].process;
  if (process == nullptr || process->applied() == 0) return;
  Random& random = world_.random();
  const auto from = truth_.lower_bound(random.below(process->applied()));
  const auto to = truth_.lower_bound(std::min(from->first + random.below(300), process->applied()));
  if (from == truth_.end() || to == truth_.end()) return;
  const bool marked = random.chance(0.5);
  const std::size_t max_bytes = random.below(30'000);
  const auto check = [this, rank, marked, first = from->first, before = status(rank),
                      last = to->first](const auto& result) {
    // The log's start may have moved either way meanwhile, so an answer may start up to the later.
    const Index whole = std::max(before.first, status(rank).first);
    Index start =
        std::max(first, marked ? std::max(before.first_marked, status(rank).first_marked) : whole);
    if (marked) start = past_gap(rank, start, whole);
    if (!result.records.empty()) start = std::clamp(result.records.front().index, first, start);
    if (result.error.empty()) check_read(result, start, last, marked);
  };
  process->read = marked ? log(rank).read_marked(kStream, from->second.number, to->second.number,
                                                 max_bytes, check)
                         : log(rank).read(from->first, to->first, max_bytes, check);
}

/// What the others delete while a replica is away leaves a gap after the history that it kept.
Index LogCluster::past_gap(std::size_t rank, Index from, Index limit) {
  Index deleted_before = 0;
  std::vector<Range> kept = files_of(disk(rank));
  for (std::size_t other = 0; other < size(); ++other) {
    if (other == rank) continue;
    note_start(other);
    const Node& node = nodes_[other];
    if (node.deletes) deleted_before = std::max(deleted_before, node.latest_start);
    if (!votes(other)) continue;
    // What has come back to a replica, as with an older disk, was not there when it was asked.
    for (const Range file : files_of(disk(other))) {
      kept.push_back({std::max(file.first, node.latest_start), file.last});
    }
  }
  for (auto it = truth_.lower_bound(from); it != truth_.end() && it->first < limit; ++it) {
    const Index index = it->first;
    const auto has_it = [&](Range file) { return file.first <= index && index <= file.last; };
    const bool is_owed = index >= deleted_before || std::ranges::any_of(kept, has_it);
    if (it->second.number % 2 == 0 && is_owed) return index;
  }
  return std::max(from, limit);
}

void LogCluster::note_start(std::size_t rank) {
  nodes_[rank].latest_start = std::max(nodes_[rank].latest_start, status(rank).first_marked);
}

bool LogCluster::reads_everything(std::size_t rank) {
  const Status before = status(rank);
  std::optional<ReadResult> result;
  const Handle read =
      log(rank).read(0, kEnd, 16 << 20, [&](ReadResult r) { result = std::move(r); });
  if (!world_.run_until([&] { return result.has_value(); }, 10s) || !result->error.empty()) {
    return false;
  }
  const Index first = result->records.empty() ? kEnd : result->records.front().index;
  check_read(*result, std::min(first, std::max(before.first, status(rank).first)), before.applied,
             false);
  return !result->more;
}

bool LogCluster::reads_every_mark(std::size_t rank) {
  const Status before = status(rank);
  if (!before.all_marks) return false;
  std::optional<ReadResult> result;
  const Handle read = log(rank).read_marked(kStream, 0, std::numeric_limits<std::int64_t>::max(),
                                            16 << 20, [&](ReadResult r) { result = std::move(r); });
  if (!world_.run_until([&] { return result.has_value(); }, 10s) || !result->error.empty()) {
    return false;
  }
  check_read(*result, 0, before.applied, true);
  return !result->more;
}

void LogCluster::check_read(const ReadResult& result, Index first, Index last, bool marked) {
  auto record = result.records.begin();
  for (auto it = truth_.lower_bound(first); it != truth_.end() && it->first <= last; ++it) {
    const auto& [index, entry] = *it;
    const bool has_mark = entry.number % 2 == 0;
    if (marked && !has_mark) continue;
    if (record == result.records.end() && result.more && !result.records.empty()) return;
    if (record == result.records.end() || record->index != index ||
        record->payload != entry.payload || record->key != (has_mark ? entry.number : 0)) {
      return fail(fmt::format("a read of {}..{} is wrong at {}", first, last, index));
    }
    ++record;
  }
  if (record != result.records.end()) fail(fmt::format("a read added entry {}", record->index));
}

void LogCluster::replace_disk(std::size_t rank, const sim::DiskImage& image) {
  machine(rank).lose_power();
  disk(rank).restore(image);
  nodes_[rank].damaged = true;
}

LogCluster::Backup LogCluster::back_up(std::size_t rank) {
  Backup backup{disk(rank).durable_image()};
  sim::Disk copy(world_.random());
  copy.restore(backup.image);
  // The copy may be taken when only one of the two has been written.
  Index covered = 0;
  for (const char* name : {"checkpoint", "checkpoint-spare"}) {
    wire::LogCheckpoint checkpoint;
    Folder(copy, "test").load(name, checkpoint);
    covered = std::max<Index>(covered, checkpoint.index());
  }
  backup.truth = {truth_.begin(), truth_.upper_bound(covered)};
  backup.roster = roster();
  return backup;
}

void LogCluster::start_on(const Backup& backup, std::size_t rank) {
  for (std::size_t each = 0; each < size(); ++each) {
    replace_disk(each, each == rank ? backup.image : sim::DiskImage{});
    nodes_[each].latest_start = 0;
  }
  truth_ = backup.truth;
  roster_ = backup.roster;
  for (std::size_t each = 0; each < size(); ++each) machine(each).reboot();
}

Joined LogCluster::restore(const Backup& backup, std::size_t rank) {
  sim::Disk copy(world_.random());
  sim::Disk into(world_.random());
  copy.restore(backup.image);
  Joined joined = write_restored(into, std::array{NamedDisk{"backup", &copy}}, rank);
  start_on(backup, rank);
  const std::vector<std::size_t> founders = members();
  const auto only = [&](std::size_t) -> ReplicatedLog& { return log(rank); };
  const bool is_accepted = sim::check_folders(world_, 1, only)[0].needs_restore().empty();
  if (is_accepted && !joined.is_whole()) fail("a founding accepts a folder with a loss");
  if (is_accepted && world_.random().chance(0.5)) {
    found(founders);
    return joined;
  }
  return join(founders);
}

void LogCluster::restore_with_holes(const Backup& backup) {
  sim::Disk copy(world_.random());
  sim::Disk into(world_.random());
  copy.restore(backup.image);
  const Joined joined = write_restored(into, std::array{NamedDisk{"backup", &copy}});
  sim::accept_holes(copy, into, joined, config_.cluster_id);
  start_on({copy.durable_image(), backup.truth, backup.roster}, 0);
  found();
}

void LogCluster::roll_back(const Backup& backup) { roll_back(std::vector(size(), backup)); }

void LogCluster::roll_back(const std::vector<Backup>& backups) {
  for (std::size_t each = 0; each < size(); ++each) {
    replace_disk(each, backups[each].image);
    nodes_[each].latest_start = 0;
  }
  const Backup& furthest =
      *std::ranges::max_element(backups, {}, [](const Backup& it) { return it.truth.size(); });
  truth_ = furthest.truth;
  roster_ = furthest.roster;
  for (std::size_t each = 0; each < size(); ++each) machine(each).reboot();
}

void LogCluster::put_back(const Backup& backup, std::size_t rank) {
  replace_disk(rank, backup.image);
  nodes_[rank].is_suspect = true;
}

void LogCluster::store_roster(std::size_t rank, const wire::Roster* roster) {
  wire::StoredVote vote = stored_vote(disk(rank));
  vote.clear_roster();
  vote.clear_tells_lineage();
  if (roster != nullptr) *vote.mutable_roster() = *roster;
  Folder(disk(rank), "test").save("vote", vote);
}

std::vector<std::string> LogCluster::sealed_segments(std::size_t rank) {
  std::vector<std::string> names;
  for (const SegmentName& name : list_segments(disk(rank))) {
    if (name.last) names.push_back(name.text());
  }
  return names;
}

std::vector<std::string> LogCluster::history_files(std::size_t rank) {
  std::vector<std::string> names;
  for (const Range range : list_history(disk(rank))) names.push_back(history_name(range));
  return names;
}

void LogCluster::fail(const std::string& what) {
  spdlog::critical("violation: {}", what);
  if (violation_.empty())
    violation_ = fmt::format("at {} ms: {}", to_millis(world_.elapsed()), what);
}

bool LogCluster::inspect(std::size_t from, std::size_t to, wire::LogMessage& message) {
  const wire::LogAppend& append = message.append();
  const bool is_passed_on = append.has_leader() && append.leader() != seat_of(from);
  if (is_passed_on) {
    ++passed_on;
    const auto leader = leaders_.find(append.term());
    if (leader == leaders_.end() || seat_of(leader->second) != append.leader()) {
      fail(fmt::format("r{} passes on what the leader of term {} did not send", from,
                       append.term()));
    }
  } else if (message.has_append() &&
             leaders_.try_emplace(append.term(), from).first->second != from) {
    fail(fmt::format("term {} has two leaders", append.term()));
  }
  if (tamper && !tamper(from, to, message)) return false;
  for (const wire::LogEntry& entry : message.append().entries()) {
    if (entry.has_roster()) check_change(entry.roster());
  }
  return true;
}

void LogCluster::check_change(const wire::Roster& next) {
  const std::uint64_t committed = roster().serial();
  if (next.serial() <= committed || next.lineage().identity() != roster_.lineage().identity())
    return;
  if (next.serial() > committed + 1) fail("a change follows one that is not committed");
  if ((voters_of(next) ^ voters_of(roster_)).count() > 1) fail("a change moves several votes");
  changes_.emplace(next.serial(), voters_of(next));
}

void LogCluster::applied(std::size_t rank, Index index, const Committed& entry) {
  const bool is_next = std::cmp_equal(entry.number, truth_.size()) &&
                       (truth_.empty() || index > truth_.rbegin()->first);
  if (is_next) {
    truth_[index] = entry;
    if (world_.random().chance(audit_share)) audit(index);
  } else if (!truth_.contains(index) || truth_[index].digest != entry.digest) {
    fail(fmt::format("r{} applied a different history at {}", rank, index));
  }
}

/// The majority may be of the committed roster, or of a change that some leader has in force.
void LogCluster::audit(Index index) {
  Voters copies;
  for (const std::size_t rank : members()) {
    copies[seat_of(rank)] = nodes_[rank].damaged || holds(rank, index);
  }
  const auto is_majority = [&](Voters voters) {
    return (copies & voters).count() > voters.count() / 2;
  };
  const auto [first, last] = changes_.equal_range(roster_.serial() + 1);
  if (is_majority(voters_of(roster_)) ||
      std::any_of(first, last, [&](const auto& change) { return is_majority(change.second); })) {
    return;
  }
  fail(fmt::format("committed entry {} is on {} disks", index, copies.count()));
}

bool LogCluster::holds(std::size_t rank, Index index) {
  const std::string& payload = truth_[index].payload;
  bool is_first = true;
  for (const auto& [text, content] : disk(rank).durable_image()) {
    const auto name = SegmentName::parse(text);
    if (!name) continue;
    const bool is_dropped = std::exchange(is_first, false) && name->after.index >= index;
    const bool is_sealed = name->last && name->last->index >= index;
    if (is_dropped || is_sealed || content.find(payload) != std::string::npos) return true;
  }
  return false;
}

}  // namespace comove::log
