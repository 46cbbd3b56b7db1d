"""Runs clang-tidy on each source that has not passed as it is now. scripts/tidy calls this."""

import functools
import hashlib
import json
import os
import platform
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path.cwd()
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "comove" / "tidy"
# A clang-tidy from conda-forge would look for headers in its own folder.
SYSTEM = [f"--target={platform.machine()}-linux-gnu", "--sysroot=/", "--gcc-toolchain=/usr"]


def flags_of(command: str) -> list[str]:
    """A compile command's flags, without its files and GCC's precompiled headers."""
    flags = re.sub(r" -Winvalid-pch -include \S+| -o \S+| -c \S+", "", command)
    return shlex.split(flags)[1:]


@functools.cache
def digest_of(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def key_of(source: Path, flags: list[str], rules: str) -> str:
    """Names everything that the verdict depends on, wherever the checkout is."""
    listing = subprocess.run(["clang++-19", *flags, "-w", "-M", source], text=True,
                             stdout=subprocess.PIPE, check=True).stdout
    included = shlex.split(listing.replace("\\\n", ""))[1:]
    facts = [rules, *flags, *(f"{path} {digest_of(path)}" for path in included)]
    return hashlib.sha256("\n".join(facts).replace(str(ROOT), "").encode()).hexdigest()


def passes(tidy: str, source: Path, flags: list[str], rules: str) -> bool:
    mark = PASSES / key_of(source, flags, rules)
    if not mark.exists():
        run = subprocess.run([tidy, "--quiet", source, "--", *SYSTEM, *flags], text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if run.returncode != 0:
            print(run.stdout, flush=True)
            return False
    mark.touch()
    return True


def main(tidy: str, jobs: str, *names: str) -> int:
    commands = json.loads((ROOT / "build/compile_commands.json").read_text())
    flags = {Path(each["file"]): flags_of(each["command"]) for each in commands}
    version = subprocess.check_output([tidy, "--version"], text=True).split("Host CPU")[0]
    rules = version + "".join(
        Path(path).read_text()
        for path in subprocess.check_output(["git", "ls-files", "*.clang-tidy"], text=True).split()
    )
    # A source that the build leaves out, such as a user's example, is checked like the program's.
    default = flags[ROOT / "src/cli/main.cpp"]
    PASSES.mkdir(parents=True, exist_ok=True)
    sources = sorted((ROOT / name for name in names), key=lambda path: -path.stat().st_size)
    with ThreadPoolExecutor(int(jobs)) as pool:
        verdicts = pool.map(lambda it: passes(tidy, it, flags.get(it, default), rules), sources)
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
