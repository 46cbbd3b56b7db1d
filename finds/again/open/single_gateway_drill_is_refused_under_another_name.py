"""A drill of one gateway cannot be used under another name, though a single gateway otherwise can.

Promise: a single gateway may be reached by any name or forwarded port, as in 0.8.0.
Trigger: `restore --drill` to one gateway; a client's file says localhost for 127.0.0.1.
Cause: is_unmeant_drill (runtime/gateway_dialers.cpp), since fd3bd342. With the argument "control" it is restored with --read-only.
"""
from operator_tools_rig import *

lost, now, archive, data = Cluster(), int(time.time()), folder(), folder()
lost.run("archive", "set", "--to", archive, "--every", 1)
lost.run("feed", quotes_file(now - 900, 100, names("AB")))
lost.run("backup", "--to", folder())
lost.kill()
file, other = data / "cluster.toml", data / "other.toml"
(data / "hosts").write_text("127.0.0.1 2\n")
comove("plan", "--hosts", data / "hosts", "--out", file, "--gateways", 1, "--searchers", 1, "--instruments", 500, "--window", 30, "--min-moves", 5)
comove("restore", "--from", archive, "--read-only" if CONTROL else "--drill", "--data", data, "--cluster", file)
start = lambda: lost.launch("drill", "node", "--name", "gateway-1", "--cluster", file, "--data", data / "gateway-1")
gateway = start()
comove("gateways", "found", "--cluster", file)
export = lambda path: comove("export", "quotes", "--cluster", path, check=False, timeout=40)
other.write_text(file.read_text().replace("127.0.0.1", "localhost"))
done = {"plain": export(file), "localhost": export(other)}
gateway.terminate()
gateway.wait()
file.write_text(file.read_text().replace("127.0.0.1", "127.0.0.7"))
start()
time.sleep(2)
done["moved"] = export(file)
verdict(any(it.returncode for it in done.values()), str({name: last(it.stderr) if it.returncode else len(it.stdout.splitlines()) - 1 for name, it in done.items()}))
