#include "system/tcp_losses.hpp"

// The C library's tcp_info lacks the count of duplicates, and the two headers exclude each other.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace comove {

std::uint64_t count_lost_packets(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return 0;
  const auto resent =
      info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
  return std::uint64_t{resent} + info.tcpi_rcv_ooopack;
}

}  // namespace comove
