"""The markets that are timed, and the floor's path for each."""

from dataclasses import dataclass

EIGHT_VIEWS = (
    "default",
    "neutral,market_neutral",
    "robust,robust",
    "robust-neutral,robust,market_neutral",
    "emerging,emerging",
    "short,window=60",
    "long,window=900",
    "slow,horizon=5",
)
THREE_VIEWS = ("default", "robust-neutral,robust,market_neutral", "emerging,emerging")
STEP_BYTES_PER_INSTRUMENT = 2
QUOTE_BYTES = 8
ACK_PERIOD_MS = 10


@dataclass(frozen=True)
class Job:
    profile: str
    instruments: int
    rate: int
    result_bytes: int
    """Of a lean result, as `comove screens` reports it."""
    first_second: int
    """Of the market. Its history has been taken by then, and every build gets the same windows."""
    gen: str = "--tails 6"
    views: tuple[str, ...] = ("default",)
    lines: int = 1


JOBS = {
    "desk": Job("desk", 4_000, 300_000, 2_000, 10),
    "views": Job("desk", 4_000, 300_000, 2_000, 20, views=EIGHT_VIEWS),
    "market": Job("market", 12_000, 1_000_000, 2_400, 25, "--tails 4", THREE_VIEWS),
    "stress": Job("stress", 40_000, 3_000_000, 3_000, 30),
    "crash": Job("stress", 40_000, 3_000_000, 3_000, 30, "--tails 6 --crash --crash-at 33"),
    "world": Job("world", 100_000, 10_000_000, 3_000, 60, lines=4),
    "hard": Job("hard", 4_000, 300_000, 2_000, 10, ""),
}


def result_path(job: Job, hosts: list[str], players: list[str], screens: int) -> list[str]:
    """Three crossings and one sync: groups are chosen beside the leader, and followers publish."""
    leader, *followers = (hosts * 3)[:3]
    entry = job.instruments * STEP_BYTES_PER_INSTRUMENT + job.result_bytes * len(job.views)
    crowds = "+".join(f"screens{i}*{screens // len(players)}" for i in range(len(players)))
    stages = [f"producer,{players[0]},64,0,seal", f"seal,{leader},{entry},0,sync0+sync1"]
    for i, host in enumerate(followers):
        stages.append(f"sync{i},{host},{entry},1,publish{i}")
        stages.append(f"publish{i},{host},{job.result_bytes},0,{crowds}")
    return stages + [f"screens{i},{host},0,0," for i, host in enumerate(players)]


def ack_path(job: Job, hosts: list[str], player: str) -> list[str]:
    """Four crossings and one sync, for the quotes of ACK_PERIOD_MS."""
    leader, *followers = (hosts * 3)[:3]
    batch = job.rate * ACK_PERIOD_MS // 1000 * QUOTE_BYTES
    stages = [f"producer,{player},{batch},0,append", f"append,{leader},{batch},0,sync0+sync1"]
    for i, host in enumerate(followers):
        stages += [f"sync{i},{host},{batch},1,stored{i}", f"stored{i},{host},64,0,commit"]
    return stages + [f"commit,{leader},64,0,acked", f"acked,{player},0,0,"]
