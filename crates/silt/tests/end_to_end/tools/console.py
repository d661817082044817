"""Uses the console as an operator would, in a real browser. Run by operators.rs.

Saves what it sees into the directory SCREENSHOTS, if that is set.
"""

import json
import os
import re
import shutil
import subprocess
from datetime import datetime

from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.ui import WebDriverWait

options = ChromeOptions()
options.binary_location = shutil.which("chromium")
for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "window-size=1280,900"]:
    options.add_argument(f"--{flag}")
for feature in ["background-networking", "component-update", "sync"]:
    options.add_argument(f"--disable-{feature}")
options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
if os.geteuid() == 0:
    options.add_argument("--no-sandbox")


def until(condition):
    wait = WebDriverWait(browser, 120, 0.05, ignored_exceptions=[StaleElementReferenceException])
    return wait.until(lambda _: condition())


def every(selector):
    return browser.find_elements("css selector", selector)


def the(selector):
    return until(lambda: every(selector))[0]


def text():
    return browser.execute_script("return document.body.innerText")


def type_into(selector, words):
    the(selector).clear()
    the(selector).send_keys(words)


def click(selector):
    until(lambda: the(selector).click() or True)


def see(words):
    until(lambda: words in text())


def confirm(selector, outcome):
    click(selector)
    click("#confirm")
    see(outcome)


def visit(address, selector):
    """Loads the page afresh, so that nothing is found on the one before."""
    browser.get("about:blank")
    browser.get(f"{os.environ['SILT_URL']}/#/{address}")
    the(selector)


def silt(*arguments):
    done = subprocess.run([os.environ["SILT"], *arguments], capture_output=True, text=True)
    return done.stdout.strip() if done.returncode == 0 else None


def sql(branch, statement):
    return silt("psql", f"shop/{branch}", "-qAtc", statement)


def host_figures():
    nodes = json.loads(silt("--json", "status"))["nodes"]
    return next(node["load"] for node in nodes if node["name"] == "compute-1")


def inspect(name):
    """Looks at the page in a wide and in a narrow window. It must never scroll sideways."""
    for suffix, width in [("-narrow", 390), ("", 1280)]:
        size = {"width": width, "height": 850, "deviceScaleFactor": 1, "mobile": False}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
        browser.execute_async_script("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))")
        if directory := os.environ.get("SCREENSHOTS"):
            browser.save_screenshot(f"{directory}/{name}{suffix}.png")
        assert browser.execute_script("return document.documentElement.scrollWidth") <= width, name


def sign_in(token):
    visit("", "#token")
    type_into("#token", token + "\n")


def find_a_tenant():
    sign_in("forged")
    until(lambda: "token" in the("#notice").text)
    type_into("#token", os.environ["SILT_TOKEN"] + "\n")
    see("other")
    type_into("#search", "sh")
    until(lambda: "other" not in text())
    inspect("tenants")
    click("a[href='#/tenants/shop']")


def read_a_thousand_forks():
    see("1001 of 1001")
    see("WAL written")
    inspect("branches")
    for scrolled in [0, 13000]:
        browser.execute_script(f"document.querySelector('.chart').scrollTop = {scrolled}")
        until(lambda: bool(every("[data-branch=main]")) != bool(scrolled))
        script = "return [...document.querySelectorAll('.fork')].map((it) => it.getBBox().x)"
        places = sorted(set(browser.execute_script(script)))
        assert 10 < len(places) < 50, "only the rows in view are drawn"
        assert min(b - a for a, b in zip(places, places[1:])) > 8, "forks are drawn apart"
    inspect("branches-scrolled")
    click("#only-awake")
    see("1 of 1001")
    until(lambda: [row.get_attribute("data-branch") for row in every("[data-branch]")] == ["main"])


def fork_a_moment():
    click("[data-branch=main]")
    assert the("#moment").get_attribute("value").endswith("Z"), "a click picks a time"
    click("#only-awake")
    type_into("#moment", os.environ["FORK_AT"])
    type_into("#name", "try\n")
    see("Created shop/try")
    on_top = """
        const [notice, chart] = ["#notice", ".chart"].map((it) => document.querySelector(it));
        const { x, y } = chart.getBoundingClientRect();
        Object.assign(notice, { hidden: false }).style.inset = `${y}px auto auto ${x}px`;
        notice.style.pointerEvents = "auto";
        const found = document.elementFromPoint(x + 20, y + 30);
        notice.style.inset = notice.style.pointerEvents = "";
        return found === notice;
    """
    assert browser.execute_script(on_top), "the chart hides notices"
    type_into("#filter", "try")
    until(lambda: len(every("[data-branch]")) == 1)
    click("#copy")
    assert until(lambda: the("#url").get_attribute("value")) == silt("url", "shop/try")
    assert sql("try", "table notes") == "early"
    branches = json.loads(silt("--json", "branch", "list", "shop"))["branches"]
    moments = {it["name"]: datetime.fromisoformat(it["moment"]) for it in branches}
    assert moments["main"] <= moments["try"], "a fork at an LSN is drawn after its parent began"


