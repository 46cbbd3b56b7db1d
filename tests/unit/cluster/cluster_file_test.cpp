#include "cluster/cluster_file.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "cluster/gateway_tables.hpp"
#include "cluster/hosts_file.hpp"
#include "cluster/small_file.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kSmallest = R"(format = 1
id = "test"
[[nodes]]
role = "gateway"
hosts = ["127.0.0.1"]
port = 100
[[nodes]]
role = "correlator"
hosts = ["localhost"]
port = 101
[[nodes]]
role = "judge"
hosts = ["127.0.0.2", "127.0.0.3"]
per_host = 2
port = 102
[[nodes]]
role = "publisher"
hosts = ["127.0.0.1"]
port = 104
http_port = 105
)";

class ClusterFile : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(folder); }

  Cluster load(std::string_view text) const {
    write_small_file(path, text, Readers::kEveryone);
    return load_cluster(path);
  }

  /// The error for the smallest file with the first `old` replaced.
  std::string error_with(std::string_view old, std::string_view replacement) const {
    std::string text(kSmallest);
    try {
      load(text.replace(text.find(old), old.size(), replacement));
    } catch (const Error& error) {
      return error.what();
    }
    return "no error";
  }

  std::string error_adding(std::string_view tail) const {
    return error_with("105\n", fmt::format("105\n{}\n", tail));
  }

  Cluster save_secured() const {
    Cluster cluster{.id = "test", .settings = wire::default_settings()};
    const Machine machine{"far.example", 4};
    lay_out(cluster, {&machine, 1}, {});
    cluster.credentials = create_credentials({machine.host}, 1);
    save_new_cluster(cluster, path);
    return cluster;
  }

  fs::path folder = fs::path(testing::TempDir()) / fmt::format("cluster-file-{}", ::getpid());
  fs::path path = folder / "cluster.toml";
};

TEST_F(ClusterFile, TakesOtherGatewaysAndKeepsTheRestOfItsText) {
  const std::string rest(kSmallest.substr(kSmallest.find("[[nodes]]\nrole = \"correlator\"")));
  const fs::path file = folder / "edited.toml";
  write_small_file(
      file,
      "format = 1\r\nid = \"test\"  # Ours.\r\n"
      "[[nodes]]\r\nport = 200\r\nrole = 'gateway'\r\nhosts = [\r\n'127.0.0.1',\r\n]\r\n" +
          rest + "[[nodes]]\nrole = 'gateway'\nhosts = ['::1']\nper_host = 2\nport = 200",
      Readers::kEveryone);
  const Cluster before = load_cluster(file);
  std::vector<NodeSpec> gateways;
  for (const NodeSpec* gateway : before.with_role(RoleKind::kGateway)) gateways.push_back(*gateway);
  gateways[1].address.host = "127.0.0.9";
  rewrite_gateways(file, gateways);

  const Cluster after = load_cluster(file);
  for (const NodeSpec& gateway : gateways) EXPECT_EQ(after.node(gateway.name), gateway);
  EXPECT_EQ(after.nodes.size(), before.nodes.size());
  const std::string text = read_small_file(file);
  EXPECT_THAT(text, testing::AllOf(HasSubstr("# Ours."), HasSubstr(rest)));

  gateways[1].address.host = "10.0.0.1";
  EXPECT_THAT([&] { rewrite_gateways(file, gateways); },
              ThrowsMessage<Error>(HasSubstr("[credentials]")));
  EXPECT_EQ(read_small_file(file), text);
}

TEST_F(ClusterFile, NamesNodesInOrderAndFillsInDefaults) {
  const Cluster cluster = load(kSmallest);
  EXPECT_EQ(cluster.nodes.size(), 7);
  EXPECT_EQ(cluster.node("judge-2").address, (Address{"127.0.0.2", 103}));
  EXPECT_EQ(cluster.node("judge-3").address, (Address{"127.0.0.3", 102}));
  EXPECT_EQ(cluster.node("judge-4").metrics_port, 0);
  wire::Settings defaults = wire::default_settings();
  defaults.set_list_reach(360);
  EXPECT_EQ(cluster.settings.SerializeAsString(), defaults.SerializeAsString());
}

