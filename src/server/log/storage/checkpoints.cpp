#include "log/storage/checkpoints.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr std::size_t kScrubbedBytesASecond = 2 << 20;

}  // namespace

std::vector<Mark> kept_marks(const wire::LogCheckpoint& checkpoint) {
  std::vector<Mark> marks;
  if (!checkpoint.keep_stream().empty()) {
    marks.push_back({checkpoint.keep_stream(), checkpoint.keep_key()});
  }
  for (const auto& kept : checkpoint.kept()) marks.push_back({kept.stream(), kept.key()});
  return marks;
}

void keep_marks(wire::LogCheckpoint& checkpoint, std::vector<Mark> marks,
                const wire::LogCheckpoint& last) {
  for (Mark& mark : kept_marks(last)) {
    if (std::ranges::count(marks, mark.stream, &Mark::stream) == 0)
      marks.push_back(std::move(mark));
  }
  for (const Mark& mark : marks) {
    wire::LogCheckpoint::Kept& kept = *checkpoint.add_kept();
    kept.set_stream(mark.stream);
    kept.set_key(mark.key);
  }
}

Checkpoints::Checkpoints(Env& env, const Folder& folder, std::string name)
    : env_(env), folder_(folder), name_(std::move(name)), lane_(env.make_lane("log-checkpoint")) {
  wire::LogCheckpoint checkpoint;
  if (!folder_.load(name_, checkpoint)) {
    checkpoint.Clear();
  }
  stored_ = checkpoint.index();
  due_ = latest_ = std::make_shared<const wire::LogCheckpoint>(std::move(checkpoint));
}

void Checkpoints::save(wire::LogCheckpoint checkpoint) {
  save(std::make_shared<const wire::LogCheckpoint>(std::move(checkpoint)));
}

void Checkpoints::save(std::shared_ptr<const wire::LogCheckpoint> checkpoint) {
  if (checkpoint->index() >= latest_->index()) {
    latest_ = std::move(checkpoint);
    advance();
  }
}

void Checkpoints::cover(Index index) {
  covered_ = index;
  advance();
}

void Checkpoints::require(Index index) {
  required_ = std::max(required_, index);
  advance();
}

void Checkpoints::advance() {
  const Index before = due_->index();
  if (latest_->index() <= covered_ || (before < required_ && required_ <= latest_->index())) {
    due_ = latest_;
  } else if (waiting_ && waiting_->index() <= covered_) {
    due_ = waiting_;
  }
  if (!waiting_ || waiting_->index() <= due_->index())
    waiting_ = due_ == latest_ ? nullptr : latest_;
  if (due_->index() != before) write();
}

void Checkpoints::scrub() {
  const auto rest = std::chrono::seconds(due_->state().size() / kScrubbedBytesASecond);
  if (busy_ || stored_ == 0 || env_.now() < touched_at_ + rest) {
    return;
  }
  touched_at_ = env_.now();
  busy_ = true;
  const auto check = [this] {
    if (wire::LogCheckpoint checkpoint; !folder_.load(name_, checkpoint)) {
      throw Error("the {} file is damaged", name_);
    }
  };
  attempt(*lane_, check, [this](const std::string& error) {
    busy_ = false;
    if (!error.empty()) {
      spdlog::warn("log: {}; rewriting it", error);
      stored_ = 0;
    }
    write();
  });
}

void Checkpoints::write() {
  if (busy_ || stored_ == due_->index()) {
    return;
  }
  busy_ = true;
  attempt(
      *lane_, [this, checkpoint = due_] { folder_.save(name_, *checkpoint); },
      [this, index = due_->index()](const std::string& error) {
        busy_ = false;
        if (error.empty()) {
          stored_ = index;
          touched_at_ = env_.now();
          error_.clear();
          write();
          return;
        }
        error_ = "cannot save a checkpoint: " + error;
        spdlog::warn("log: {}", error_);
        retry_ = env_.after(kRetryDelay, [this] { write(); });
      });
}

}  // namespace comove::log
