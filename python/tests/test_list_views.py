"""List views from Python, and many views on one connection."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import comove
from comove import subscriber
from support import LocalCluster, json_lines, wait_for
from support import comove as run
from support.small_market import BANKS, ENERGY, start_feed
from support.users import client_file, create_token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("views"), *flags) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(cluster.latest)
        yield cluster


def first_result(messages):
    with contextlib.closing(messages):
        return next(each for each in messages if isinstance(each, comove.Result))


def test_a_pasted_or_saved_list_is_read_by_the_cluster(cluster, tmp_path, caplog):
    views = comove.Views(cluster.file)
    rows = [f"{7200 + at},{symbol}" for at, symbol in enumerate([*BANKS, "NONE"])]
    assert views.create("pasted", "\n".join(rows)).symbols == sorted([*BANKS, "NONE"])
    assert f"1 of {len(rows)} symbols have not been seen" in caplog.text
    table = "\n".join(["Käufe,Verkäufe", *map(",".join, zip(BANKS[:4], ENERGY))])
    with pytest.raises(comove.Refused, match='1 "Käufe", 2 "Verkäufe"') as refusal:
        views.change("pasted", table)
    assert (refusal.value.status, refusal.value.cause) == (400, "unclear column")
    for encoding, column, symbols in ("utf-8", "Käufe", BANKS), ("utf-16", 2, ENERGY):
        (tmp_path / "list").write_bytes(table.encode(encoding))
        view = views.change("pasted", tmp_path / "list", column=column)
        assert view.symbols == sorted(symbols[:4])
    views.drop("pasted")


def test_a_view_is_created_followed_and_dropped(cluster):
    views = comove.Views(cluster.file)
    made = views.create("oil", [*ENERGY, "NONE\n"], threshold=0.55, window=numpy.int64(50))
    assert views.get("oil") == made and made.window == 50
    assert [view.id for view in views.find("NONE")] == ["oil"]
    assert views.unknown_symbols("oil") == ["NONE"]
    wait_for(lambda: cluster.latest("oil"))
    assert views.preview("oil") == [ENERGY]
    with pytest.raises(comove.Refused, match="already"):
        views.create("oil", BANKS)

    result = first_result(comove.subscribe(cluster.file, "oil"))
    assert (result.definition, result.proven) == (made.definition, True)
    assert (result.groups[0].members, result.unknown_symbols) == (ENERGY, ["NONE"])
    views.drop("oil")
    with pytest.raises(comove.Refused) as refusal:
        views.get("oil")
    assert refusal.value.cause == "no such view"
    frame = comove.fetch_groups(cluster.file, result.version, result.version + 1, view="oil")
    assert list(frame["definition"]) == [made.definition]


def test_a_flag_that_was_given_outlasts_a_spell_as_an_emerging_view(cluster):
    views = comove.Views(cluster.file)
    views.create("flagged", BANKS, robust=True)
    views.change("flagged", emerging=True)
    view = views.change("flagged", emerging=False)
    assert (view.market_neutral, view.robust) == (False, True)
    views.drop("flagged")


def test_a_change_keeps_the_rest_and_pins_no_default(cluster):
    views = comove.Views(cluster.file)
    made = views.create("kept", BANKS, share="manage:team:rates")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda symbol: views.change("kept", add=symbol), ENERGY))
    view = views.change("kept", remove=["C"], threshold=0.6)
    assert view.symbols == sorted({*BANKS, *ENERGY} - {"C"})
    assert (view.inherited, view.shares) == (["window"], made.shares)
    assert views.change("kept", share="team:rates", inherit="threshold").shares == ["team:rates"]
    assert views.change("kept", emerging=True).robust
    with pytest.raises(ValueError, match="not shared with 'team:rates,user:bob'"):
        views.change("kept", add="SECRET", unshare="team:rates,user:bob")
    assert "SECRET" not in views.get("kept").symbols
    view = views.change("kept", emerging=False, unshare="team:rates")
    assert (view.inherited, view.robust, view.shares) == (made.inherited, False, [])
    assert views.change("kept", unshare="team:rates").revision == view.revision


def test_many_views_each_cover_every_version_while_one_is_dropped(cluster):
    views = comove.Views(cluster.file)
    for name, symbols in (("a", ENERGY), ("b", BANKS), ("gone", BANKS)):
        views.create(name, symbols)
    start = first_result(comove.subscribe(cluster.file, "a")).version
    covered = {"default": [], "a": [], "b": [], "gone": []}
    reasons = []
    messages = comove.subscribe_many(cluster.file, covered, after={"a": start})
    with contextlib.closing(messages):
        for view, message in messages:
            match message:
                case comove.Result():
                    assert message.view == view
                    assert message.groups[0].members == (BANKS if view in ("b", "gone") else ENERGY)
                    covered[view].append(message.version)
                    if view == "gone":
                        views.drop("gone")
                case comove.Skipped(first, last):
                    covered[view] += range(first, last + 1)
                case comove.Stale(reason=reason):
                    reasons.append((view, reason))
            if ("gone", "view not in force") in reasons and min(
                    len(covered[name]) for name in ("default", "a", "b")) > 5:
                break
    assert covered["a"][0] == start + 1
    for versions in covered.values():
        assert versions == list(range(versions[0], versions[-1] + 1))


def test_the_view_that_is_refused_is_named(cluster):
    with pytest.raises(comove.Error, match="no view oli"):
        list(comove.subscribe_many(cluster.file, ["default", "oli"]))


def test_more_views_than_a_connection_takes_get_further_connections():
    names = [f"v{number}" for number in range(300)]
    assert list(map(len, subscriber._batches([*names, "v@user:a,b"]))) == [256, 44, 1]
    assert len(subscriber._batches([name + "x" * 150 for name in names[:100]])) == 2


def test_a_shared_view_is_followed_by_its_id_and_not_changed(secured, tmp_path):
    ann, bob = (client_file(secured, tmp_path / name, create_token(
        secured, name, "--user", name, "--rights", "read,create")) for name in ("ann", "bob"))
    start_feed(secured)
    made = comove.Views(ann).create("oil", ENERGY, share="user:bob")
    comove.Views(bob).create("oil", BANKS)
    assert first_result(comove.subscribe(bob, made.id)).view_id == "oil@user:ann"
    with pytest.raises(comove.Refused, match="not change"):
        comove.Views(bob).change(made.id, robust=True)
    watched = run("watch", "--cluster", bob, "--view", f"oil,{made.id}", "--count", 1, "--json")
    owners = {m["for"]: m["view_id"] for m in json_lines(watched.stdout) if m["type"] == "result"}
    assert owners == {"oil": "oil@user:bob", made.id: made.id}
    assert made.id in run("views", "list", "--cluster", bob).stdout
