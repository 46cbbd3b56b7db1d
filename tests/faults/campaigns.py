"""Every scenario, grouped into campaigns that each share one cluster and one record."""

from dataclasses import dataclass, field
from typing import Callable

from faults import (
    acts, change_acts, feed_acts, settings_acts, site_acts, slow_acts, tail_acts, twins,
    upgrade_acts, zone_acts,
)
from faults.acts import (
    AT_RESULT_S, cut, fill_disks, follower, kill, leader, machine_of, pause, return_damaged, shim,
    slow_tenfold, some, with_line,
)
from faults.exchange import Exchange
from faults.feed_acts import wait
from faults.garbage import send_garbage
from faults.loads import RoughlyGenerated
from faults.settings_acts import add, change, in_turn, remove, restart, view
from faults.site_acts import follower_of, gateways_of, leader_of
from faults.slow_acts import afflict


@dataclass(frozen=True)
class Scenario:
    name: str
    act: Callable
    single: bool = True
    holds_messages: bool = False
    lag_ms: int = 0
    needs_full_load: bool = False  # A small one takes minutes to fill a segment or a socket.
    shows: dict = field(default_factory=dict)  # Fields of its row in the report, and their tests.


@dataclass(frozen=True)
class Campaign:
    scenarios: list
    machines: int = 5  # Eight get five gateways.
    supervised: bool = False
    light_load: Callable = None  # Makes a load to use in place of the `busy` market.
    flags: tuple = ()  # For `comove plan`.
    zones: tuple = ()  # They are 3 ms apart, there and back.


def outage(name, act, **options):
    """More is lost than the cluster can spare, so screens must be told."""
    return Scenario(name, act, single=False, shows={"refusing": bool}, **options)


def without_correlators(name, seconds):
    """Whole results stop, and groups go on."""
    return Scenario(name, kill(some("correlator"), hold_s=seconds), single=False, shows={
        "refusing": bool, "unaided": bool, "groups_skipped": lambda count: count == 0,
    })


def full_cut(name, *arguments):
    return Scenario(name, cut(*arguments), holds_messages=True)


def misses(line):
    return {"missing_lines": lambda lines: line in lines}


def publishers_machine(rig):
    return rig.nodes("publisher")[-1:]


ROLES = [
    Scenario("leader killed at a close", kill(leader)),
    Scenario("leader killed between seal and result", kill(leader, AT_RESULT_S)),
    Scenario("leader paused at a close", pause(leader)),
    Scenario("leader paused between seal and result", pause(leader, AT_RESULT_S)),
    Scenario("follower killed", kill(follower)),
    Scenario("follower paused", pause(follower)),
    *(
        Scenario(f"{role} {verb}", act(some(role, 1), 0.012))
        for role in ("correlator", "relay", "judge")
        for verb, act in (("killed", kill), ("paused", pause))
    ),
    Scenario("publisher killed, and 200 screens reconnect", kill(some("publisher", 1))),
    Scenario("publisher paused for 5 s", pause(some("publisher", 1), AT_RESULT_S, 5)),
    Scenario("correlator ten times slower", slow_tenfold(some("correlator", 1))),
    Scenario("half the searchers paused", pause(some("searcher", 2))),
    Scenario("half the searchers killed", kill(some("searcher", 2))),
    Scenario("all searchers killed", kill(some("searcher")),
             shows={"fewest_searchers": lambda count: count == 0}),
]

MACHINES = [
    Scenario("leader's machine killed", kill(machine_of(leader))),
    Scenario("leader's machine paused", pause(machine_of(leader), AT_RESULT_S)),
    Scenario("leader's machine ten times slower", slow_tenfold(machine_of(leader))),
    full_cut("leader's machine cut off", leader, acts.EVERYTHING),
    full_cut("leader's machine hears nothing", leader, acts.INWARD),
    full_cut("leader's machine is not heard", leader, acts.OUTWARD, AT_RESULT_S),
    full_cut("leader's machine loses 1% of packets", leader, acts.ONE_PERCENT),
    Scenario("leader's machine reaches only clients", cut(leader, acts.ALL_BUT_CLIENTS)),
    Scenario("leader cut from one follower", acts.cut_leader_from_one_follower),
    full_cut("follower's machine cut off", follower, acts.EVERYTHING),
    full_cut("follower's machine hears nothing", follower, acts.INWARD),
    full_cut("first relay's machine is not heard", some("relay"), acts.OUTWARD),
    full_cut("searchers' machine cut off", some("searcher"), acts.EVERYTHING),
    Scenario("publisher reaches only its screens",
             cut(publishers_machine, acts.ALL_BUT_CLIENTS, hold_s=5),
             shows={"refusing": lambda publishers: len(publishers) == 1}),
    outage("all gateways killed", kill(some("gateway"))),
    outage("whole cluster killed", kill(some(), AT_RESULT_S)),
]

