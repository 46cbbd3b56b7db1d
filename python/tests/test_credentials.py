"""Credentials fail closed."""

import shutil
import subprocess
import time

import pytest

import comove
from support import BINARY, wait_for
from support import comove as run


@pytest.fixture
def file(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 2 8\n")
    file = tmp_path / "plan" / "cluster.toml"
    run("plan", "--hosts", tmp_path / "hosts", "--out", file, "--secure", "--searchers", 0)
    assert comove.Cluster.load(file).tls()
    return file


@pytest.mark.parametrize("text", ["", "\n", "-----BEGIN CERTIFICATE-----\nMIIB"])
def test_an_authority_that_is_not_whole_is_refused(file, text):
    (file.parent / "credentials" / "authority.pem").write_text(text)
    with pytest.raises(comove.Error, match="is not PEM"):
        comove.Cluster.load(file)


@pytest.mark.parametrize("token", ["feed.token", "view.token"])
def test_a_token_that_every_user_can_read_is_refused(file, token):
    (file.parent / "credentials" / token).chmod(0o644)
    with pytest.raises(comove.Error, match="open to every user"):
        comove.Cluster.load(file)


def test_running_producers_fail_once_their_token_is_refused(secured, tmp_path_factory):
    own = tmp_path_factory.mktemp("producer")
    (own / "credentials").mkdir()
    for name in ("cluster.toml", "credentials/authority.pem", "credentials/feed.token"):
        shutil.copy(secured.folder / name, own / name)
    command = [BINARY, "feed", "-", "--follow", "--line", "pipe", "--cluster", own / "cluster.toml"]
    feed = comove.Feed(secured.file, patience_s=60)
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as piped:
        try:
            piped.stdin.write(f"ts,symbol,price\n{time.time_ns()},PIPED,1\n".encode())
            wait_for(lambda: "PIPED" in secured.run("export", "quotes").stdout)
            feed.flush()
            (secured.folder / "credentials" / "feed.token").write_text("0123456789abcdef" * 3)
            for host in secured.HOSTS:
                secured.stop_machine(host)
            secured.start()
            assert piped.wait(60) == 1
        finally:
            piped.kill()
    with pytest.raises(comove.Error, match="^(?!no acknowledgement).*feed token"):
        feed.send("A", 1)
        feed.flush()
