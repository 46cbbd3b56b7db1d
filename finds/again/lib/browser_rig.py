"""Chromium on a firm_rig cluster, and a restore."""
from firm_rig import *
from firm_rig import _children
sys.path.insert(0, os.path.join(os.environ["COMOVE_SOURCE"], "tests"))


def browser(cluster, query=""):
    from support.page import Page
    page, node = Page(folder()), cluster.nodes["publisher-1"]
    atexit.register(page.driver.quit)
    page.driver.get(f"http://{node['host']}:{node['http_port']}/{query}")
    wait(lambda: page.state() in ("live", "late") and page.version())
    return page


def back_up(cluster):
    backup = folder() / "copy"
    cluster.signal(signal.SIGSTOP, "gateway-1")
    shutil.copytree(cluster.dir / "gateway-1", backup)
    cluster.signal(signal.SIGCONT, "gateway-1")
    return backup


def restore(cluster, backup):
    cluster.feed.kill()
    cluster.kill()
    for name in cluster.nodes:
        shutil.rmtree(cluster.dir / name, ignore_errors=True)
    cluster.run("restore", "--from", backup, "--data", cluster.dir, "--take-over", "--host", cluster.nodes["gateway-1"]["host"])
    cluster.start(*cluster.nodes)
    cluster.run("gateways", "found")
    cluster.ready()


FOLLOW = """
import sys, json, comove
for m in comove.follow(sys.argv[1], position=sys.argv[2]):
    print(json.dumps({"type": type(m).__name__.lower(), **{k: getattr(m, k) for k in ("version", "digest", "after", "first", "last", "reason") if hasattr(m, k)}}), flush=True)
"""


def followers(cluster):
    made = {"watch": cluster.launch("watch", "watch", "--json", "--position", cluster.dir / "w.json", "--cluster", cluster.file)}
    out = open(cluster.dir / "follow.log", "a")
    _children.append(subprocess.Popen([sys.executable, "-c", FOLLOW, cluster.file, cluster.dir / "f.json"], stdout=out, stderr=out))
    return made | {"follow": _children[-1]}


def said(cluster, name):
    return [json.loads(line) for line in cluster.log(name).splitlines() if line.startswith("{") and line.endswith("}")]


def void_kept(cluster, name):
    """The versions that the follower's record keeps, and that history denies."""
    kept = {}
    for each in said(cluster, name):
        if each["type"] == "result":
            kept[each["version"]] = each.get("digest")
        elif each["type"] == "restored":
            kept = {v: d for v, d in kept.items() if v <= each["after"]}
    truth = {r["version"]: r.get("digest") for r in cluster.must("GET", f"/v1/results?from={min(kept)}&to={max(kept)}")["results"]}
    return [v for v in kept if truth.get(v, 0) != kept[v]]


def story(cluster, name):
    return " ".join(str(e["version"] % 1000) if e["type"] == "result" else f"[{e['type']} {e.get('reason') or e.get('after')}]" for e in said(cluster, name))


def by_command(text):
    """The net, or None if the file is refused."""
    (path := folder() / "x.csv").write_text(text)
    done = comove("books", "read", path, check=False)
    return None if done.returncode else sum(json.loads(done.stdout)["positions"].values())


def on_screen(page, text, confirm=False):
    """The open questions and the net. To confirm, it answers "The value's sign" if it is asked."""
    page.run("document.querySelector('#columns').close()")
    page.offer_positions(text)
    asked = lambda: page.texts("#columns [data-asked=true] .name")
    if confirm and "Long or short" in asked():
        page.choose("side", "The value's sign")
    found = asked(), page.texts("#columns .totals tr:nth-child(2) > *")[4]
    if confirm and not found[0]:
        page.use_positions()
    return found
