#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/error.hpp"
#include "base/random.hpp"
#include "runtime/object_store.hpp"

namespace comove::sim {

/// A store that fails as it is told to. Machine::Conditions::store_delay makes it slow.
class ObjectStore final : public comove::ObjectStore {
 public:
  struct Faults {
    /// The chance that a call fails. Half of the writes that fail are made all the same.
    double fails = 0;
    /// The chance that a write stores other bytes, and reports success.
    double garbles = 0;
    /// It has room for no write.
    bool is_full = false;
  };

  explicit ObjectStore(Random& random) : random_(random) {}

  void put(const std::string& name, std::string_view content) override {
    if (before_call) before_call(name);
    if (faults.is_full) throw Error("the store is full");
    const bool fails = random_.chance(faults.fails);
    if (!fails || random_.chance(0.5)) objects[name] = content;
    if (fails) throw Error("the store is down");
    cold.erase(name);
    if (random_.chance(faults.garbles)) damage(name);
  }

  void create(const std::string& name, std::string_view content) override {
    if (!objects.contains(name)) put(name, content);
  }

  std::optional<std::uint64_t> size(const std::string& name) override {
    if (random_.chance(faults.fails)) throw Error("the store is down");
    const auto found = objects.find(name);
    if (found == objects.end()) return {};
    return found->second.size();
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    if (before_call) before_call(name);
    if (random_.chance(faults.fails)) throw Error("the store is down");
    if (cold.contains(name)) throw ColdObject("{} is in cold storage", name);
    ++reads;
    const auto found = objects.find(name);
    if (found == objects.end()) return {};
    return found->second.substr(std::min(offset, found->second.size()), bytes);
  }

  void remove(const std::string& name) override {
    if (random_.chance(faults.fails)) throw Error("the store is down");
    objects.erase(name);
  }

  void damage(const std::string& name) {
    std::string& content = objects.at(name);
    content[random_.below(content.size())] ^= 1;
  }

  Faults faults;
  std::map<std::string, std::string> objects;
  std::set<std::string> cold;
  /// It gets the object's name before each get() and put().
  std::function<void(const std::string&)> before_call;
  std::uint64_t reads = 0;

 private:
  Random& random_;
};

}  // namespace comove::sim
