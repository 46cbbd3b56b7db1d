"""Long campaigns that mix what those of campaigns.py try apart. `scripts/audit campaign` runs them.

They take too long, and too much of a machine, to be part of the tests.
"""

import contextlib
import os
import re
import time

from faults import acts, change_acts, feed_acts, race_acts, site_acts, twins
from faults.acts import (
    AT_RESULT_S, cut, follower, kill, leader, machine_of, pause, return_damaged, some,
)
from faults.campaigns import (
    Campaign, Scenario, faithful, light, misses, none, prompt_exchange, without_correlators,
)
from faults.exchange import Exchange
from faults.feed_acts import on_tapes
from faults.loads import Generated, Mixed
from faults.race_acts import flap, jolt, stutter
from faults.rig import start, stop
from faults.settings_acts import add, change, in_turn, remove, restart, view
from faults.site_acts import gateways_of, leader_of

UNSYNCED_S = 0.3
ARENA_MARKET = 4000


class PartlyTwinned(twins.Twinned):
    """A line of each client, and one with a twin of each at the main log and at a site."""

    KINDS = {"tape.twins": ("feed", "python"), "tape.east": ("python", "feed")}
    LAGS_MS = {"tape.near": 20, "tape.piped": 60, "tape.twins": 10, "tape.east": 150,
               "tape.far": 900}

    def __init__(self):
        followed = ["tape.piped", "tape.twins/0", "tape.east/1"]
        Exchange.__init__(self, followed, **self.LAGS_MS)

    def start_producer(self, line, history=False):
        kind = twins.Twinned if line in self.KINDS else Exchange
        kind.start_producer(self, line, history)


def lose_power(pick):
    """The machines fall silent, and their logs lose all that was written and not synced."""
    def act(rig, _):
        gateways, units = pick(rig), acts.units_of(rig, machine_of(pick)(rig))
        machines = [rig.machines[node["host"]] for node in gateways]
        acts.wait_until(0.8)
        with contextlib.ExitStack() as stack:
            for machine in machines:
                stack.enter_context(machine.shimmed("syncs_stall"))
            newest = [acts.segments(rig.data(node))[-1] for node in gateways]
            synced = {segment: segment.stat().st_size for segment in newest}
            time.sleep(UNSYNCED_S)
            for machine in machines:
                stack.enter_context(machine.dropping(**acts.EVERYTHING))
            stop(units)
            for segment, size in synced.items():
                os.truncate(segment, size)
            time.sleep(acts.HOLD_S)
        start(units)

    return act


def confirm_arenas(rig, _):
    """A judge that computed all pairs would leave arenas untested."""
    for node in rig.nodes("judge"):
        address = node["host"], node["metrics_port"]
        with contextlib.closing(rig.target.http(address, 10)) as connection:
            page = rig.target.get(connection, "/metrics")[1].decode()
        [slots] = re.findall(r"(?m)^comove_arena_slots\S* (\S+)", page)
        print(f"{node['name']} searched {slots} slots", flush=True)
        assert 0 < float(slots) < ARENA_MARKET * 0.9


def several(name, act, **options):
    return Scenario(name, act, single=False, **options)


def unaided(name, act):
    """`act` comes once the judges have given up on the correlators."""
    def without_them(rig, recorder):
        units = acts.units_of(rig, rig.nodes("correlator"))
        stop(units)
        time.sleep(4)
        act(rig, recorder)
        start(units)

    return several(name, without_them, shows={"unaided": bool})


