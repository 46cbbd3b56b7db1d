#include "system/shared_turn.hpp"

#include <gmock/gmock.h>

#include <boost/asio/post.hpp>
#include <string>
#include <thread>

namespace comove {
namespace {

TEST(SharedTurn, OtherWorkComesBetweenAnyTwoTurnsAndThoseThatShareTakeThemInOrder) {
  boost::asio::io_context io;
  SharedTurn turn(io);
  std::string order;
  std::function<void(char)> join = [&](char name) {
    turn.join([&, name](Instant ends) {
      const bool has_more = order.find(name) == std::string::npos;
      order += name;
      boost::asio::post(io, [&] { order += '.'; });
      std::this_thread::sleep_until(ends);
      if (has_more) join(name);
    });
  };
  for (const char name : {'a', 'b', 'c'}) join(name);
  io.run();
  EXPECT_EQ(order, "a.b.c.a.b.c.");
}

}  // namespace
}  // namespace comove
