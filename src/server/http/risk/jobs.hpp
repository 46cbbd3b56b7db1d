#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <string>
#include <variant>

#include "client/catalog_client.hpp"
#include "http/changes.hpp"
#include "users/registry.hpp"

namespace comove::http {

/// Who has sent a request, and where its answer goes.
struct Asker {
  users::Caller who;
  std::function<void(Response)> respond;
};

/// Runs requests against a copy of the catalog that has every change from before they came.
class Jobs {
 public:
  static constexpr std::size_t kMostWaiting = 4096;
  static constexpr std::size_t kMostWaitingOfOne = 1024;
  /// A job counts once more for each this many bytes of its body.
  static constexpr std::size_t kBodyBytes = 16 << 10;
  static constexpr Duration kPatience = 15s;

  /// Something that it needs is being read.
  struct Wait {};
  /// Something else will answer.
  struct HandedOn {};
  struct Commit {
    wire::CatalogChange change;
    /// For the audit trail.
    std::string what;
    /// Gets an entry with the revision, time and `sealed` of those that were written.
    std::function<Response(const wire::CatalogEntry& stamp)> answer;
  };
  using Step = std::variant<Wait, HandedOn, Response, Commit>;

  struct Job {
    Asker asker;
    /// It is called again after a wait or a conflict. An Error from it is answered with 400.
    std::function<Step()> attempt;
    /// What it changes, if anything. Jobs with the same key take turns.
    std::string key;
    std::size_t body_bytes = 0;
  };

  Jobs(Env& env, CatalogClient& catalog, users::Registry& registry)
      : env_(env), catalog_(catalog), registry_(registry) {}

  void start(Job job);

  /// Soon tries those that wait again.
  void wake();

 private:
  struct Running : Job {
    Instant deadline;
    /// The confirmation or the change that is under way.
    Handle busy;
  };
  using Ref = std::list<Running>::iterator;

  void run_all();
  void run(Ref job);
  void commit(Ref job, Commit commit);
  void finish(Ref job, Response response);

  Env& env_;
  CatalogClient& catalog_;
  users::Registry& registry_;
  std::list<Running> jobs_;
  Handle waking_;
  Handle retrying_;
};

}  // namespace comove::http