TOGETHER = [
    faithful("six lines lag by 10 to 900 ms", feed_acts.wait(4), missing_lines=none),
    faithful("the leader is killed while a twin is down",
             on_tapes(twins.kill("tape.twins", kill(leader, 0.9)))),
    faithful("a site's leader is killed while its twin is down",
             on_tapes(twins.kill("tape.east", kill(leader_of("east"), 0.17)))),
    Scenario("views are added",
             add(view("slow", horizon=3), view("both", robust=True, market_neutral=True))),
    Scenario("junk, and then new listings at a site",
             on_tapes(feed_acts.churn_after_junk("tape.east", junk=5000))),
    Scenario("the leader's machine loses power", lose_power(leader), holds_messages=True),
    several("the main log's machines lose power", lose_power(gateways_of(None)),
            holds_messages=True),
    several("a site's machines lose power", lose_power(gateways_of("east")), holds_messages=True),
    without_correlators("all correlators are lost", 8),
    unaided("without correlators, a view is removed and the window shortened",
            in_turn(remove("neutral"), change(window=20))),
    unaided("without correlators, a view returns and the leader is killed",
            in_turn(add(view("neutral", market_neutral=True)), kill(leader, 0.95))),
    unaided("without correlators, judges and publishers restart",
            in_turn(restart(some("judge")), feed_acts.wait(2), restart(some("publisher")))),
    Scenario("the window is lengthened", change(window=45)),
    Scenario("the leader returns with an empty disk", return_damaged(leader, acts.wipe)),
    Scenario("a follower returns with an old disk", return_damaged(follower, acts.put_back)),
    Scenario("a site's leader returns with an old disk",
             return_damaged(leader_of("east"), acts.put_back)),
    Scenario("a line falls 3 s behind", on_tapes(feed_acts.lag_by("tape.near", 3000)),
             lag_ms=1500, shows=misses("tape.near")),
    Scenario("a site is cut off", site_acts.cut_off("east", 6), lag_ms=1500,
             shows=misses("tape.east")),
    several("a gateway is replaced amid restarts with either file, and partitions",
            change_acts.replace_amid_restarts(old_runs=True), holds_messages=True),
    several("the whole cluster is killed", kill(some(), 0.95)),
]
TOGETHER_FLAGS = (
    "--window", 30, "--min-moves", 8, "--gateways", 5, "--site", "east=tape.east",
    "--view", "own,window=15,threshold=0.7", "--view", "robust,robust", "--view", "new,emerging",
)

# The crash enters the window 20 s in, and leaves it when the window is shortened.
ARENAS = [
    Scenario("the judges use arenas", confirm_arenas),
    Scenario("a judge is killed before the crash", kill(some("judge", 1))),
    without_correlators("all correlators are lost as the market crashes", 15),
    Scenario("a judge is paused in the crash", pause(some("judge", 1))),
    Scenario("the leader's machine is cut off", cut(leader, acts.EVERYTHING), holds_messages=True),
    several("both judges are killed", kill(some("judge"), AT_RESULT_S)),
    without_correlators("all correlators are lost for more versions than may be pending", 40),
    unaided("without correlators, the judges restart", restart(some("judge"))),
    several("the main log's machines lose power", lose_power(gateways_of(None)),
            holds_messages=True),
    Scenario("a robust view is added", add(view("robust", robust=True, threshold=0.4))),
    Scenario("the window is shortened, and the crash leaves it",
             in_turn(change(window=120), feed_acts.wait(25))),
]

LISTS = race_acts.Lists()
RACES = [
    Scenario("200 list views are added", LISTS.add),
    several("seals are lost with the leader's disk",
            LISTS.growing(race_acts.lose_seals_with_a_disk(4))),
    several("seals are lost in a cut", LISTS.growing(race_acts.lose_seals_in_a_cut(6)),
            holds_messages=True),
    *(Scenario(f"the leader's machine stutters, {turn}", stutter(machine_of(leader), 15, 0.4))
      for turn in ("first", "and then the next one's")),
    Scenario("a judge stutters", stutter(some("judge", 1), 15, 0.6, 0.2)),
    Scenario("a publisher stutters", stutter(some("publisher", 1), 20, 0.5, 0.2)),
    *(several(f"{role}s are jolted in turn", jolt(role, 20))
      for role in ("judge", "gateway", "publisher")),
    *(Scenario(f"a {role} flaps", flap(some(role, 1), 6))
      for role in ("judge", "gateway", "publisher")),
    Scenario("the list views are replayed", LISTS.compare),
]

AUDITS = {
    "races": light(RACES, prompt_exchange),
    "together": Campaign(TOGETHER, machines=9, flags=TOGETHER_FLAGS,
                         light_load=lambda: Mixed("small", 1, 300, PartlyTwinned())),
    "arenas": Campaign(ARENAS, light_load=lambda: Generated(
        "shock", 7, "--instruments", ARENA_MARKET, "--rate", 20_000, "--tails", 4, "--churn", 1
    )),
}
