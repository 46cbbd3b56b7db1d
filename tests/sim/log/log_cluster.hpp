#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "log/membership.hpp"
#include "log/restore/join.hpp"
#include "sim/world/world.hpp"

namespace comove::log {

/// Replicas of the log in a simulated world, under checkers that watch every event for:
/// - an entry that is lost, changed, skipped or applied twice, or a checkpoint that is wrong;
/// - two leaders in one term;
/// - an entry that is applied, or a gate that opens, without a majority of disks holding the entry;
/// - a gate that opens on a history that a restore has abandoned;
/// - a read that gives a wrong or incomplete answer;
/// - a folder that a founding accepts, though a restore finds a loss in it;
/// - a change of membership that moves more than one vote, or follows one that is not committed.
///
/// A `rank` here numbers a machine. The founders' are their ranks in the log too.
class LogCluster {
 public:
  /// `config` is completed for each replica, and then `adjust`, if given, may change it.
  LogCluster(std::uint64_t seed, std::size_t replicas, Config config = small_config(),
             std::function<void(Config&)> adjust = {});
  ~LogCluster();

  /// Segments of a few dozen entries, so that every run seals and reads many.
  static Config small_config();

  sim::World& world() { return world_; }
  sim::Network& network() { return world_.network(); }
  std::size_t size() const { return nodes_.size(); }
  static std::string host(std::size_t rank) { return "r" + std::to_string(rank); }
  sim::Machine& machine(std::size_t rank) { return world_.machine(host(rank)); }
  sim::Disk& disk(std::size_t rank) { return machine(rank).sim_disk(); }

  /// As `comove gateways found`, with the machines for each seat, or else the members.
  /// `meanwhile` is as sim::found_log's.
  void found(std::vector<std::size_t> founders = {}, const std::function<void()>& meanwhile = {});
  /// The same, after `comove restore --accept-loss` has joined their folders into the first's.
  Joined join(std::vector<std::size_t> founders = {}, const std::function<void()>& meanwhile = {});
  /// What `comove restore` would write into the folder of `rank`.
  Joined write_restored(Disk& into, std::span<const NamedDisk> from, std::size_t rank = 0);

  /// Starts another machine, for `seat`. Its cluster file lists the present holders and itself.
  std::size_t add_machine(std::size_t seat);
  /// The machine never runs a replica again.
  void scrap(std::size_t rank);
  /// The gateways that the machine's cluster file will list at its next start.
  std::vector<Replica>& file(std::size_t rank) { return nodes_[rank].file; }
  std::size_t seat_of(std::size_t rank) const { return nodes_[rank].seat; }
  Replica replica(std::size_t rank) const { return {host(seat_of(rank)), {host(rank), 1}}; }

  /// The newest roster that any replica has known to be committed, and the machines that it seats.
  const wire::Roster& roster();
  std::vector<std::size_t> members();
  bool is_member(std::size_t rank);
  bool votes(std::size_t rank);

  /// Asks every leader to give the machine its seat. Returns what one of them is waiting for.
  std::string ask_to_seat(std::size_t rank);
  /// Does so until the machine votes, and returns whether that came within `limit`.
  bool seat(std::size_t rank, Duration limit = 5s);
  /// The roster in which the machine stands in for the holder of its seat. It counts as damaged.
  wire::Roster make_stand_in(std::size_t rank);

  /// Whether the machine's replica is up, and not paused.
  bool is_running(std::size_t rank);
  /// The replica must be up.
  ReplicatedLog& log(std::size_t rank);
  Status status(std::size_t rank);

  /// The replica that leads the highest term, if any does.
  std::optional<std::size_t> leader();
  /// Waits until every running member has passed its gate and one leads, and returns that one.
  std::size_t settle();
  /// Whether `count` more entries are committed within `limit`.
  bool commits(std::size_t count, Duration limit);
  /// Whether every member comes to have applied all that is now committed.
  bool converges(Duration limit);

  /// Appends one entry at `rank`, if it leads.
  Index append(std::size_t rank);
  /// Checks that what `rank` returns for a random range, or for everything, is right.
  void read_some(std::size_t rank);
  bool reads_everything(std::size_t rank);
  /// The same for every marked entry since the log began, whether or not it has been thinned.
  bool reads_every_mark(std::size_t rank);

