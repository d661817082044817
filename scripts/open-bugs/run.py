#!/usr/bin/python3
"""Runs the scripts of the open bugs, and expects each to show its bug.

A script starts a cluster of its own from $SILT_BIN, which has silt-test-s3 beside it. It exits with 1 while its bug
shows, with 0 if not, and with 2 if it never reached its question. Many need root. A script stands in for a test in
Rust: delete it when that arrives.
"""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LOGS = ROOT / "target/open-bugs"
SCRIPTS = sorted(path for path in HERE.glob("*.py") if path.name != "run.py")
TIMEOUT = ["timeout", "--kill-after", "1m", "15m"]
# In the description of a script that needs the whole machine.
ALONE = "It runs alone."

KNOWN_ISSUES = ROOT / "docs/known-issues.md"
PAGES = [KNOWN_ISSUES, ROOT / "docs/limits.md", ROOT / "docs/old-releases.md", ROOT / "SECURITY.md"]
SCRIPT_LINK = re.compile(r"\]\((?:\.\./)?(scripts/open-bugs/\w+\.py)\)")
TEST_LINK = re.compile(r'\]\((?:\.\./)?(crates/\S+\.rs) "(\w+)"\)')
EVIDENCE = re.compile(f"{SCRIPT_LINK.pattern}|{TEST_LINK.pattern}|no test yet|not reproduced")
ISSUE_ROW = re.compile(r"^\| (?!What must happen first).*", re.MULTILINE)


def is_expected_to_fail(file: Path, test: str) -> bool:
    marked = rf"#\[should_panic[^{{}}]*?\bfn {test}\("
    return file.exists() and re.search(marked, file.read_text()) is not None


def mismatches() -> list[str]:
    """Where the manual disagrees with the scripts and the tests."""
    text = "\n".join(page.read_text() for page in PAGES)
    linked = {ROOT / path for path in SCRIPT_LINK.findall(text)}
    found = [f"no known issue links to {path.name}" for path in SCRIPTS if path not in linked]
    found += [f"there is no script {path.name}" for path in sorted(linked.difference(SCRIPTS))]
    for file, test in TEST_LINK.findall(text):
        if not is_expected_to_fail(ROOT / file, test):
            found.append(f"{file} has no test {test} that is expected to fail")
    for row in ISSUE_ROW.findall(KNOWN_ISSUES.read_text()):
        if not EVIDENCE.search(row):
            found.append(f"this has neither a test nor a script, and does not say so: {row}")
    return found


def run(script: Path, is_control: bool) -> bool:
    """Whether the script ends as expected."""
    log = LOGS / f"{script.stem}{'.control' * is_control}.log"
    with log.open("w") as output:
        command = [*TIMEOUT, sys.executable, "-B", str(script), *["control"] * is_control]
        code = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    # Python itself exits with 1 if an import fails.
    shows = code == 1 and b"] BUG: " in log.read_bytes()
    verdict = "shows" if shows else "passes" if code == 0 else "no verdict"
    print(f"{verdict:10} {script.stem}\n", end="", flush=True)
    return code == 0 if is_control else shows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="*", help="parts of the scripts' names; the default is all")
    parser.add_argument("--jobs", type=int, default=3, help="how many run side by side")
    parser.add_argument("--control", action="store_true", help="leave out each trigger, and expect a pass")
    parser.add_argument("--check", action="store_true", help="only compare the manual with the scripts and tests")
    options = parser.parse_args()
    if options.check:
        sys.exit("\n".join(mismatches()) or None)

    chosen = [path for path in SCRIPTS if any(part in path.name for part in options.only or [""])]
    if not chosen:
        parser.error("no script has such a name")
    alone = [path for path in chosen if ALONE in path.read_text()]
    LOGS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda path: run(path, options.control), [it for it in chosen if it not in alone]))
    results += [run(path, options.control) for path in alone]
    print(f"{sum(results)} of {len(results)} ended as expected. Their output is in {LOGS}.")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