def inspect_a_branch():
    sql("try", "alter table notes add column author text")
    sql("try", "select '<img src=x>'::int")
    click(".chart a")
    see('invalid input syntax for type integer: "<img src=x>"')
    sql("try", "table written_later")
    see('"written_later" does not exist')
    inspect("log")
    click("a[href$='/diff']")
    click("#compare")
    see("+    author text")
    inspect("diff")
    click("a[href$='/settings']")
    type_into("#setting", "work_mem")
    type_into("#value", "17MB\n")
    click("#confirm")
    see("Set work_mem")
    until(lambda: sql("try", "show work_mem") == "17MB")


def change_a_branch():
    page = ("tenants/shop/branches/try", "#restore")
    before = silt("lsn", "shop/try")
    sql("try", "delete from notes")
    visit(*page)
    type_into("#moment", before)
    confirm("#restore", "Restored try")
    assert sql("try", "select note from notes") == "early"

    visit(*page)
    click("#reset")
    inspect("dialog")
    click("#cancel")
    assert sql("try", "select note from notes") == "early"
    confirm("#reset", "Reset shop/try")
    assert sql("try", "table notes") == "late"

    visit(*page)
    click("#protect")
    the("#delete:disabled")
    assert silt("branch", "delete", "shop/try") is None
    click("#unprotect")
    the("#delete:enabled")
    confirm("#delete", "It can be undeleted")
    assert silt("url", "shop/try") is None
    click("a[href$='/deleted']")
    confirm("td button", "Brought back try")
    assert sql("try", "table notes") == "late"

    visit("tenants/shop/audit", "#period")
    click("#more")
    see("branch.undelete")
    inspect("audit")


def change_a_tenant():
    visit("", "#new-tenant")
    type_into("#new-tenant", "third\n")
    click("#delete-tenant")
    type_into("#confirm-name", "third\n")
    see("Deleted third")
    assert silt("url", "third/main") is None
    confirm("td button", "Brought back third")
    assert silt("url", "third/main")


def look_at_the_cluster():
    click("a[href='#/nodes']")
    see("too young")
    inspect("nodes")
    # Its computes have no sessions, which makes them no part of the host's load.
    until(lambda: host_figures()["load"] == 0)
    visit("nodes", "table")
    assert host_figures()["computes"] > 0
    until(lambda: re.search(rf"^compute-1\t.*\t{host_figures()['computes']}$", text(), re.MULTILINE))
    click("a[href='#/api']")
    until(lambda: browser.find_elements("xpath", "//code[.='POST /v1/tenants/{tenant}/branches']"))[0].click()
    see("Deletes the branch after this long")
    inspect("api")


def use_a_token_for_forks():
    click("a[href='#/tokens']")
    type_into("#token-tenant", "shop")
    type_into("#note", "for CI\n")
    token = until(lambda: the("#secret").get_attribute("value"))
    the("[data-note='for CI']")
    inspect("tokens")
    click("#sign-out")
    sign_in(token)
    type_into("#name", "mine\n")
    see("Created shop/mine")
    assert not every("a[href='#/tokens'], #delete-tenant")
    sql("mine", "create table added ()")
    visit("tenants/shop/branches/mine/diff", "#compare")
    click("#compare")
    see("forks-only")
    click("#since-fork")
    see("+CREATE TABLE public.added")

    click("#sign-out")
    sign_in(os.environ["SILT_TOKEN"])
    click("a[href='#/tokens']")
    confirm("[data-note='for CI']", "Revoked")
    click("#sign-out")
    sign_in(token)
    see("revoked")


with Chrome(options=options, service=Service(shutil.which("chromedriver"))) as browser:
    try:
        find_a_tenant()
        read_a_thousand_forks()
        fork_a_moment()
        inspect_a_branch()
        change_a_branch()
        change_a_tenant()
        look_at_the_cluster()
        use_a_token_for_forks()
    except Exception:
        print(text()[:2000])
        raise
    assert not [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
