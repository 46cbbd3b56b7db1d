#include "log/storage/checkpoints.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr const char* kFileName = "checkpoint";
constexpr Duration kRetryDelay = 1s;

}  // namespace

Checkpoints::Checkpoints(Env& env, const Folder& folder)
    : env_(env), folder_(folder), lane_(env.make_lane("log-checkpoint")) {
  wire::LogCheckpoint checkpoint;
  if (!folder_.load(kFileName, checkpoint)) {
    checkpoint.Clear();
  }
  stored_ = checkpoint.index();
  latest_ = std::make_shared<const wire::LogCheckpoint>(std::move(checkpoint));
}

void Checkpoints::save(wire::LogCheckpoint checkpoint) {
  if (checkpoint.index() > latest_->index()) {
    latest_ = std::make_shared<const wire::LogCheckpoint>(std::move(checkpoint));
    write();
  }
}

void Checkpoints::scrub() {
  if (busy_ || stored_ == 0) {
    return;
  }
  busy_ = true;
  const auto check = [this] {
    if (wire::LogCheckpoint checkpoint; !folder_.load(kFileName, checkpoint)) {
      throw Error("the checkpoint file is damaged");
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
  if (busy_ || stored_ == latest_->index()) {
    return;
  }
  busy_ = true;
  attempt(
      *lane_, [this, checkpoint = latest_] { folder_.save(kFileName, *checkpoint); },
      [this, index = latest_->index()](const std::string& error) {
        busy_ = false;
        if (error.empty()) {
          stored_ = index;
          write();
          return;
        }
        spdlog::warn("log: cannot save a checkpoint: {}", error);
        retry_ = env_.after(kRetryDelay, [this] { write(); });
      });
}

}  // namespace comove::log
