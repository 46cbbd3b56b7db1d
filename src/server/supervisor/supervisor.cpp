#include "supervisor/supervisor.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <set>

#include "supervisor/hangup.hpp"

namespace comove {
namespace {

Instant now() { return std::chrono::steady_clock::now(); }

std::string describe_end(int status) {
  if (WIFSIGNALED(status)) return fmt::format("died ({})", ::strsignal(WTERMSIG(status)));
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

[[noreturn]] void become(std::vector<std::string> command, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(1);
  // A group of its own keeps Ctrl-C from reaching it out of turn. That puts it in the terminal's
  // background, from where it must still be able to log.
  ::setpgid(0, 0);
  ::unsetenv("NOTIFY_SOCKET");  // The supervisor speaks for them all to systemd.
  std::signal(SIGTTOU, SIG_IGN);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);

  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execv(arguments.front(), arguments.data());
  std::perror(arguments.front());
  ::_exit(127);
}

}  // namespace

Supervisor::Supervisor(std::vector<Program> programs,
                       std::function<std::vector<Program>()> changing)
    : changing_(std::move(changing)) {
  for (Program& program : programs) children_.push_back({.program = std::move(program)});
  ::sigemptyset(&signals_);
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM}) ::sigaddset(&signals_, signal);
  ignore_hangups_without_terminal();
  // A blocked signal is delivered even if it is ignored, which would defeat nohup.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) ::sigaddset(&signals_, SIGHUP);
  std::signal(SIGCHLD, SIG_DFL);
  // The cluster outlives whatever reads its log.
  std::signal(SIGPIPE, SIG_IGN);
  ::sigprocmask(SIG_BLOCK, &signals_, nullptr);
}

void Supervisor::run(const std::function<bool()>& poll) {
  while (poll && !stopping_) {
    wait_until(std::min(start_due(), now() + kReviewPeriod));
    if (!stopping_ && poll()) break;
  }
  while (!stopping_) wait_until(start_due());
  spdlog::info("stopping");
  std::set<int> stages;
  for (const Child& child : children_) stages.insert(child.program.stop_stage);
  for (const int stage : stages) stop_stage(stage);
}

void Supervisor::review() {
  std::vector<Program> unstarted = changing_();
  for (Child& child : children_) {
    const auto is_it = [&](const Program& each) { return each.command == child.program.command; };
    if (child.end && child.pid != 0 && now() >= *child.end) ::kill(child.pid, SIGKILL);
    if (!child.is_changing || std::erase_if(unstarted, is_it) > 0 || child.end) continue;
    spdlog::info("stopping {}, which is no longer to run here", child.program.name);
    child.end = now() + kStopPatience;
    if (child.pid != 0) ::kill(child.pid, SIGTERM);
  }
  std::erase_if(children_, [](const Child& child) { return child.end && child.pid == 0; });
  for (Program& program : unstarted) {
    children_.push_back({.program = std::move(program), .is_changing = true});
  }
}

Instant Supervisor::start_due() {
  if (changing_) review();
  Instant next = now() + (changing_ ? kReviewPeriod : 1h);
  for (Child& child : children_) {
    if (child.pid == 0 && child.start <= now()) start(child);
    if (child.pid == 0) next = std::min(next, child.start);
  }
  return next;
}

void Supervisor::start(Child& child) {
  const pid_t self = ::getpid();
  const pid_t pid = ::fork();
  if (pid == 0) become(child.program.command, self);
  child.start = now();
  if (pid > 0) {
    child.pid = pid;
  } else {
    retry_later(child, fmt::format("could not start ({})", std::strerror(errno)));
  }
}

bool Supervisor::has_failed(const std::string& name) const {
  return std::ranges::any_of(children_, [&](const Child& child) {
    return child.program.name == name && child.delay > kFirstDelay;
  });
}

void Supervisor::retry_later(Child& child, const std::string& cause) {
  if (now() - child.start >= kSteadyAfter) child.delay = kFirstDelay;
  spdlog::warn("{} {}; restarting it in {} ms", child.program.name, cause, child.delay / 1ms);
  child.start = now() + child.delay;
  child.delay = std::min(2 * child.delay, kLastDelay);
}

void Supervisor::wait_until(Instant deadline) {
  const Duration left = std::max(deadline - now(), Duration::zero());
  const timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  const int signal = ::sigtimedwait(&signals_, nullptr, &timeout);
  if (signal > 0 && signal != SIGCHLD) stopping_ = true;

  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto child = std::ranges::find(children_, pid, &Child::pid);
    if (child == children_.end()) continue;
    child->pid = 0;
    if (status == 0 && child->program.on_success) {
      child->program.on_success();
      children_.erase(child);
    } else if (!stopping_ && !child->end) {
      retry_later(*child, describe_end(status));
    }
  }
}

void Supervisor::stop_stage(int stage) {
  const auto runs = [stage](const Child& child) {
    return child.pid != 0 && child.program.stop_stage == stage;
  };
  for (const int signal : {SIGTERM, SIGKILL}) {
    for (const Child& child : children_) {
      if (!runs(child)) continue;
      if (signal == SIGKILL) spdlog::warn("{} did not stop; killing it", child.program.name);
      ::kill(child.pid, signal);
      ::kill(child.pid, SIGCONT);
    }
    const Instant deadline = now() + kStopPatience;
    while (std::ranges::any_of(children_, runs) && now() < deadline) wait_until(deadline);
  }
}

}  // namespace comove