TEST_F(ClusterFile, AListReachThatIsNotStatedFollowsTheOtherSettings) {
  const auto reach = [&](const std::string& settings) {
    return load(fmt::format("{}\n[settings]\n{}", kSmallest, settings)).settings.list_reach();
  };
  EXPECT_EQ(reach("window = 30"), 60);
  EXPECT_EQ(reach("step = 60\ntrading_time = true"), 1440);
  EXPECT_EQ(reach("list_reach = 900"), 900);
  EXPECT_EQ(format_cluster(load(kSmallest)).find("list_reach"), std::string::npos);
}

TEST_F(ClusterFile, ReadsBackAThousandSearchersFromAFewLines) {
  Cluster cluster{.id = "test", .settings = wire::default_settings()};
  cluster.settings.set_window(10);
  cluster.settings.set_list_reach(77);
  cluster.settings.set_min_moves(3);
  cluster.settings.set_max_spread_e4(1);
  cluster.settings.add_lines("nyse");
  wire::View& view = *cluster.settings.add_views();
  view.set_name("slow");
  view.set_threshold_e4(2907);
  view.set_market_neutral(true);
  view.set_horizon(5);
  cluster.tuning.search_budget = 2500us;
  cluster.tuning.retention_bytes = 1ULL << 50;
  cluster.tuning.retention_days = 30;
  cluster.names_csv = "symbol,name,sector\nNA,\"Nano, Inc\",Tech\n";
  std::vector<Machine> machines;
  for (int i = 1; i <= 64; ++i) machines.push_back({fmt::format("127.0.0.{}", i), 8});
  lay_out(cluster, machines, {.searchers = 1000});
  std::ranges::find(cluster.nodes, "searcher-7", &NodeSpec::name)->searchers = 3;
  save_cluster(cluster, path);

  const Cluster loaded = load_cluster(path);
  EXPECT_EQ(loaded.nodes, cluster.nodes);
  EXPECT_EQ(loaded.settings.SerializeAsString(), cluster.settings.SerializeAsString());
  EXPECT_EQ(loaded.tuning.search_budget, 2500us);
  EXPECT_EQ(loaded.names_csv, cluster.names_csv);
  EXPECT_EQ(format_cluster(loaded), read_small_file(path));
  EXPECT_LT(std::ranges::count(read_small_file(path), '\n'), 400);
}

TEST_F(ClusterFile, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(error_with("format = 1", "format = 3"), HasSubstr("cluster.toml:1: this comove"));
  EXPECT_THAT(error_with("port = 100", "prot = 100"), HasSubstr(":6: unknown key \"prot\""));
  EXPECT_THAT(error_with("port = 100", "port = 70000"), HasSubstr(":6: port must be a whole"));
  EXPECT_THAT(error_with("port = 100", "port = "), HasSubstr("cluster.toml:6: "));
  EXPECT_THAT(error_with("port = 104", "port = 100"), HasSubstr("both listen on 127.0.0.1:100"));
  EXPECT_THAT(error_with("gateway", "master"), HasSubstr(":4: role is \"master\""));
  EXPECT_THAT(error_with("localhost", "localhost:9"), HasSubstr(":9: host \"localhost:9\""));
  EXPECT_THAT(error_with("port = 100", "port = 1\nper_host = 2"), HasSubstr("needs 1, 3 or 5"));
  EXPECT_THAT(error_adding("[settings]\nstep = 0"), HasSubstr(":22: step is 0"));
  EXPECT_THAT(error_adding("[settings]\nwindow = 3001"), HasSubstr(":22: window is 3001"));
  EXPECT_THAT(error_adding("[[views]]\nthreshold = 0.12345"), HasSubstr(":22: threshold is"));
  EXPECT_THAT(error_adding("[[views]]\n[[views]]"), HasSubstr(":22: two views are named"));
  EXPECT_THAT(error_adding("[tuning]\nstripes = 2"), HasSubstr("need as many correlators"));
  EXPECT_THAT(error_adding("[tuning]\nsearch_duty = nan"), HasSubstr(":22: search_duty must"));
  EXPECT_THAT(error_adding("[setings]"), HasSubstr(":21: unknown key \"setings\""));
}

