#include "system/tcp_listener.hpp"

#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/asio/write.hpp>
#include <deque>
#include <thread>

#include "base/time.hpp"
#include "unit/system/held_port.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// Callers that are all in the kernel's queue, with their first bytes, before the loop runs.
class Backlog : public testing::Test {
 protected:
  std::uint16_t call(std::string_view first_bytes) {
    tcp::socket& caller = callers.emplace_back(io);
    caller.connect(held.endpoint());
    asio::write(caller, asio::buffer(first_bytes));
    for (int unacknowledged = 1; unacknowledged > 0; std::this_thread::sleep_for(1ms)) {
      if (::ioctl(caller.native_handle(), SIOCOUTQ, &unacknowledged) != 0) break;
    }
    return caller.local_endpoint().port();
  }

  void accept(std::size_t count) {
    while (ports.size() < count) io.run_one();
  }

  asio::io_context io;
  std::deque<tcp::socket> callers;
  std::vector<std::uint16_t> ports;
  const HeldPort held;
  Handle listener = listen_tcp(
      io, {"127.0.0.1", held.port()},
      [this](tcp::socket socket) { ports.push_back(socket.remote_endpoint().port()); },
      [](std::string_view first_bytes) { return first_bytes == "reader"; });
};

TEST_F(Backlog, ANodeOvertakesReadersWhichKeepTheirOrder) {
  constexpr int kReaders = 50;
  std::vector<std::uint16_t> expected;
  expected.reserve(kReaders + 1);
  for (int i = 0; i < kReaders; ++i) expected.push_back(call("reader"));
  expected.insert(expected.begin() + 1, call("node"));
  accept(expected.size());
  EXPECT_EQ(ports, expected);
}

TEST_F(Backlog, ThoseThatWaitAreClosedWithTheListener) {
  for (int i = 0; i < 3; ++i) call("reader");
  accept(1);
  listener.reset();
  io.poll();
  EXPECT_THAT(ports, testing::SizeIs(1));
  char byte = 0;
  boost::system::error_code error;
  EXPECT_EQ(callers.back().read_some(asio::buffer(&byte, 1), error), 0U);
}

}  // namespace
}  // namespace comove