DAMAGES = {
    "an empty disk": acts.wipe,
    "an old copy of its disk": acts.put_back,
    "a torn tail": acts.tear_tail,
    "a flipped bit in a new entry": acts.flip_recent_bit,
}
HEADER_DAMAGES = {
    "rubbish for its newest segment": acts.ruin_header,
    "a flipped bit in its newest header": acts.flip_header_bit,
}

DISKS = [
    *(
        Scenario(f"{name}'s {trouble}", act)
        for name, pick in (("leader", leader), ("follower", follower))
        for trouble, act in (
            ("syncs stall", shim(pick, "syncs_stall")),
            ("syncs fail", shim(pick, "syncs_fail")),
            ("disk is full", fill_disks(pick)),
        )
    ),
    Scenario("a bit flips in an old segment", acts.flip_old_bit(False), needs_full_load=True),
    Scenario("follower returns with a flipped bit in an old segment", acts.flip_old_bit(True),
             needs_full_load=True),
    *(
        Scenario(f"leader returns with {name}", return_damaged(leader, damage))
        for name, damage in (DAMAGES | HEADER_DAMAGES).items()
    ),
    outage("every gateway's disk is full", fill_disks(some("gateway"))),
]

RECOVERY = [
    *(
        outage(f"follower returns with {name}, the other holder down",
               acts.return_damaged_while_the_other_holder_is_down(damage), holds_messages=True)
        for name, damage in DAMAGES.items()
    ),
    outage("one of three restarts while another is down", acts.restart_while_another_is_down),
    *(
        Scenario(f"{name} clock jumps {seconds:+} s", shim(pick, "clock_offset_s", seconds))
        for name, pick in (
            ("leader's", leader), ("follower's", follower), ("publisher's", publishers_machine)
        )
        for seconds in (30, -30)
    ),
]

MIXED = [
    outage("both correlators killed", kill(some("correlator"))),
    without_correlators("both correlators lost for 8 s", 8),
    outage("both judges paused", pause(some("judge"), 0.012)),
    outage("both judges killed", kill(some("judge"), AT_RESULT_S)),
    Scenario("both relays killed", kill(some("relay")), single=False),
    Scenario("both publishers killed", kill(some("publisher")), single=False),
    *(
        Scenario(f"leader killed while a follower's clock is off by {seconds:+} s",
                 shim(follower, "clock_offset_s", seconds, kill(leader)), single=False)
        for seconds in (30, -30)
    ),
    outage("publisher cut off while its clock is off by -30 s",
           shim(publishers_machine, "clock_offset_s", -30,
                cut(publishers_machine, acts.ALL_BUT_CLIENTS))),
    Scenario("leader killed while a follower's syncs stall",
             shim(follower, "syncs_stall", meanwhile=kill(leader)), single=False),
    Scenario("random kills, pauses and cuts", acts.storm(seed=1, seconds=20),
             single=False, holds_messages=True),
]

INPUTS = [
    Scenario("a screen stops reading", acts.stop_reading, needs_full_load=True),
    Scenario("a line dies and restarts", with_line("dying", acts.die), shows=misses("dying")),
    Scenario("a line lags 1.5 s", with_line("slow", acts.stamp_off_by(-1.5)), lag_ms=1500,
             shows=misses("slow")),
    Scenario("a line reconnects and resends", with_line("echo", acts.resend)),
    Scenario("a line restarts beside its old run", with_line("twin", acts.be_replaced)),
    Scenario("a line stamps an hour ahead", with_line("early", acts.stamp_off_by(3600)),
             shows=misses("early")),
    Scenario("garbage on every port", send_garbage),
    Scenario("the screen reads again", acts.read_again, needs_full_load=True,
             shows={"skip_reasons": lambda reasons: reasons == ["slow reader"]}),
]