  /// Cuts the power and replaces the disk. The replica counts as damaged until its gate opens.
  void replace_disk(std::size_t rank, const sim::DiskImage& image);
  struct Backup;
  /// A copy of the disk as it is now.
  Backup back_up(std::size_t rank);
  /// Stops all, empties their disks but for the backup on that of `rank`, starts them, and founds
  /// the log anew on the machines that kept it at the time of the backup. If found() would refuse
  /// that, and at random, it uses join(). Returns what that makes of the folder, in either case.
  Joined restore(const Backup& backup, std::size_t rank);
  /// The same onto the first, as release 0.7.0 did: it left the damage in sealed segments.
  void restore_with_holes(const Backup& backup);
  /// Puts the backup on every disk, and starts all with no command.
  void roll_back(const Backup& backup);
  /// The same with one for each disk. They are of one history, and may be empty.
  void roll_back(const std::vector<Backup>& backups);
  /// As replace_disk(), with a backup that may be of an abandoned history.
  void put_back(const Backup& backup, std::size_t rank);
  /// Rewrites the roster in the vote file of a machine that is down. Null leaves it none.
  void store_roster(std::size_t rank, const wire::Roster* roster);
  bool is_damaged(std::size_t rank) const { return nodes_[rank].damaged; }
  std::vector<std::string> sealed_segments(std::size_t rank);
  std::vector<std::string> history_files(std::size_t rank);

  std::size_t committed() const { return truth_.size(); }
  /// The first violation, or empty.
  const std::string& violation() const { return violation_; }

  /// While set, every replica that believes it leads appends about this often.
  std::optional<Duration> load_period = 5ms;
  /// Each entry is this much longer than it needs to be.
  std::size_t entry_padding = 0;
  /// A leader appends no more while this much is yet to be applied.
  std::size_t max_pending_bytes = 16 << 10;
  /// How many appends followers have passed on to each other.
  int passed_on = 0;
  /// The share of entries whose durability is checked, which is slow.
  double audit_share = 1;
  /// A gate may open without an entry that a restore has said may be lost. The test checks those.
  bool accepts_losses = false;
  /// Each checkpoint is this much longer than it needs to be.
  std::size_t state_padding = 0;
  /// Sabotage: until it knows of a change, a replica that starts takes its file for the roster.
  bool obeys_files = false;
  /// As Network::inspector, for the log's messages. One that it clears is lost.
  std::function<bool(std::size_t from, std::size_t to, wire::LogMessage&)> tamper;

 private:
  class Process;
  struct Node {
    Process* process = nullptr;
    bool damaged = false;
    /// Until its gate opens, what it applies may be of an abandoned history.
    bool is_suspect = false;
    std::size_t seat = 0;
    std::vector<Replica> file;
    /// It has had a size limit on all its files.
    bool deletes = false;
    /// The highest Status::first_marked that it was seen with.
    Index latest_start = 0;
  };
  struct Committed {
    std::string payload;
    /// Of all payloads up to this one.
    std::uint64_t digest = 0;
    /// How many came before it. Even ones are marked with this key.
    std::int64_t number = 0;
  };

  Config config_of(std::size_t rank);
  void boot(std::size_t rank);
  void start_on(const Backup& backup, std::size_t rank);
  void fail(const std::string& what);
  bool inspect(std::size_t from, std::size_t to, wire::LogMessage& message);
  void check_change(const wire::Roster& next);
  void applied(std::size_t rank, Index index, const Committed& entry);
  void audit(Index index);
  bool holds(std::size_t rank, Index index);
  /// The first marked entry from `from` on that the replica owes a reader, or else `limit`. It owes
  /// all but those that it lacks, that another's size limit has deleted, and that no voter has
  /// kept.
  Index past_gap(std::size_t rank, Index from, Index limit);
  void note_start(std::size_t rank);
  void check_read(const ReadResult& result, Index first, Index last, bool marked);

  Cluster cluster_;
  Config config_;
  std::function<void(Config&)> adjust_;
  wire::Roster roster_;
  /// By serial, the voters of each change that a leader has sent out.
  std::multimap<std::uint64_t, Voters> changes_;
  std::vector<Node> nodes_;
  std::map<Index, Committed> truth_;
  std::map<std::uint64_t, std::size_t> leaders_;
  std::uint64_t serial_ = 0;
  std::string violation_;
  sim::World world_;
};

struct LogCluster::Backup {
  sim::DiskImage image;
  /// The entries that its checkpoint covers. The log commits any others anew.
  std::map<Index, Committed> truth;
  wire::Roster roster;
};

}  // namespace comove::log
