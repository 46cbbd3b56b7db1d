#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include "history/history.hpp"
#include "http/views.hpp"

namespace comove::http {

/// A view that a request has named.
struct Choice {
  std::string asked;
  /// What the cluster calls it.
  std::string view = asked;
  /// For a list view. The definition is null once it has been dropped.
  publisher::WatchPtr watch;
  lists::Definition list;
  std::uint64_t revision = 1;
  /// The caller may read only later results.
  Version hidden_until;
  /// Its last result, if the log had to be asked.
  Version last;
};

/// Finds the views that names stand for: whole-market views first, then the caller's list views,
/// and then those of which only history is left.
class ViewFinder {
 public:
  struct Search {
    users::Caller who;
    std::vector<std::string> names;
    /// Whether to wait until the publisher has the list views' newest results.
    bool waits = false;
    /// One of the two is called, later. With the first, the publisher knows the settings.
    std::function<void(const std::vector<Choice>&)> found;
    Views::Respond refuse;
  };

  ViewFinder(Env& env, Views& views, history::History& history, const publisher::Outlook& publisher)
      : env_(env), views_(views), history_(history), publisher_(publisher) {}

  void find(Search search);

 private:
  struct Job : Search {
    bool is_current = false;
    std::vector<Choice> choices;
    Instant patient_until;
    Handle waiting;
  };
  using JobRef = std::list<Job>::iterator;

  void go_on(JobRef job);
  /// Chooses the last of `views` that has had a result.
  void look_up(JobRef job, std::vector<std::string> views);
  void await_loading(JobRef job);
  void refuse(JobRef job, Response response);

  Env& env_;
  Views& views_;
  history::History& history_;
  const publisher::Outlook& publisher_;
  std::list<Job> jobs_;
};

}  // namespace comove::http
