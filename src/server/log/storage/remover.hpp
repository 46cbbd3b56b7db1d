#pragma once

#include <string>

#include "log/storage/blocks.hpp"

namespace comove::log {

/// Removes one file at a time, and tries again until that works.
class Remover {
 public:
  Remover(Env& env, const Folder& folder) : env_(env), folder_(folder) {}

  /// is_busy() must be false.
  void remove(Lane& lane, const std::string& name);
  bool is_busy() const { return is_busy_; }

 private:
  void try_remove(Lane& lane, const std::string& name);

  Env& env_;
  const Folder& folder_;
  bool is_busy_ = false;
  Handle retry_;
};

}  // namespace comove::log
