#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace comove {

/// Keeps child processes running until this one is told to stop. If it is killed, so are they.
/// The process must have no other threads or children.
class Supervisor {
 public:
  struct Program {
    std::string name;
    /// The executable's path, then its arguments.
    std::vector<std::string> command;
    /// Lower stages are stopped first, and each is waited for before the next.
    int stop_stage = 0;
    /// If set, the program is a task. Once it has ended with 0, this is called in place of a
    /// restart.
    std::function<void()> on_success;
  };

  /// A program that dies is restarted after a delay that doubles from the first to the last, and
  /// starts again from the first once the program has lasted kSteadyAfter.
  static constexpr Duration kFirstDelay = 100ms;
  static constexpr Duration kLastDelay = 5s;
  static constexpr Duration kSteadyAfter = 5s;
  /// A program that has not obeyed SIGTERM by then is killed.
  static constexpr Duration kStopPatience = 5s;

  /// How often `changing` is called.
  static constexpr Duration kReviewPeriod = 200ms;

  /// `changing` gives further programs. Each runs for as long as it gives that command.
  explicit Supervisor(std::vector<Program> programs,
                      std::function<std::vector<Program>()> changing = {});

  /// Returns once SIGINT, SIGTERM or a terminal's SIGHUP has arrived and every program has ended.
  /// Meanwhile `poll` is called every kReviewPeriod, until it returns true.
  void run(const std::function<bool()>& poll = {});

  /// Whether the program of that name has ever died, or failed to start.
  bool has_failed(const std::string& name) const;

 private:
  struct Child {
    Program program;
    /// 0 while it is not running.
    pid_t pid = 0;
    /// When it started, or when it is to start.
    Instant start;
    Duration delay = kFirstDelay;
    bool is_changing = false;
    /// When it is killed, if it is no longer wanted.
    std::optional<Instant> end;
  };

  void review();
  /// Returns when the next start is due.
  Instant start_due();
  void start(Child& child);
  void retry_later(Child& child, const std::string& cause);
  /// Waits for a signal or the deadline, and collects the children that have ended.
  void wait_until(Instant deadline);
  void stop_stage(int stage);

  std::function<std::vector<Program>()> changing_;
  std::vector<Child> children_;
  sigset_t signals_{};
  bool stopping_ = false;
};

}  // namespace comove
