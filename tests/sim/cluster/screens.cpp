#include "sim/cluster/screens.hpp"

#include <algorithm>

#include "screen/address.hpp"
#include "screen/rotation.hpp"

namespace comove::sim {

ScreenPort::ScreenPort(World& world, History& history, const NodeSpec& spec, Publisher& publisher)
    : world_(world),
      history_(history),
      publisher_(publisher),
      gallery_(world.machine(spec.name), publisher) {
  Env& env = world.machine(spec.name);
  listener_ = env.listen({spec.address.host, spec.http_port}, [this](std::unique_ptr<Link> link) {
    const auto connection =
        connections_.insert(connections_.end(), {std::move(link), screen::LeanReader{expander_}});
    connection->link->set_handlers(
        {[this, connection](wire::Message& message) { receive(*connection, message.status()); },
         [this, connection](std::string_view) { connections_.erase(connection); }});
  });
  poller_ = env.every(world.between(200ms, 300ms), [this] {
    history_.polled.push_back({world_.true_time(), publisher_.outlook().latest("default").json,
                               publisher_.outlook().newest_whole("default")});
  });
}

void ScreenPort::receive(Connection& connection, const wire::NodeStatus& request) {
  if (connection.subscription) {
    connection.subscription->probe(request.detail());
  } else {
    const auto after =
        request.version() == 0 ? std::nullopt : std::optional{to_version(request.version())};
    connection.record = &history_.written[history_.written.size()];
    connection.record->view = request.name();
    connection.record->groups_first = request.ready();
    connection.subscription = publisher_.outlook().subscribe(
        {.view = request.name(),
         .after = after,
         .lean = true,
         .form = request.ready() ? publisher::Form::kGroupsFirst : publisher::Form::kWhole,
         .graphs_after = request.data().empty()
                             ? std::nullopt
                             : std::optional{to_version(std::stoll(request.data()))},
         .watch =
             is_list_view(request.name()) ? publisher_.outlook().watch(request.name()) : nullptr});
    connection.seat = gallery_.audience().seat(*connection.subscription,
                                               [this, &connection](bool) { write(connection); });
  }
  write(connection);
}

void ScreenPort::write(Connection& connection) {
  while (const auto next = gallery_.next(*connection.subscription)) {
    const std::string text = next->text();
    const screen::Message read = connection.reader.read(text);
    const std::string whole = read.base ? screen::encode(read) : text;
    Stream& record = *connection.record;
    record.messages.push_back({world_.true_time(), whole,
                               record.groups_first
                                   ? publisher_.outlook().newest(record.view)
                                   : publisher_.outlook().newest_whole(record.view)});
    wire::Message message;
    message.mutable_status()->set_detail(text);
    connection.link->send(message);
  }
}

Screen::Screen(World& world, Env& env, const Cluster& cluster, Stream& record, std::size_t links,
               bool takes_advice)
    : world_(world),
      env_(env),
      publishers_(cluster.with_role(RoleKind::kPublisher)),
      record_(record),
      merger_(1s, links, env.now()),
      links_(links),
      targets_(links, publishers_.size()),
      takes_advice_(takes_advice),
      ticker_(env.every(100ms, [this] { tick(); })) {}

void Screen::dial(std::size_t link) {
  std::size_t target = world_.random().below(publishers_.size());
  while (std::ranges::count(targets_, target) > 0) target = (target + 1) % publishers_.size();
  dial(link, target);
}

void Screen::move(std::size_t link, const std::vector<std::string>& addresses) {
  const auto address_of = [](const NodeSpec* node) {
    return screen::url_authority({node->address.host, node->http_port});
  };
  std::vector<std::size_t> advised;
  advised.reserve(addresses.size());
  for (const std::string& address : addresses) {
    advised.push_back(std::ranges::find(publishers_, address, address_of) - publishers_.begin());
  }
  std::vector<std::size_t> taken = targets_;
  std::erase(taken, targets_[link]);
  const std::vector<std::string> zones(publishers_.size());
  if (const auto next = screen::advised_publisher(zones, targets_[link], taken, advised)) {
    dial(link, *next);
  }
}

void Screen::dial(std::size_t link, std::size_t target) {
  targets_[link] = target;
  merger_.dialing(link, env_.now());
  links_[link] = env_.connect({publishers_[target]->address.host, publishers_[target]->http_port});
  links_[link]->set_handlers(
      {[this, link, reader = screen::LeanReader{expander_}](wire::Message& message) mutable {
         const auto decoded = reader.read(message.status().detail());
         for (const auto& each : merger_.receive(link, decoded, env_.now())) {
           show(each);
         }
         if (merger_.misses_graphs(link)) return redial(link);
         if (!decoded.move_to.empty() && merger_.may_leave(link, env_.now()))
           move(link, decoded.move_to);
       },
       [this, link](std::string_view) { redial(link); }});
  wire::Message request;
  request.mutable_status()->set_name(record_.view);
  request.mutable_status()->set_version(count(merger_.covered().value_or(Version{})));
  request.mutable_status()->set_ready(record_.groups_first);
  if (const auto graphs = merger_.graphs_covered()) {
    request.mutable_status()->set_data(std::to_string(count(*graphs)));
  }
  links_[link]->send(request);
}

void Screen::redial(std::size_t link) {
  merger_.closed(link);
  links_[link].reset();
}

void Screen::tick() {
  for (std::size_t link = 0; link < links_.size(); ++link) {
    if (merger_.is_silent(link, env_.now()) || merger_.should_move(link, env_.now())) redial(link);
    if (!links_[link]) dial(link);
    if (merger_.take_probe(link, env_.now())) {
      wire::Message probe;
      probe.mutable_status()->set_detail(std::string{takes_advice_ ? screen::kProbe : ""});
      links_[link]->send(probe);
    }
  }
  if (const auto stale = merger_.check(env_.now())) show(*stale);
}

void Screen::show(const screen::Message& message) {
  record_.messages.push_back({world_.true_time(), screen::encode(message)});
}

}  // namespace comove::sim
