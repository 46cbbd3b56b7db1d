"""Debian's Alertmanager, as scripts/test unpacks it."""

import json
import subprocess
from pathlib import Path

ROOT = Path.home() / ".cache/comove/prometheus-alertmanager"
PROGRAM = ROOT / "usr/bin/prometheus-alertmanager"


def start_alertmanager(folder, port, receiver, host="127.0.0.1"):
    """It passes each alert on at once, to the webhook at `receiver`."""
    assert PROGRAM.exists(), "scripts/test fetches Alertmanager"
    route = {"receiver": "pager", "group_by": ["id"], "group_wait": "0s", "group_interval": "1s"}
    pager = {"name": "pager", "webhook_configs": [{"url": receiver}]}
    (folder / "alertmanager.yml").write_text(json.dumps({"route": route, "receivers": [pager]}))
    # It reads its templates from /usr/share, so it gets one of its own.
    mounted = 'mount --bind "$0" /usr/share && exec "$@"'
    return subprocess.Popen([
        "unshare", "--map-root-user", "--mount", "sh", "-c", mounted, ROOT / "usr/share", PROGRAM,
        f"--config.file={folder}/alertmanager.yml", f"--storage.path={folder}/alertmanager",
        f"--web.listen-address={host}:{port}", "--cluster.listen-address=", "--log.level=warn",
    ])
