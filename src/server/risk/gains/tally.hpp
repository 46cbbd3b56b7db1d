#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "base/error.hpp"

namespace comove::risk {

/// Bytes, for each user and in all.
class Tally {
 public:
  void add(const std::string& user, std::size_t bytes) {
    by_user_[user] += bytes;
    all_ += bytes;
  }

  void remove(const std::string& user, std::size_t bytes) {
    invariant(bytes <= of(user), "a user is relieved only of what it was charged");
    by_user_[user] -= bytes;
    if (of(user) == 0) by_user_.erase(user);
    all_ -= bytes;
  }

  std::size_t of(const std::string& user) const {
    const auto found = by_user_.find(user);
    return found != by_user_.end() ? found->second : 0;
  }
  std::size_t of_all() const { return all_; }
  const std::map<std::string, std::size_t>& by_user() const { return by_user_; }

 private:
  std::map<std::string, std::size_t> by_user_;
  std::size_t all_ = 0;
};

}  // namespace comove::risk
