#include "supervisor/hangup.hpp"

#include <csignal>
#include <fstream>

namespace comove {

void ignore_hangups_without_terminal() {
  if (!std::ifstream("/dev/tty")) std::signal(SIGHUP, SIG_IGN);
}

}  // namespace comove
