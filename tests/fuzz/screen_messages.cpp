// Whatever two publishers say, a message a line, a screen shows each version once and in order.

#include <sstream>
#include <vector>

#include "fuzz/support/input.hpp"
#include "screen/lean.hpp"
#include "screen/merger.hpp"

namespace comove::fuzz {

void run(Input& input) {
  using screen::Message;
  std::istringstream lines(input.ConsumeRemainingBytesAsString());
  Instant now{1h};
  screen::Merger merger(1s, 2, now);
  merger.dialing(0, now);
  merger.dialing(1, now);
  screen::Expander expander;
  std::vector readers(2, screen::LeanReader{expander});
  std::optional<Version> covered;
  for (std::string line; std::getline(lines, line); now += 300ms) {
    const std::size_t link = line.size() % 2;
    merger.take_probe(link, now);
    for (const Message& shown : merger.receive(link, readers[link].read(line), now)) {
      screen::encode(shown);
      if (shown.type != Message::Type::kResult && shown.type != Message::Type::kSkipped) continue;
      invariant(covered < shown.from && shown.from <= shown.to, "versions only rise");
      covered = shown.to;
    }
    merger.check(now);
  }
}

}  // namespace comove::fuzz
