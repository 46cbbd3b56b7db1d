#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "client/catalog_client.hpp"
#include "http/changes.hpp"
#include "roles/publisher/outlook.hpp"
#include "users/registry.hpp"

namespace comove::http {

/// Who has sent a request, and where its answer goes.
struct Asker {
  users::Caller who;
  std::function<void(Response)> respond;
  /// Whether it still awaits the answer.
  std::function<bool()> is_waiting;
};

/// Runs requests against a copy of the catalog that has every change from before they came.
///
/// This is the one way in which a view, book, rule or destination is changed. Whatever the kind:
/// - the caller's credential holds, and it may manage the thing, when the change is drawn up;
/// - the change is void if the thing is changed first;
/// - a request that its caller has given up undoes no later one;
/// - each repeat after a conflict waits longer, and others cannot starve it for good;
/// - the log has the change and its audit line, or neither.
class Jobs {
 public:
  static constexpr std::size_t kMostWaiting = 4096;
  static constexpr std::size_t kMostWaitingOfOne = 1024;
  /// A job counts once more for each this many bytes of its body.
  static constexpr std::size_t kBodyBytes = 16 << 10;
  /// Changes of views count this many times, since each is weighed against all views.
  static constexpr std::size_t kViewWeight = 8;
  static constexpr Duration kPatience = 15s;
  /// A caller's machine may die with its connection open. So once the log has kept a change waiting
  /// this long, it counts as having the Seen-Revision at which it came.
  static constexpr Duration kLongStall = 1s;
  /// Pooled changes go to the log at most this often, unless they are over so many bytes. One that
  /// has had to give way does not wait for this, or others would overtake it meanwhile.
  static constexpr Duration kPoolPeriod = 20ms;
  static constexpr std::size_t kPoolBytes = 256 << 10;

  /// Something that it needs is being read, or it has only paused to let other work in.
  struct Wait {
    bool is_pause = false;
  };
  /// Something else will answer.
  struct HandedOn {};
  struct Commit {
    wire::CatalogChange change;
    /// For the audit trail. It is empty if the thing is already as it was asked for.
    std::string what;
    /// Gets an entry with the revision, time and `sealed` of those that were written.
    std::function<Response(const wire::CatalogEntry& stamp)> answer;
    /// Of a pooled change: the things that `what` was done to. One caller's share a line.
    std::vector<std::string> things;
    /// The rest is for what trades can change without failing a condition. Whether it would undo
    /// anything later than that revision.
    std::function<bool(std::uint64_t revision)> undoes;
    /// Whether anything later than that has got in its way.
    std::function<bool(std::uint64_t revision)> clashes;
    /// If so, the change that holds such trades back. It may write nothing.
    std::function<wire::CatalogChange(std::uint64_t revision)> hold;
  };
  using Step = std::variant<Wait, HandedOn, Response, Commit>;
  /// It is called again after a wait or a conflict. An Error from it is answered with 400.
  using Attempt = std::function<Step()>;

  /// Answers a request that changes nothing, once earlier ones can no longer undo it.
  static Commit as_it_is(Response response);

  /// `catalog` follows the things that are changed, and their fences. The references outlive this.
  Jobs(Env& env, CatalogClient& catalog, const publisher::Outlook& publisher,
       users::Registry& registry)
      : env_(env), catalog_(catalog), publisher_(publisher), registry_(registry) {}

  /// Calls `next`, later, with whether we have every change that was made before now.
  void when_current(std::function<void(bool is_current)> next);

  void read(Asker asker, Attempt attempt);
  /// Only these attempts may give a Commit.
  void change(Asker asker, Call call, Attempt attempt);
  /// The same for small changes that come in crowds. Those that wait are drawn up together, and
  /// made as one. Their conditions must cover all that they rest on, since only a refusal waits
  /// until the copy is known to be current. What they write under a bare prefix is joined into one
  /// new entry. Unless it `takes_turns`, it may be made together with others of the call's key.
  void pool(Asker asker, Call call, Attempt attempt, bool takes_turns);
  /// Pooled attempts that find the same number here may be made as one change.
  std::uint64_t pool_number() const { return pool_number_; }

