"""The installed C++ client and the Debian packages, used outside the checkout."""

import subprocess

from support import BINARY, LocalCluster

BUILD = BINARY.parent


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_the_packages_hold_a_working_program_and_a_client_that_builds(tmp_path):
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    for package in tmp_path.glob("*.deb"):
        run("dpkg-deb", "--extract", package, tmp_path / "root")
    usr = tmp_path / "root/usr"
    depends = run("dpkg-deb", "--field", *tmp_path.glob("comove_*.deb"), "Depends")
    assert all(library in depends for library in ("libcjose0", "libcurl4", "libssl3")), depends
    assert "/usr/bin/comove up" in (usr / "lib/systemd/system/comove.service").read_text()
    assert "Lesser General Public" in (usr / "share/doc/comove/notices/libraft").read_text()
    run("lintian", "--fail-on", "error", *tmp_path.glob("*.deb"))

    example = tmp_path / "example"
    run("cmake", "-S", usr / "share/doc/comove/examples/feed", "-B", example, "-G", "Ninja",
        f"-DCMAKE_PREFIX_PATH={usr}")
    run("cmake", "--build", example)
    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        assert run(example / "feed_example", cluster.file) == "100 quotes are durable\n"
        exported = run(usr / "bin/comove", "export", "quotes", "--cluster", cluster.file)
    assert exported.count(",BRK.B,") == 100
