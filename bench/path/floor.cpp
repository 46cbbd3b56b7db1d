// The path of a version with no work on it: only its crossings, bytes and syncs, over plain TCP
// with blocking calls. What it takes on some machines is the floor for any program of that shape.
//
// Every machine is given the same stages, and runs those on its own host. A stage is
// NAME,HOST,BYTES,SYNC,NEXT+NEXT*LINKS... It acts on the first message of each version: it syncs
// BYTES if SYNC is 1, and then sends BYTES to each NEXT. The first stage starts the versions. One
// with no NEXT plays a screen for each link of a sender, and prints their times as a line of JSON.
#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <absl/strings/str_split.h>
#include <CLI/CLI.hpp>
#include <boost/asio.hpp>

#include <algorithm>
#include <cstring>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <thread>

#include "base/error.hpp"
#include "base/histogram.hpp"
#include "base/time.hpp"
#include "system/open_files.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kOverdue = 1s;

struct Stage {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::size_t bytes = 0;
  bool syncs = false;
  std::vector<std::pair<std::string, std::uint32_t>> next;
};

struct Plan {
  std::vector<Stage> stages;
  std::string folder;
  UnixNanos first_close;
  Duration period{};
  std::uint64_t versions = 0;

  UnixNanos end() const { return first_close + static_cast<int>(versions) * period + kOverdue; }
};

struct Head {
  UnixNanos close;
  /// When the second stage heard of the close.
  UnixNanos sealed;
  std::uint32_t bytes = 0;
  std::uint32_t link = 0;
};

UnixNanos now() { return std::chrono::system_clock::now(); }

Stage parse_stage(const std::string& text, std::uint16_t port) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  Stage stage{fields.at(0), fields.at(1), port, std::stoul(fields.at(2)), fields.at(3) == "1"};
  for (const auto next : absl::StrSplit(fields.at(4), '+', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(next, '*');
    stage.next.emplace_back(parts.first, parts.second.empty() ? 1 : std::stoul(parts.second));
  }
  return stage;
}

/// What the screens saw.
class Arrivals {
 public:
  void add(const Head& head) {
    const double millis = to_millis(now() - head.close);
    all_.add(millis);
    if (head.close <= newest_) return;
    newest_ = head.close;
    first_.add(millis);
    sealed_.add(to_millis(head.sealed - head.close));
  }

  void print(std::uint64_t expected) const {
    const auto median = [](const Histogram& times) { return times.quantile(0.5, times.samples()); };
    fmt::print(R"({{"sealed": {:.1f}, "first": {:.1f}, "missing": {}, )", median(sealed_),
               median(first_), expected - all_.samples());
    fmt::print("\"p50\": {:.1f}, \"p99\": {:.1f}, \"worst\": {:.1f}}}\n", median(all_),
               all_.quantile(0.99, all_.samples()), all_.quantile(1, all_.samples()));
  }

 private:
  Histogram all_, first_, sealed_;
  UnixNanos newest_;
};

class Runner {
 public:
  Runner(const Plan& plan, const Stage& stage)
      : plan_(plan),
        stage_(stage),
        door_(io_, endpoint(stage)),
        body_(std::max(stage.bytes, sizeof(Head))),
        file_(open((plan.folder + "/" + stage.name).c_str(), O_CREAT | O_TRUNC | O_WRONLY, 0600)) {
    invariant(file_ >= 0, "the folder can be written to");
  }

  void run() {
    std::jthread accepting{[this] { accept_all(); }};
    for (const auto& [name, links] : stage_.next) {
      const Stage& to = *std::ranges::find(plan_.stages, name, &Stage::name);
      for (std::uint32_t link = 0; link < links; ++link) out_.emplace_back(dial(to), link);
    }
    accepting.join();
    &stage_ == plan_.stages.data() ? start_versions() : follow_versions();
  }

 private:
  tcp::endpoint endpoint(const Stage& stage) {
    return *tcp::resolver{io_}.resolve(tcp::v4(), stage.host, std::to_string(stage.port)).begin();
  }

