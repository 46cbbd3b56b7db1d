#include "http/caller.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <utility>

namespace comove::http {

Caller::Caller(Socket accepted, const boost::asio::ip::tcp& protocol,
               std::atomic<std::size_t>& count)
    : protocol_(protocol), place_(nullptr, [&count](void*) { --count; }) {
  ++count;
  boost::system::error_code error;
  // NOLINTNEXTLINE(bugprone-unused-return-value): if it has closed, the first read will say so.
  accepted.set_option(boost::asio::ip::tcp::no_delay{true}, error);
  descriptor_ = accepted.release();
}

Caller::~Caller() {
  place_.reset();
  if (descriptor_ >= 0) ::close(descriptor_);
}

void Caller::reassure() {
  is_reassured_ = ::send(descriptor_, &screen::Transport::kFirstAnswerByte, 1,
                         MSG_DONTWAIT | MSG_NOSIGNAL) == 1;
}

std::optional<Caller::Socket> Caller::lend(const Socket::executor_type& executor) {
  Socket socket{executor};
  boost::system::error_code error;
  if (socket.assign(protocol_, descriptor_, error)) return {};
  descriptor_ = -1;
  return socket;
}

bool Caller::take_back(screen::Transport& transport) {
  if (!transport.socket().is_open()) return false;
  descriptor_ = transport.socket().release();
  session_ = transport.take_session();
  return true;
}

std::shared_ptr<Peer> Caller::seat(boost::asio::io_context& io) {
  std::optional<Socket> socket = lend(io.get_executor());
  if (!socket) return nullptr;
  return std::make_shared<Peer>(std::move(*socket), std::move(session_), std::move(place_));
}

}  // namespace comove::http
