// Callers that hold any token but the nodes' send what they like to any node, and learn nothing
// private. Afterwards the cluster must give results for an honest feed, and again after every node
// has restarted.

#include <array>

#include "base/quote.hpp"
#include "fuzz/support/scramble.hpp"
#include "fuzz/support/small_cluster.hpp"

namespace comove::fuzz {
namespace {

constexpr int kMaxActions = 40;

bool is_private(const wire::Message& message) {
  return message.SerializeAsString().find(kPrivateSymbol) != std::string::npos;
}

/// Whether that check notices the private view on its way to a node.
bool would_notice_a_leak() {
  SmallCluster target;
  bool has_noticed = false;
  target.world.network().inspector = [&](auto&, const std::string& to, wire::Message& message) {
    has_noticed |= to.starts_with("judge") && is_private(message);
    return true;
  };
  target.add_users();
  target.world.run_for(1s);
  target.world.network().inspector = nullptr;
  return has_noticed;
}

class Callers {
 public:
  Callers(Input& input, SmallCluster& target) : input_(input), target_(target) {}

  void act() {
    Caller& caller = callers_[input_.ConsumeIntegralInRange(0, 3)];
    if (!caller.link || input_.ConsumeIntegralInRange(0, 15) == 15) return dial(caller);
    wire::Message message;
    if (!caller.feeds) {
      ask(*message.mutable_archive());
    } else if (caller.next_quote == 0 || input_.ConsumeIntegralInRange(0, 15) == 15) {
      open(caller, *message.mutable_feed()->mutable_open());
    } else if (input_.ConsumeIntegralInRange(0, 7) == 7) {
      announce(*message.mutable_feed()->mutable_split());
    } else {
      fill(caller, *message.mutable_feed()->mutable_batch());
    }
    send(caller, message);
  }

 private:
  struct Caller {
    bool feeds = false;
    std::unique_ptr<Link> link;
    std::uint64_t next_quote = 0;
    int symbols = 0;
  };

  void dial(Caller& caller) {
    const Cluster& cluster = target_.cluster;
    const int node = input_.ConsumeIntegralInRange(0, 31);
    const Address& address = cluster.nodes[node < std::ssize(cluster.nodes) ? node : 0].address;
    caller = {caller.feeds, target_.world.machine("caller").connect(address)};
    caller.link->set_handlers({.on_message =
                                   [this](wire::Message& message) {
                                     invariant(!is_private(message), "nothing private is sent");
                                     if (message.feed().has_leadership())
                                       term_ = message.feed().leadership().term();
                                   },
                               .on_close = [&caller](std::string_view) { caller.link.reset(); }});
    wire::Message message;
    wire::Hello& hello = *message.mutable_hello();
    hello = cluster.hello("caller", caller.feeds ? wire::Hello::FEED : wire::Hello::READ);
    hello.set_token(caller.feeds ? cluster.credentials.feed_token : cluster.credentials.view_token);
    if (input_.ConsumeBool()) hello.set_token(kNamedTokens.at(input_.ConsumeIntegralInRange(0, 3)));
    send(caller, message);
  }

  void open(Caller& caller, wire::OpenLine& request) {
    request.set_line(input_.PickValueInArray({"one", "two", "three"}));
    request.set_run(input_.ConsumeIntegralInRange(1, 4));
    request.set_history(input_.ConsumeBool());
    request.set_term(term_);
    caller.next_quote = 1;
    caller.symbols = 0;
  }

  void fill(Caller& caller, wire::Batch& batch) {
    batch.set_first(caller.next_quote);
    for (int i = input_.ConsumeIntegralInRange(caller.symbols == 0 ? 1 : 0, 3); i > 0; --i) {
      batch.add_new_symbols(std::string(1, static_cast<char>('A' + caller.symbols++ % 26)));
    }
    wire::QuoteColumns& quotes = *batch.mutable_quotes();
    quotes.set_price_unit(1);
    std::int64_t time = count(target_.world.true_time());
    for (int i = input_.ConsumeIntegralInRange(0, 8); i > 0; --i, ++caller.next_quote) {
      quotes.add_symbol(input_.ConsumeIntegralInRange(0, caller.symbols - 1));
      quotes.add_time_delta(number_near(input_, std::exchange(time, 0)));
      quotes.add_bid(number_near(input_, Price::kOne));
      quotes.add_spread(number_near(input_, 0));
    }
    if (input_.ConsumeBool()) {
      batch.set_heartbeat_ns(number_near(input_, count(target_.world.true_time())));
    }
    batch.set_ends(input_.ConsumeIntegralInRange(0, 15) == 15);
  }

  void announce(wire::Split& split) {
    split.set_symbol(input_.PickValueInArray({"A", "B", "Z"}));
    split.set_time_ns(number_near(input_, count(target_.world.true_time())));
    split.set_shares(number_near(input_, 4));
    split.set_per(number_near(input_, 1));
    split.set_replaces(input_.ConsumeBool());
  }

  void ask(wire::ArchiveMessage& message) {
    const int kind =
        input_.ConsumeBool()
            ? input_.ConsumeIntegralInRange(0, wire::Query::RECORDS + 1)
            : input_.ConsumeIntegralInRange<int>(wire::Query::DEFINITION, wire::Query::Kind_MAX);
    if (kind == 0) {
      message.mutable_follow()->set_steps(input_.ConsumeBool());
      return message.mutable_follow()->set_results(number_near(input_, 1));
    }
    const std::int64_t usual = kind >= wire::Query::RECORDS ? 5 : count(sim::World::kStart) + 2;
    wire::Query& query = *message.mutable_query();
    query.set_id(input_.ConsumeIntegral<std::uint8_t>());
    query.set_kind(static_cast<wire::Query::Kind>(kind));
    query.set_from(number_near(input_, usual));
    query.set_to(number_near(input_, usual));
    query.set_view(input_.PickValueInArray({"default", "neutral", "", "none", "private@user:ann"}));
    query.set_with_private(input_.ConsumeIntegralInRange(0, 7) == 7);
    query.set_all_symbols(input_.ConsumeBool());
  }

  void send(Caller& caller, wire::Message& message) {
    if (input_.ConsumeIntegralInRange(0, 7) == 7) scramble(input_, message);
    caller.link->send(message);
    target_.world.run_for(input_.PickValueInArray<Duration>({5ms, 5ms, 5ms, 0ms, 0ms, 600ms}));
  }

  Input& input_;
  SmallCluster& target_;
  std::uint64_t term_ = 0;
  std::array<Caller, 4> callers_{{{.feeds = true}, {.feeds = true}, {}, {}}};
};

}  // namespace

void run(Input& input) {
  static const bool notices = would_notice_a_leak();
  invariant(notices, "a leak would be noticed");
  SmallCluster target;
  target.add_users();
  target.world.machine("caller").boot([](Env&) { return Handle(); });
  const bool feed_first = input.ConsumeBool();
  if (feed_first) target.start_feed();
  Callers callers(input, target);
  for (int i = 0; i < kMaxActions && input.remaining_bytes() > 0; ++i) callers.act();
  if (!feed_first) target.start_feed();
  target.check_progress();
  target.restart();
  target.check_progress();
}

}  // namespace comove::fuzz