  tcp::socket dial(const Stage& to) {
    for (const tcp::endpoint address = endpoint(to); now() < plan_.first_close;) {
      tcp::socket socket{io_};
      if (boost::system::error_code error; !socket.connect(address, error)) {
        socket.set_option(tcp::no_delay{true});
        return socket;
      }
      std::this_thread::sleep_for(50ms);
    }
    throw Error("{} did not answer before the first version", to.name);
  }

  void accept_all() {
    for (const Stage& sender : plan_.stages) {
      for (const auto& [name, links] : sender.next) {
        for (std::uint32_t link = 0; name == stage_.name && link < links; ++link) {
          tcp::socket& socket = in_.emplace_back(door_.accept());
          epoll_event event{EPOLLIN, {.ptr = &socket}};
          epoll_ctl(poller_, EPOLL_CTL_ADD, socket.native_handle(), &event);
        }
      }
    }
  }

  void start_versions() {
    for (int version = 0; std::cmp_less(version, plan_.versions); ++version) {
      const UnixNanos close = plan_.first_close + version * plan_.period;
      std::this_thread::sleep_until(close);
      pass_on({.close = close});
    }
  }

  void follow_versions() {
    std::map<std::uint32_t, UnixNanos> newest;
    Arrivals arrivals;
    std::array<epoll_event, 256> events{};
    while (now() < plan_.end()) {
      const int ready = epoll_wait(poller_, events.data(), events.size(), 200);
      for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
        auto head = receive(*static_cast<tcp::socket*>(event.data.ptr));
        if (!head || head->close <= newest[head->link]) continue;
        newest[head->link] = head->close;
        if (head->sealed == UnixNanos{}) head->sealed = now();
        stage_.next.empty() ? arrivals.add(*head) : pass_on(*head);
      }
    }
    if (stage_.next.empty()) arrivals.print(plan_.versions * newest.size());
  }

  /// Nothing, once the sender has finished.
  std::optional<Head> receive(tcp::socket& socket) {
    Head head;
    boost::system::error_code error;
    asio::read(socket, asio::buffer(&head, sizeof head), error);
    if (error) {
      socket.close();
      return std::nullopt;
    }
    inbox_.resize(head.bytes - sizeof head);
    asio::read(socket, asio::buffer(inbox_));
    return head;
  }

  void pass_on(Head head) {
    if (stage_.syncs) {
      invariant(write(file_, body_.data(), body_.size()) > 0 && fdatasync(file_) == 0, "it synced");
    }
    head.bytes = body_.size();
    for (auto& [socket, link] : out_) {
      head.link = link;
      std::memcpy(body_.data(), &head, sizeof head);
      asio::write(socket, asio::buffer(body_));
    }
  }

  const Plan& plan_;
  const Stage& stage_;
  asio::io_context io_;
  tcp::acceptor door_;
  std::vector<char> body_, inbox_;
  int file_;
  int poller_ = epoll_create1(0);
  std::list<tcp::socket> in_;
  std::vector<std::pair<tcp::socket, std::uint32_t>> out_;
};

int run(int argc, char** argv) {
  CLI::App app{"Time a version's bytes along a path, with no work on them"};
  std::string host;
  std::vector<std::string> stages;
  std::uint16_t port = 7400;
  std::int64_t start = 0;
  std::int64_t period_ms = 1000;
  Plan plan;
  app.add_option("--host", host, "This machine, as the stages name it")->required();
  app.add_option("--port", port, "The first stage's; the others follow");
  app.add_option("--start", start, "The Unix second of the first version")->required();
  app.add_option("--versions", plan.versions)->required();
  app.add_option("--period", period_ms, "Milliseconds between versions");
  app.add_option("--folder", plan.folder, "For the files that are synced")->required();
  app.add_option("stages", stages)->required();
  CLI11_PARSE(app, argc, argv);

  plan.first_close = to_version(start);
  plan.period = std::chrono::milliseconds{period_ms};
  for (const std::string& stage : stages) plan.stages.push_back(parse_stage(stage, port++));
  reserve_sockets(100'000);
  // A stage whose sender has failed would wait for it for ever.
  alarm((plan.end() + kOverdue - now()) / 1s + 1);
  std::vector<std::jthread> threads;
  for (const Stage& stage : plan.stages) {
    if (stage.host == host) threads.emplace_back([&] { Runner{plan, stage}.run(); });
  }
  return 0;
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  return comove::run(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