TEST_F(ClusterFile, RefusesAHostBeyondLoopbackWithoutCredentials) {
  for (const char* host : {"192.0.2.1", "far.example", "127.example", "2001:db8::1"}) {
    EXPECT_THAT(error_with("localhost", host), HasSubstr("needs [credentials]"));
  }
  EXPECT_THAT(error_adding("[credentials]"), HasSubstr("authority is missing"));
}

TEST_F(ClusterFile, AClientNeedsOnlyTheAuthorityAndItsTokenInAnyFolder) {
  const Cluster cluster = save_secured();
  EXPECT_NO_THROW(require_node_credentials(load_cluster(path)));
  fs::create_directories(folder / "client/credentials");
  for (const char* file : {"cluster.toml", "credentials/authority.pem", "credentials/view.token"}) {
    fs::rename(folder / file, folder / "client" / file);
  }
  const Cluster client = load_cluster(folder / "client/cluster.toml");
  EXPECT_EQ(client.hello("me", wire::Hello::READ).token(), cluster.credentials.view_token);
  EXPECT_THAT([&] { require_node_credentials(client); },
              ThrowsMessage<Error>(HasSubstr("credentials.certificate")));
}

TEST_F(ClusterFile, RefusesASecretThatIsOpenOrEmpty) {
  save_secured();
  const fs::path token = folder / "credentials/feed.token";
  fs::permissions(token, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT([&] { load_cluster(path); }, ThrowsMessage<Error>(HasSubstr("chmod o=")));
  write_small_file(token, "\n", Readers::kOwner);
  EXPECT_THAT([&] { load_cluster(path); }, ThrowsMessage<Error>(HasSubstr("one word")));
}

TEST_F(ClusterFile, ANewClusterNeverReplacesAnothersCredentials) {
  const Cluster first = save_secured();
  EXPECT_THAT([&] { save_new_cluster(first, folder / "second.toml"); },
              ThrowsMessage<Error>(HasSubstr("authority.pem exists")));
}

TEST_F(ClusterFile, HostsFileTakesCoresAndCommentsAndNamesABadLine) {
  const auto read = [&](std::string_view text) {
    write_small_file(folder / "hosts", text, Readers::kEveryone);
    return read_hosts(folder / "hosts", 4);
  };
  EXPECT_THAT(read("# racks\r\na\t16 # big\r\n\r\nb @tokyo # far\r\n"),
              testing::ElementsAre(testing::FieldsAre("a", 16, std::nullopt, "", ""),
                                   testing::FieldsAre("b", 4, std::nullopt, "tokyo", "")));
  EXPECT_THAT([&] { read("a\na"); }, ThrowsMessage<Error>(HasSubstr("hosts:2: a is listed twice")));
  EXPECT_EQ(read("a 4 16")[0].memory_gb, 16);
  EXPECT_THAT([&] { read("a 4 16GB"); }, ThrowsMessage<Error>(HasSubstr("gigabytes of memory")));
  EXPECT_THAT([&] { read("a many"); }, ThrowsMessage<Error>(HasSubstr("hosts:1: \"many\"")));
  EXPECT_THAT([&] { read("\n"); }, ThrowsMessage<Error>(HasSubstr("lists no host")));
}

}  // namespace
}  // namespace comove
