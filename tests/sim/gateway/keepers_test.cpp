// Whether a reader waits for a gateway that is down, by what the others say of it.
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// Answers every query with a page that starts late, and that may name the third gateway.
struct LateGateway {
  LateGateway(Env& env, const Address& address, bool names_keeper) {
    listener = env.listen(address, [this, names_keeper](std::unique_ptr<Link> accepted) {
      Link& link = *links.emplace_back(std::move(accepted));
      const auto answer = [&link, names_keeper](wire::Message& asked) {
        wire::Message message;
        wire::Page& page = *message.mutable_archive()->mutable_page();
        page.set_id(asked.archive().query().id());
        page.set_starts_late_at(5);
        if (names_keeper) page.add_keepers(2);
        link.send(message);
      };
      link.set_handlers({answer, [](std::string_view) {}});
    });
  }

  std::vector<std::unique_ptr<Link>> links;
  Handle listener;
};

/// How many of ten new readers get an answer, if the first `naming` gateways name the third.
int count_answered(std::size_t naming) {
  Rig rig(1);
  rig.world.machine("g3").kill();
  for (const std::size_t rank : {0, 1}) {
    const NodeSpec& spec = rig.cluster.nodes[rank];
    rig.world.machine(spec.name).boot([&spec, names = rank < naming](Env& env) {
      return std::make_shared<LateGateway>(env, spec.address, names);
    });
  }
  int answered = 0;
  for (int reader = 0; reader < 10; ++reader) {
    rig.read_from(fmt::format("reader-{}", reader));
    const auto ask = [](Archive& archive, auto each, auto done) {
      return archive.results("default", to_version(1), to_version(9), each, done);
    };
    if (rig.query<wire::Result>(ask)) ++answered;
  }
  return answered;
}

TEST(Keepers, OneThatAllNameIsWaitedFor) { EXPECT_EQ(count_answered(2), 0); }
TEST(Keepers, ButNotIfAnotherKnowsThatItHasNoMore) { EXPECT_EQ(count_answered(1), 10); }

}  // namespace
}  // namespace comove