  /// Soon tries those that wait again.
  void wake();

 private:
  struct Job {
    Asker asker;
    Attempt attempt;
    std::optional<Call> call;
    std::size_t weight = 1;
    bool is_pooled = false;
    bool takes_turns = true;
    bool is_confirmed = false;
    Instant came_at;
    /// The copy's revision as it came.
    std::uint64_t known = 0;
    int conflicts = 0;
    /// It has had to wait, or it repeats a request that was overtaken.
    bool is_urgent = false;
    /// Another job has voided its pool.
    bool is_blameless = false;
    /// Jobs with the same one run in order. It is empty until this one is among them.
    std::string turn;
    /// Its own change or hold, or its wait after a conflict.
    Handle under_way;
  };
  using Ref = std::list<Job>::iterator;
  using Members = std::vector<std::pair<Ref, Commit>>;

  void confirm();
  void start(Job job);
  void line_up(Ref job);
  void make_ready(Ref job);
  void confirm_for(Ref job, void (Jobs::*next)(Ref));
  /// Returns the job's change, unless it is over or waits.
  std::optional<Commit> run(Ref job);
  /// The same, with its fences, unless it is overtaken.
  std::optional<Commit> draw_up(Ref job);
  std::optional<Response> obstacle_to(const Job& job) const;
  /// Returns the newest revision of the fences.
  std::uint64_t fence(const Call& call, Commit& commit) const;
  void refuse_as_overtaken(Ref job, const Commit& commit, std::uint64_t seen);
  /// Makes the change, if it writes anything, and then calls `next`.
  void after_holding(Ref job, wire::CatalogChange hold, std::function<void()> next);
  void commit(Ref job);
  void drain_soon();
  void drain();
  /// Concludes the members once the log has decided their change. Then it tells `next`, if any,
  /// whether that has met a conflict which is no member's own.
  [[nodiscard]] Handle send(wire::CatalogChange change, Members members,
                            std::function<void(bool)> next = {});
  void note_wait(Instant since);
  /// Returns whether any has clashed.
  bool repeat(const Members& members, std::uint64_t drawn_in);
  void repeat_later(Ref job, wire::CatalogChange hold);
  Duration pause_after(int conflicts);
  static Response answer_to(const Job& job, const Commit& commit,
                            const wire::CatalogOutcome& outcome);
  void finish(Ref job, std::optional<Response> response);

  Env& env_;
  CatalogClient& catalog_;
  const publisher::Outlook& publisher_;
  users::Registry& registry_;
  /// Those who came since the confirmation that is under way, if any, began.
  std::vector<std::function<void(bool)>> unconfirmed_;
  Handle confirming_;
  Handle patience_;
  /// Until then, a request waits for the gateways even if they have yet to be reached.
  Instant starting_until_ = env_.now() + 5s;
  std::list<Job> jobs_;
  std::size_t weight_ = 0;
  /// By the caller's name.
  std::map<std::string, std::size_t> weights_;
  /// The first of each is the one that runs.
  std::map<std::string, std::deque<Ref>> turns_;
  std::vector<Ref> ready_;
  std::vector<Ref> waiting_;
  Handle running_;
  Handle retrying_;
  std::deque<Ref> pool_;
  bool is_pool_urgent_ = false;
  /// The wait for the pool's next change, and then that change.
  Handle draining_;
  Handle pooled_change_;
  Instant drain_at_ = Instant::min();
  /// After a conflict that was no member's own. It holds for urgent jobs too.
  Instant paused_until_ = Instant::min();
  std::uint64_t pool_number_ = 0;
  /// Of the pool's last changes in a row.
  int pool_conflicts_ = 0;
  /// The end of the last long stall.
  Instant stalled_until_ = Instant::min();
  /// When a request about each of these keys was last overtaken, unless one has been made since.
  std::map<std::string, Instant> overtaken_at_;
};

}  // namespace comove::http
