"""The clients. Each is a process: clients.py FOLDER NAME KIND ARGUMENT..."""
import base64, dataclasses, hashlib, hmac, http.server, itertools, json, os, random, socket, ssl, struct, subprocess, sys, threading, time, traceback
from common import *

run = Run(sys.argv[1], sys.argv[2]).load()
draw = random.Random(f"{run.seed} {run.name} {os.getpid()}")
BOOKS, VIEWS, RULES = ([f"{kind}{n}" for n in range(count)] for kind, count in (("cb", 4), ("cv", 3), ("cr", 3)))
STEADY = [f"pb{n}" for n in range(6)]
anywhere = lambda: draw.choice(run.publishers)
uneven = lambda names: draw.choices(names, [1 / (1 + n) ** 1.5 for n in range(len(names))])[0]


def threads(*works):
    def guarded(work):
        try:
            work()
        except Exception:
            run.note("trouble", text=traceback.format_exc())
    started = [threading.Thread(target=guarded, args=(work,)) for work in works]
    [each.start() for each in started]
    [each.join() for each in started]


def producer(line):
    import comove, numpy as np
    quotes, is_twin = source(run.seed, run.first, run.length)[line], line == "t"
    starts = np.searchsorted(quotes["tick"], np.arange(run.length * 10 + 1))
    while not run.past("over"):
        try:
            with comove.Feed(run.file, line=line, history=True, **({"twin": "day"} if is_twin else {})) as feed:
                done = feed.stored_number() if is_twin else int(feed.stored_cursor() or 0)
                run.note("resumed", line=line, count=done, asked=time.time())
                began, is_live, acked = done, False, 0
                for tick in range(int(quotes["tick"][done]), run.length * 10):
                    wait = run.first + (tick + 0.6) / 10 + LINES[line] - time.time()
                    if wait > 0 and not is_live:
                        feed.go_live()
                        is_live = True
                    time.sleep(max(0, wait))
                    part = slice(done, done := int(starts[tick + 1]))
                    more = {"numbers": list(range(part.start + 1, done + 1))} if is_twin else {"cursor": done}
                    if done > part.start:
                        feed.send_many([SYMBOLS[n] for n in quotes["symbol"][part]], quotes["price"][part] / 1e4, quotes.get("ask", quotes["price"])[part] / 1e4,
                                       times_ns=quotes["time"][part], **more)
                    totals = feed.totals()
                    if totals.acked != acked:
                        run.note("acked", line=line, count=began + (acked := totals.acked), refused=totals.refused)
                    if run.past("over"):
                        return
        except comove.Error as error:
            run.note("producer stopped", line=line, text=str(error))
            time.sleep(0.5)


def rebuilt(result, base):
    """Turns a lean result's edits into members."""
    assert "base" not in result or result.pop("base") == base["version"]
    for group in result["groups"]:
        if "edits" in group:
            old, group["members"] = iter(next(each for each in base["groups"] if each["id"] == group["id"])["members"]), []
            for edit in group.pop("edits"):
                passed = [edit] if isinstance(edit, str) else [next(old) for _ in range(abs(edit))]
                group["members"] += passed if isinstance(edit, str) or edit > 0 else []
    return result