FIVE = [
    Scenario("five: leader killed at a close", kill(leader)),
    Scenario("five: leader and a follower killed", kill(acts.leader_and_follower)),
    Scenario("five: one restarts while another is down", acts.restart_while_another_is_down),
    full_cut("five: leader's machine cut off", leader, acts.EVERYTHING),
    Scenario("five: leader returns with an empty disk", return_damaged(leader, acts.wipe)),
    outage("five: three gateways killed", kill(some("gateway", 3))),
    outage("five: the feed is silent for a minute", acts.fall_silent(60)),
]

CHANGES = [
    Scenario(f"a gateway that {fate} is replaced amid restarts with either file, and partitions",
             change_acts.replace_amid_restarts(old_runs), single=False, holds_messages=True)
    for fate, old_runs in (("runs", True), ("is dead", False))
]

PROCEDURES = [
    Scenario("rolling restart", acts.restart_each_machine),
    Scenario("leader's machine replaced", acts.replace_leaders_machine),
    Scenario("backup", acts.back_up_a_follower),
    Scenario("restore", acts.restore_from_backup, single=False),
    Scenario("screens resume from before a rolling restart", acts.resume_from_before_a_restart),
]


def none(names):
    return not names


def faithful(name, act, single=True, **shows):
    """No line falls far enough behind to be left out, so every window must equal the file's."""
    return Scenario(name, act, single, shows={"late_lines": none, **shows})


def on_rough_lines(client):
    return [
        faithful(f"{client}: lines lag 20, 150 and 900 ms", wait(6), missing_lines=none),
        faithful(f"{client}: leader killed while the slowest line is awaited", kill(leader, 0.5)),
        faithful(f"{client}: leader paused as the slowest line passes", pause(leader, 0.9)),
        faithful(f"{client}: leader's machine cut off", cut(leader, acts.EVERYTHING, 0.1)),
        faithful(f"{client}: all gateways killed", kill(some("gateway"), 0.5), single=False),
    ]


FEEDS = [
    *on_rough_lines("Python"),
    faithful("a producer is paused for half a second", feed_acts.pause_producer("near", 0.5)),
    faithful("the slowest source is silent", feed_acts.silence("far"),
             silent_lines=lambda lines: lines == ["far"]),
    faithful("every source is silent", feed_acts.silence_all, single=False,
             stale_reasons=lambda reasons: "no quotes" in reasons),
    faithful("lines backfill, half a second apart", feed_acts.backfill, single=False),
    Scenario("a line falls 3 s behind", feed_acts.lag_by("mid", 3000), lag_ms=1500,
             shows={"late_lines": lambda lines: lines == ["mid"], **misses("mid")}),
    Scenario("producers are killed, and resume from their cursors",
             feed_acts.kill_producers_at_random(seed=1, times=25), single=False),
]


def unnoticed(name, act, **options):
    return faithful(name, act, missing_lines=none, **options)


TWINS = [
    *(
        unnoticed(f"a twin of {line} is {verb}", act(line))
        for line in twins.Twinned.KINDS
        for verb, act in (("killed", twins.kill), ("paused", twins.pause))
    ),
    unnoticed("twins are killed and paused at random", twins.strike_at_random(seed=1, times=12)),
    unnoticed("a twin stops cleanly, and returns", twins.stop_cleanly("piped")),
    faithful("the leader is killed while a twin is down", twins.kill("mixed", kill(leader))),
    faithful("all gateways are killed while a twin is down",
             twins.kill("python", kill(some("gateway"), 0.5)), single=False),
]

RESTART_JUDGES = restart(some("judge"))

