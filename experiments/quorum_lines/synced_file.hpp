#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "quorum.pb.h"
#include "runtime/env.hpp"

namespace comove::quorum {

/// A file of notes that only grows. Those that arrive during one sync share the next.
class SyncedFile {
 public:
  /// Hands over the notes that are stored already, and cuts off a torn end.
  SyncedFile(Env& env, const std::function<void(Note&)>& on_stored);

  void append(const Note& note, std::function<void()> on_synced = {});

 private:
  void flush();

  std::unique_ptr<File> file_;
  std::uint64_t size_ = 0;
  std::string waiting_;
  std::vector<std::function<void()>> callbacks_;
  bool syncing_ = false;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::quorum
