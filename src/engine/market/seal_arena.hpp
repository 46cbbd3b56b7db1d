#pragma once

#include <google/protobuf/arena.h>

namespace comove {

/// Memory for the messages of one seal. They can spell thousands of symbols, each of which would
/// otherwise be an allocation from a heap that is not in the cache.
class SealArena {
 public:
  template <typename Message>
  Message& make() {
    return *google::protobuf::Arena::CreateMessage<Message>(&arena_);
  }

 private:
  static google::protobuf::ArenaOptions options() {
    google::protobuf::ArenaOptions options;
    options.start_block_size = 64 << 10;
    options.max_block_size = 1 << 20;
    return options;
  }

  google::protobuf::Arena arena_{options()};
};

}  // namespace comove