VIEWS = [
    faithful("junk, and then new listings", feed_acts.churn_after_junk("one", junk=20_000)),
    Scenario("a view is added", add(view("extra"))),
    Scenario("a view is removed", remove("neutral")),
    Scenario("a view is added again", add(view("neutral", market_neutral=True)),
             shows={"skip_reasons": lambda reasons: reasons == ["view not in force"]}),
    Scenario("a view gives way to eight others in turn, and returns",
             settings_acts.replace_in_turn_and_add_again("extra", 8)),
    Scenario("another view comes first, and a publisher restarts",
             in_turn(add(view("front", horizon=3), first=True), restart(some("publisher", 1)))),
    Scenario("robust and emerging views are added",
             in_turn(add(view("robust", robust=True), {"name": "new", "emerging": True}),
                     restart(some("correlator", 1)))),
    Scenario("the window is shortened", change(window=15)),
    Scenario("the window is lengthened", change(window=45)),
    Scenario("both judges restart with eight views",
             in_turn(remove("robust"), remove("new"),
                     add(*(view(f"own-{n}", window=n) for n in (6, 12, 24, 60))), RESTART_JUDGES),
             single=False),
    outage("the cluster restarts with one gateway late", restart(some(), late=follower)),
]

LONE_GATEWAY = [
    outage("a lone gateway loses its tail, and lines backfill",
           tail_acts.flip_a_lone_gateways_bit(backfills=True)),
    Scenario("judges restart after a lost tail", RESTART_JUDGES, single=False),
    outage("a lone gateway loses its tail, and lines come late",
           tail_acts.flip_a_lone_gateways_bit(backfills=False)),
    Scenario("judges restart after another lost tail", RESTART_JUDGES, single=False),
]

RESTORES = [
    outage("a correlator runs on through a restore",
           tail_acts.restore(some("correlator", 1), backfills=True)),
    outage("all but the gateways run on through a restore",
           tail_acts.restore(tail_acts.all_but_gateways, backfills=False)),
    Scenario("judges restart after a restore", RESTART_JUDGES, single=False),
]

SITES = [
    faithful("sites: lines lag 5, 20, 60 and 150 ms", wait(4), missing_lines=none),
    faithful("a site's leader killed at a close", kill(leader_of("east"))),
    faithful("a site's leader killed as it seals", kill(leader_of("west"), 0.18)),
    faithful("a site's leader paused", pause(leader_of("east"), 0.06)),
    faithful("a site's follower killed", kill(follower_of("west"))),
    faithful("a site's leader's machine cut off", cut(leader_of("west"), acts.EVERYTHING, 0.1)),
    faithful("main leader killed between two sites' prices", kill(leader, 0.13)),
    *(
        faithful(f"a site's leader returns with {name}",
                 return_damaged(leader_of("east"), DAMAGES[name]))
        for name in ("an empty disk", "an old copy of its disk", "a torn tail")
    ),
    faithful("sites: junk, and then new listings", feed_acts.churn_after_junk("east", junk=20_000)),
    # As in one log, a busy line that falls silent is waited for as long as one that lags.
    Scenario("a site's only source is silent", feed_acts.silence("west"), lag_ms=1500,
             shows={"late_lines": none, "silent_lines": lambda lines: lines == ["west"]}),
    faithful("sites: the window is shortened", change(window=15)),
    faithful("the main log's gateways killed", kill(gateways_of(None), 0.5), single=False),
    Scenario("a site is cut off", site_acts.cut_off("east", 8), lag_ms=1000,
             shows={"worst_ack_ms": lambda wait_ms: wait_ms < 1000, **misses("piped")}),
    Scenario("a site's gateways killed", kill(gateways_of("west"), 0.5), lag_ms=1000,
             shows=misses("west")),
    outage("the main log is restored while the sites run on",
           tail_acts.restore(site_acts.all_sites, backfills=True)),
    Scenario("sites: producers are killed, and resume from their cursors",
             feed_acts.kill_producers_at_random(seed=1, times=10), single=False),
]
SITE_FLAGS = "--site", "east=piped,probe", "--site", "west", "--gateways", 3

ZONE_NAMES = "a", "b", "c"
ZONE_PAIRS = ("a", "b"), ("b", "c"), ("c", "a")


def in_zones(name, act):
    return Scenario(name, act, holds_messages=True)