def screen(user, view, hosts, query=""):
    """A bare WebSocket. `socket_at` is the kernel's stamp on the bytes that ended the message."""
    hosts, views, after = hosts.split(","), view.split(","), {}
    while not run.past("over"):
        host, link = draw.choice(hosts), socket.socket()
        try:
            link.settimeout(2)
            is_slow = run.name.startswith("slow")
            is_slow and link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            link.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
            link.connect((host, 7400))
            inward, outward = ssl.MemoryBIO(), ssl.MemoryBIO()
            tls, stamp = run.tls.wrap_bio(inward, outward, server_hostname=host), None

            def pump(step):
                nonlocal stamp
                while True:
                    try:
                        return step()
                    except ssl.SSLWantReadError:
                        link.sendall(outward.read())
                        data, extra, _, _ = link.recvmsg(1024, 64)
                        if not data:
                            raise EOFError
                        stamp = next((s + n / 1e9 for _, _, raw in extra for s, n in [struct.unpack("qq", raw)]), None)
                        inward.write(data)

            def take(count):
                data = b""
                while len(data) < count:
                    if not (more := pump(lambda: tls.read(count - len(data)))):
                        raise EOFError
                    data += more
                return data

            pump(tls.do_handshake)
            resume, bases = ",".join(str(after.get(each, "")) for each in views), {}
            tls.write((f"GET /v1/stream?view{'s' * (len(views) > 1)}={view}{query}{f'&after={resume}' if after else ''} HTTP/1.1\r\nHost: {host}:7400\r\n"
                       "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                       f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                       f"Authorization: Bearer {run.tokens[user]}\r\n\r\n").encode())
            head, opened = b"", time.time()
            while not head.endswith(b"\r\n\r\n"):
                head += take(1)
            if head[9:12] != b"101":
                raise EOFError
            run.note("connected", host=host, view=view, after=after, t0=opened)
            link.settimeout(3)
            text, leave = b"", time.time() + (draw.expovariate(1 / 15) if len(hosts) > 1 else 1e9)
            while not run.past("over") and time.time() < leave:
                if is_slow and draw.random() < 0.04 and not run.past("quiet"):
                    time.sleep(draw.choice([3, 12, 35]))
                first, size = take(2)
                size = size if size < 126 else int.from_bytes(take(2 if size == 126 else 8), "big")
                payload = take(size)
                if first & 15 == 8:
                    break
                text += payload if first & 15 < 8 else b""
                if first & 128 and first & 15 < 8:
                    read_at, message, text = time.time(), json.loads(text), b""
                    own = message.get("for", view)
                    if message["type"] == "result":
                        bases[own] = rebuilt(message, bases.get(own))
                    run.note("message", user=user, view=own, host=host, socket_at=stamp, read_at=read_at, query=query, m=message)
                    if message["type"] in ("result", "skipped"):
                        after[own] = message.get("to", message.get("version"))
        except (OSError, EOFError):
            time.sleep(0.2)
        finally:
            link.close()


def subscriber(user, view):
    import comove
    for message in comove.subscribe(run.folder / f"user-{user}/cluster.toml", view=view):
        read_at = time.time()
        if isinstance(message, comove.Result):
            m = dict(type="result", version=message.version, late=message.late, digest=message.digest,
                     groups=[dict(id=group.id, members=list(group.members)) for group in message.groups])
        elif isinstance(message, comove.Skipped):
            m = {"type": "skipped", "from": message.first, "to": message.last, "reason": message.reason}
        else:
            m = dict(type="stale", reason=getattr(message, "reason", ""))
        run.note("message", user=user, view=view, ours=True, read_at=read_at, m=m)


def watch(user, view, *flags):
    words = ["--alerts", "--after", "0"] if view == "alerts" else ["--view", view]
    child = subprocess.Popen([run.program, "watch", "--json", "--cluster", run.folder / f"user-{user}/cluster.toml", *words, *flags], stdout=subprocess.PIPE)
    for line in child.stdout:
        run.note("watched alert" if view == "alerts" else "message", user=user, view=view, ours=True, read_at=time.time(), m=json.loads(line))
    run.note("trouble", text=f"watch {view} ended with {child.wait()}")


def some_positions(count):
    return {name: draw.randrange(-20, 40) * 10_000 or 5000 for name in draw.sample(SYMBOLS[:200], count)}


def some_view(serial):
    return dict(symbols=sorted(draw.sample(SYMBOLS, draw.choice([25, 60, 120]))) + [f"U{serial}"], window=draw.choice([20, WINDOW]),
                threshold=draw.choice([0.4, 0.5, 0.65]), market_neutral=draw.random() < 0.4)


def writer(number, user):
    """One of several who change the same things, one request at a time. Each change carries its serial, and none is sent again."""
    serials, known, stream, sequence = itertools.count(int(number) * 10**6 + 1), {}, f"w{number}", 0
    while not run.past("quiet"):
        kind, host, serial = draw.choices(["books", "views", "rules"], [10, 1.3, 2] if user == "ann" else [1, 0, 0])[0], anywhere(), next(serials)
        name = uneven({"books": BOOKS, "views": VIEWS, "rules": RULES}[kind])
        key, headers, body = f"{kind}/{name}", {}, None
        path = f"/v1/{key}" + "@user:ann" * (user != "ann")
        timeout = draw.choice([3, 3, 3, 1.05, 0.3, 0.02])
        verb = draw.choices(["get", "past", "put", "cas", "create", "delete", "patch", "batch"],
                            [30, 8, 4, 3, 1, 0.5, 12, 16] if kind == "books" else [50, 0, 20, 10, 3, 2 * (name[-1] != "0"), 0, 0])[0]
        if user != "ann" and verb in ("put", "cas", "create", "delete") or verb == "cas" and key not in known:
            verb = "get"
        marks = lambda: some_positions(draw.choice([1, 3, 40])) | {"LAST": serial, f"M{serial}": 1}
        if verb in ("put", "cas", "create"):
            body = (dict(positions=marks() | {"BASE": serial}, shares=["manage:user:bob"]) if kind == "books" else
                    some_view(serial) if kind == "views" else dict(when="move", above=100 + serial))
            headers = {"cas": {"If-Match": f'"{known.get(key)}"'}, "create": {"If-None-Match": "*"}}.get(verb, {})
        elif verb == "patch":
            body = dict(positions=marks())
        elif verb == "batch":
            sequence, path = sequence + 1, "/v1/books"
            body = dict(books={f"{each}@user:ann": marks() for each in {name, uneven(BOOKS)}}, stream=stream, sequence=sequence)
        elif verb == "past":
            path += f"?version={int(time.time()) - draw.choice([3, 4, 6, 15, 40, 90])}"
        if verb not in ("get", "past", "batch"):
            seen = run.ask(user, anywhere(), "/v1/views?limit=1", timeout=0.5)
            if seen["status"] != 200:
                continue
            headers["Seen-Revision"] = str(seen["answer"]["revision"])
        method = dict(get="GET", past="GET", delete="DELETE", patch="PATCH", batch="PATCH").get(verb, "PUT")
        said = run.ask(user, host, path, method, body, headers, timeout)
        run.note("op", verb=verb, key=key, serial=serial, body=body, headers=headers, **said)
        if said["status"] in (200, 201) and verb != "past":
            known[key] = said["answer"]["revision"]
        time.sleep(draw.expovariate(25))


def insist(user, path, method, body):
    began = time.time()
    while not run.past("over"):
        headers = {}
        if path != "/v1/books":
            seen = run.ask(user if user != "operator" else "ann", anywhere(), "/v1/views?limit=1", timeout=1)
            if seen["status"] != 200:
                continue
            headers["Seen-Revision"] = str(seen["answer"]["revision"])
        said = run.ask(user, anywhere(), path, method, body, headers, timeout=1.5)
        if said["status"] // 100 == 2:
            return said | {"t0": began, "body": body}
        if said["status"] not in (0, 503, 429) and said["answer"].get("cause") != "overtaken":
            run.note("trouble", text=f"refused: {said}")
        time.sleep(0.1)
    os._exit(0)


def desk():
    """Cat trades books that have rules, and marks alerts. Ann shares things with Eve and takes them back. Dan's rules fire all the time."""
    insist("operator", "/v1/destinations/hook", "PUT", dict(kind="webhook", url=f"http://{CLIENT}:8000/", secret=SECRET))
    for number, book in enumerate(STEADY):
        sector = {name: 100_000 for name in SYMBOLS[number * 24:number * 24 + 10]}
        run.note("steady", books={book: (body := sector | some_positions(5))}, whole=True, **insist("cat", f"/v1/books/{book}", "PUT", dict(positions=body)))
    rules = {f"loss-{book}-{n}": dict(when="pnl", book=book, above=above, steps=steps)
             for book in STEADY for n, (above, steps) in enumerate([(2600, 2), (3400, 4), (5200, 10), (7000, 25)])}
    rules |= {f"share-{book}": dict(when="share", book=book, above=0.55) for book in STEADY}
    rules["loss-any"] = dict(when="pnl", above=3500, steps=5)
    run.note("view", **insist("cat", "/v1/views/desk", "PUT", dict(symbols=SYMBOLS[:150] + ["U0"], threshold=0.55, window=WINDOW)))
    rules |= {f"events-{view}": dict(when="event", view=view) for view in [*MARKET_VIEWS, "desk"]}
    rules |= {f"share-{book}-desk": dict(when="share", book=book, above=0.5, view="desk") for book in STEADY}
    for name, body in rules.items():
        run.note("rule", name=name, **insist("cat", f"/v1/rules/{name}", "PUT", body | {"to": ["hook"]}))

    def trade():
        held = {book: [] for book in STEADY}
        for sequence in itertools.count(1):
            if draw.random() < 0.25:
                book, is_whole = uneven(STEADY), draw.random() < 0.3
                body = {name: draw.randrange(80_000, 120_000) for name in SYMBOLS[STEADY.index(book) * 24:][:10 if is_whole else 2]}
                run.note("steady", books={book: body}, whole=is_whole, **insist("cat", f"/v1/books/{book}", "PUT" if is_whole else "PATCH", dict(positions=body)))
            books = {uneven(STEADY): some_positions(2) for _ in range(2)}
            for book, positions in books.items():
                held[book] = [name for name in held[book] if name not in positions] + list(positions)
                while len(held[book]) > 6:
                    positions[held[book].pop(0)] = 0
            body = dict(books=books, stream="cat", sequence=sequence)
            run.note("steady", books=books, whole=False, **insist("cat", "/v1/books", "PATCH", body))
            if draw.random() < 0.1:
                run.note("again", sequence=sequence, **run.ask("cat", anywhere(), "/v1/books", "PATCH", body))
            if draw.random() < 0.1 and sequence > 1:
                run.note("older", **run.ask("cat", anywhere(), "/v1/books", "PATCH", body | {"sequence": sequence - 1}))
            if run.past("quiet"):
                return
            time.sleep(draw.expovariate(8))

    def gains():
        while not run.past("quiet"):
            now = int(time.time())
            to = draw.choice(["", f"&to={now - draw.randrange(3, 30)}"])
            run.note("pnl", **run.ask("cat", anywhere(), f"/v1/pnl?from={max(run.first_version - 5, now - draw.randrange(31, 250)) // 5 * 5}{to}&names=0"))
            run.note("steady past", **run.ask("cat", anywhere(), f"/v1/books/{uneven(STEADY)}?version={now - draw.choice([2, 5, 20, 70])}"))
            time.sleep(0.4)

    def inbox(user):
        last, ids = 0, []
        while not run.past("over"):
            said = run.ask(user, anywhere(), f"/v1/alerts?after={last}", timeout=1)
            if said["status"] == 200 and said["answer"]["alerts"]:
                run.note("alerts", after=last, **said)
                last = said["answer"]["last"]
                ids += [each["id"] for each in said["answer"]["alerts"] if each["kind"] not in ("ended", "resumed")]
            if ids and not run.past("quiet"):
                body = dict(state=draw.choice(["acknowledged", "open"]), ids=[draw.choice(ids[-8:])])
                run.note("mark", **insist(user, "/v1/inbox", "PATCH", body))
                said = run.ask(user, anywhere(), "/v1/inbox?limit=20", timeout=1)
                if said["status"] == 200:
                    run.note("marks", **said | {"answer": {each["id"]: each["state"] for each in said["answer"]["alerts"]}})
            time.sleep(0.25)

    def noise():
        for serial in itertools.count(1):
            body = dict(when="move", above=serial / 1e6, to=["hook"])
            run.note("noise", name=f"n{serial % 12}", **insist("dan", f"/v1/rules/n{serial % 12}", "PUT", body))
            if run.past("quiet"):
                return
            time.sleep(0.4)

    def lend():
        for serial in itertools.count(1):
            shares = ["user:eve"] * (serial % 2)
            for key, body in ("books/lent", dict(positions={"LAST": serial, "S000" if shares else "S003": 1e6})), ("views/lent", some_view(serial)):
                run.note("lent", key=key, serial=serial, shared=bool(shares), **insist("fay", f"/v1/{key}", "PUT", body | {"shares": shares}))
            if run.past("quiet"):
                return
            time.sleep(draw.uniform(0.3, 4))

    def pry():
        while not run.past("quiet"):
            version, view = int(time.time()) - draw.choice([0, 1, 2, 3, 6]), "view=lent@user:fay"
            path = draw.choice(["/v1/books/lent@user:fay", f"/v1/books/lent@user:fay?version={version}", "/v1/views/lent@user:fay", f"/v1/latest?{view}",
                                f"/v1/results/{version}?{view}", f"/v1/results?{view}", f"/v1/preview?{view}", "/v1/pnl?book=lent@user:fay"])
            run.note("borrowed", **run.ask("eve", anywhere(), path, timeout=1))
            path = draw.choice(["/v1/books/pb0@user:cat", "/v1/views/cv0@user:ann", "/v1/latest?view=cv0@user:ann", "/v1/rules/loss-any@user:cat", "/v1/alerts",
                                f"/v1/results/{version}?view=cv0@user:ann", "/v1/books", "/v1/rules", "/v1/views", "/v1/inbox", "/v1/pnl", "/v1/cluster"])
            run.note("pried", **run.ask("eve", anywhere(), path, timeout=1))
            time.sleep(0.04)

    threads(trade, gains, lambda: inbox("cat"), lambda: inbox("dan"), noise, lend, pry)


def broker():
    """One writer of a large book, by batches, patches and puts, and readers of its present and past."""
    def write():
        for serial in itertools.count(1):
            how, positions = "PUT" if serial == 1 else draw.choices(["batch", "PATCH", "PUT"], [30, 2, 0.3])[0], bulk(serial)
            said = (insist("bob", "/v1/books", "PATCH", dict(books={"big": positions}, stream="big", sequence=serial)) if how == "batch"
                    else insist("bob", "/v1/books/big", how, dict(positions=positions)))
            run.note("big", serial=serial, how=how, t0=said["t0"], t1=said["t1"], first_version=said["answer"]["first_version"])
            if run.past("quiet"):
                return
            time.sleep(0.08)

    def read():
        while not run.past("quiet"):
            version = draw.choice([None, int(time.time()) - draw.choice([1, 2, 4, 10, 30, 65, 130])])
            said = run.ask("bob", anywhere(), "/v1/books/big" + f"?version={version}" * bool(version))
            if said["status"] == 200:
                positions = said["answer"]["positions"]
                run.note("big read", version=version, serial=int(positions["LAST"]), sum=sum_of(positions), **said | {"answer": None})
            elif said["status"] not in (0, 503) and said["answer"].get("cause") != "no such book":
                run.note("trouble", text=str(said))
            time.sleep(0.2)

    threads(write, read)


def poller(host):
    """Asks for the newest result, and at once asks another publisher for that version."""
    while not run.past("over"):
        view = draw.choice(["default", "neutral", "cv0"])
        said = run.ask("ann", host, f"/v1/latest?view={view}", timeout=1)
        run.note("latest", view=view, **said)
        if said["status"] == 200 and draw.random() < 0.3:
            version = said["answer"]["version"]
            run.note("looked up", view=view, version=version, **run.ask("ann", anywhere(), f"/v1/results/{version}?view={view}", timeout=2))
        time.sleep(0.15)


def browser():
    """Asks about the recent past while faults go on."""
    while not run.past("quiet"):
        (user, view), now = draw.choice([("ann", "default"), ("ann", "neutral"), ("ann", "cv0"), ("ann", "cv1"), ("cat", "desk")]), int(time.time())
        low = max(run.first_version, now - draw.choice([5, 20, 100, 400]))
        span = f"view={view}&from={low}&to={max(low, now - draw.choice([0, 0, 3, 15]))}"
        pair = [SYMBOLS[first + n] for first in [24 * draw.randrange(6)] for n in draw.sample(range(14), draw.choice([1, 2]))]
        kind, path = draw.choice([("sizes", f"sizes?{span}"), ("some events", f"events?{span}"), ("spells", f"groups?{span}&limit=1000" + "".join(f"&symbol={name}" for name in pair))])
        said = run.ask(user, anywhere(), "/v1/" + path)
        if kind == "sizes" and said["status"] == 200:
            said["answer"]["sizes"] = {each["version"]: [[group["id"], group["size"]] for group in each["groups"]] for each in said["answer"]["sizes"]}
        run.note(kind, view=view, symbols=pair, **said)
        time.sleep(0.12)


def guests():
    """Tokens that are made, used, revoked and tried again."""
    def command(*words):
        t0, done = time.time(), subprocess.run([run.program, "tokens", *words, "--cluster", run.file], capture_output=True, text=True)
        run.note("token", words=words, status=done.returncode, t0=t0, t1=time.time())
        return done

    def tries(name, token, seconds):
        end = time.time() + seconds
        while time.time() < end:
            said = run.ask(token, anywhere(), draw.choice(["/v1/latest", "/v1/books", "/v1/range"]), timeout=0.5)
            run.note("guest", **said | {"user": name, "answer": said["answer"].get("reason")})
            time.sleep(0.08)

    for number in itertools.count():
        made = command("create", f"g{number}", "--rights", "read")
        if made.returncode == 0:
            tries(f"g{number}", made.stdout.strip(), 1.5)
            while command("revoke", f"g{number}").returncode and not run.past("over"):
                time.sleep(0.5)
            tries(f"g{number}", made.stdout.strip(), 4)
        if run.past("quiet"):
            return


def webhook():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body, head = self.rfile.read(int(self.headers["Content-Length"])), self.headers
            due = hmac.digest(SECRET.encode(), f"{head['webhook-id']}.{head['webhook-timestamp']}.".encode() + body, hashlib.sha256)
            status = 200 if run.past("quiet") or draw.random() < 0.8 else 500
            run.note("hook", alerts=json.loads(body)["alerts"], status=status, sender=self.client_address[0],
                     signed="v1," + base64.b64encode(due).decode() in head["webhook-signature"].split())
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *words):
            pass

    http.server.ThreadingHTTPServer((CLIENT, 8000), Handler).serve_forever()


def follower(view):
    import comove
    for message in comove.follow(run.folder / "user-ann/cluster.toml", view, position=run.folder / f"{run.name}.position"):
        m = (dict(type="result", version=message.version, digest=message.digest, groups=[dict(id=g.id, members=list(g.members)) for g in message.groups]) if isinstance(message, comove.Result)
             else {"type": "skipped", "from": message.first, "to": message.last, "reason": message.reason} if isinstance(message, comove.Skipped)
             else dict(type="restored", after=message.after) if isinstance(message, comove.Restored) else dict(type="stale"))
        run.note("followed", view=view, m=m, pid=os.getpid())


def asker():
    """Asks about versions, new and old. All is asked again in the end."""
    while not run.past("quiet"):
        view, now = draw.choice(run.wide_views), int(time.time())
        version = max(run.first_version, now - draw.choice([1, 1, 1, 2, 3, 8, 25, 70, 200]))
        version -= version % STEP
        said = run.ask("ann", anywhere(), f"/v1/results/{version}?view={view}")
        run.note("asked", view=view, version=version, **said)
        if said["status"] == 200 and said["answer"]["groups"]:
            group, v = draw.choice(said["answer"]["groups"][:4]), f"view={view}"
            for path in draw.sample([f"results/{version}/groups/{group['id']}?{v}&limit=4", f"results/{version}/followers?{v}", f"related?{v}&version={version}&group={group['id']}",
                                     f"related?{v}&version={version}&symbol={group['members'][0]}", f"symbols?{v}&version={version}", f"results/{version}/groups/{group['id']}/exposure?{v}",
                                     f"pnl?{v}&from={version - draw.choice([5, 30])}&to={version}&names=2", f"events?{v}&from={version - 20}&to={version}", f"sizes?{v}&from={version - 5}&to={version}",
                                     f"groups?{v}&from={version - 40}&to={version}&symbol={group['members'][0]}"], 2):
                run.note("asked", view=view, version=version, **run.ask("ann", anywhere(), "/v1/" + path))
        time.sleep(0.4)


def ballast(rate):
    """Crossed quotes, which move no price and fill segments."""
    import comove, numpy as np
    count, noise = int(rate) // 10, np.random.default_rng(1)
    while not run.past("over"):
        try:
            with comove.Feed(run.file, line="z") as feed:
                while not run.past("over"):
                    feed.send_many(["ZZ"] * count, noise.uniform(5e5, 1e6, count), noise.uniform(1, 4e5, count))
                    time.sleep(0.1)
        except comove.Error:
            time.sleep(0.5)


try:
    globals()[sys.argv[3]](*sys.argv[4:])
except Exception:
    run.note("trouble", text=traceback.format_exc())