ZONES = [
    *(in_zones(f"zone {zone} is lost", zone_acts.lose(zone_acts.named(zone)))
      for zone in ZONE_NAMES),
    *(in_zones(f"zones {one} and {other} are cut apart", zone_acts.cut_apart(one, other, True))
      for one, other in ZONE_PAIRS),
    *(in_zones(f"zone {other} does not hear zone {one}", zone_acts.cut_apart(one, other, False))
      for one, other in ZONE_PAIRS),
    in_zones("a gateway restarts while the zone of one is lost",
             zone_acts.restart_a_survivor(zone_acts.with_gateways(1))),
    Scenario("a gateway restarts while a zone of two is lost",
             zone_acts.restart_a_survivor(zone_acts.with_gateways(2)), single=False,
             holds_messages=True),
    *(in_zones(f"a zone of two gateways returns, each with {name}",
               zone_acts.return_damaged(zone_acts.with_gateways(2), DAMAGES[name]))
      for name in ("an empty disk", "an old copy of its disk")),
    Scenario("the leader's zone is 70 ms away", zone_acts.move_the_leaders_far_away),
    in_zones("the leader's zone is lost while another is 70 ms away",
             zone_acts.lose_the_leaders_while_another_is_far),
]

AILMENTS = [
    Scenario("leader's machine stalls", afflict(leader, slow_acts.stalls, "stalls")),
    Scenario("leader's syncs are slow", afflict(leader, slow_acts.syncs_slowly, "disk")),
    Scenario("leader's clock is 2 s fast",
             afflict(leader, slow_acts.runs_fast, "clock", may_lead=True)),
    Scenario("follower's machine loses 8% of packets",
             afflict(follower, slow_acts.loses_packets, "loss"), holds_messages=True),
    Scenario("leader's machine flaps", afflict(leader, slow_acts.flaps, "flapping"),
             holds_messages=True),
]

UPGRADE = [
    Scenario("each machine is upgraded, and its list views move",
             upgrade_acts.upgrade_each_machine),
    Scenario("the leader's machine is killed, goes back, and is upgraded again",
             upgrade_acts.go_back_and_forth),
    Scenario("the upgrade is finished, and the leader's machine is killed",
             upgrade_acts.finish_and_lose_the_leader),
]
# A third view gets a third judge, for list views to move to.
UPGRADE_FLAGS = "--site", "east", "--view", "tight,threshold=0.6"

# Short enough for late quotes and old symbols to leave it within a campaign.
SHORT_WINDOW = "--window", 30, "--min-moves", 8


def light(scenarios, load, *flags, **options):
    return Campaign(scenarios, light_load=load, flags=(*SHORT_WINDOW, *flags), **options)


def prompt_exchange():
    return Exchange(one=5, two=20)


# The longest first, among those with the full load and among the light ones.
CAMPAIGNS = {
    "five": Campaign(FIVE, machines=8),
    "roles": Campaign(ROLES),
    "machines": Campaign(MACHINES),
    "disks": Campaign(DISKS),
    "recovery": Campaign(RECOVERY),
    "mixed": Campaign(MIXED),
    "inputs": Campaign(INPUTS),
    "procedures": Campaign(PROCEDURES, machines=3, supervised=True),
    "feeds": light(FEEDS, lambda: Exchange(["piped"], near=20, mid=150, far=900, piped=60)),
    "twins": light(TWINS, twins.Twinned),
    "sites": light(SITES, lambda: Exchange(["piped"], home=5, east=20, piped=60, west=150),
                   *SITE_FLAGS, machines=9),
    "zones": light(ZONES, prompt_exchange, machines=9, zones=ZONE_NAMES),
    "views": light(VIEWS, prompt_exchange),
    "changes": Campaign(CHANGES, machines=8, light_load=prompt_exchange, flags=SHORT_WINDOW),
    "ailments": light(AILMENTS, prompt_exchange, machines=3),
    "lone": light(LONE_GATEWAY, prompt_exchange, "--gateways", 1),
    "restores": light(RESTORES, prompt_exchange),
    "rough": light(on_rough_lines("C++"), lambda: RoughlyGenerated([20, 150, 900])),
    "upgrade": light(UPGRADE, lambda: Exchange(home=5, east=20), *UPGRADE_FLAGS, machines=3,
                     supervised=True),
}
