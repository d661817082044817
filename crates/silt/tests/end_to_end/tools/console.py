"""Uses the console as an operator would, in a real browser. Run by operators.rs.

Saves what it sees into the directory SCREENSHOTS, if that is set.
"""

import os
import re
import shutil

from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.ui import WebDriverWait

options = ChromeOptions()
options.binary_location = shutil.which("chromium")
for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "window-size=1280,800"]:
    options.add_argument(f"--{flag}")
for feature in ["background-networking", "component-update", "sync"]:
    options.add_argument(f"--disable-{feature}")
options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
if os.geteuid() == 0:
    options.add_argument("--no-sandbox")


def until(condition):
    return WebDriverWait(browser, 120, poll_frequency=0.05).until(lambda _: condition())


def every(selector):
    return browser.find_elements("css selector", selector)


def the(selector):
    return until(lambda: every(selector))[0]


def click(selector):
    """The page may draw the element anew between finding it and the click, which then has no effect."""
    wait = WebDriverWait(browser, 120, ignored_exceptions=[StaleElementReferenceException])
    wait.until(lambda _: the(selector).click() is None)


def text():
    return browser.execute_script("return document.body.innerText")


def type_into(selector, words):
    the(selector).clear()
    the(selector).send_keys(words)


def photograph(name):
    if directory := os.environ.get("SCREENSHOTS"):
        browser.save_screenshot(f"{directory}/{name}.png")


with Chrome(options=options, service=Service(shutil.which("chromedriver"))) as browser:
    browser.get(os.environ["SILT_URL"])
    type_into("#token", "forged\n")
    until(lambda: "token" in the("#notice").text)
    type_into("#token", os.environ["SILT_TOKEN"] + "\n")

    if os.environ.get("TENANTS_ARE_UNCONFIRMED"):
        until(lambda: "cannot be confirmed" in the("#notice").text)
        click("a[href='#/nodes']")
        until(lambda: "acceptor-3" in text())
        raise SystemExit

    until(lambda: "other" in text())
    type_into("#search", "sh")
    until(lambda: "other" not in text())
    photograph("tenants")
    click("a[href='#/tenants/shop']")

    click("[data-branch=main]")
    assert the("#moment").get_attribute("value").endswith("Z"), "a click picks a time"
    photograph("branches")
    assert len(every("[data-branch]")) < 50, "only the rows in view are drawn"
    type_into("#moment", os.environ["FORK_AT"])
    type_into("#name", "from-console\n")
    until(lambda: "Created shop/from-console" in text())
    on_top = """
        const [notice, chart] = ["#notice", ".chart"].map((it) => document.querySelector(it));
        const { x, y } = chart.getBoundingClientRect();
        Object.assign(notice, { hidden: false }).style.inset = `${y}px auto auto ${x}px`;
        const found = document.elementFromPoint(x + 20, y + 30);
        notice.style.inset = "";
        return found === notice;
    """
    assert browser.execute_script(on_top), "the chart hides notices"
    type_into("#filter", "from-")
    until(lambda: len(every("[data-branch]")) == 1)
    assert every(".chosen[data-branch=from-console]"), "the chart marks another branch than the next fork's parent"
    click("#copy")
    print(until(lambda: the("#url").get_attribute("value")))
    type_into("#moment", os.environ["FORK_AT"])
    assert not the("#url").is_displayed(), "the head's URL stands under a moment"

    hold_next_reply = """
        const fetchNow = window.fetch;
        window.fetch = async (...request) => {
            window.fetch = fetchNow;
            const content = await (await fetchNow(...request)).json();
            await new Promise((release) => (window.release = release));
            return { ok: true, json: () => content };
        };
    """
    browser.execute_script(hold_next_reply)
    click("#copy")
    until(lambda: browser.execute_script("return !!window.release"))
    click("[data-branch=from-console]")
    browser.execute_script("window.release()")
    assert not the("#url").is_displayed(), "a late URL stands under another choice"

    click("a[href='#/nodes']")
    until(lambda: "acceptor-3" in text() and "too young" in text())
    photograph("nodes")
    # Its one compute has no session, which makes it no part of the host's load.
    until(lambda: re.search(r"^compute-1\t.*\t1$", text(), re.MULTILINE))
    assert not [entry for entry in browser.get_log("browser") if "NaN" in entry["message"]]
    draw_namesakes = """
        const { arrange } = await import(new URL("chart.js", document.querySelector("script[src]").src));
        const born = (day) => ({ created_at: `2020-01-${day}`, moment: `2020-01-${day}` });
        const fork = { name: "fork", id: "f", parent: "parent", parent_id: "p", ...born(15) };
        return arrange([fork, { name: "parent", id: arguments[0], ...born(arguments[1]) }]).map((row) => row.parentRow);
    """
    for day in 10, 20:
        assert browser.execute_script(draw_namesakes, "n", day) == [None, None], "a fork hangs from a namesake"
    assert browser.execute_script(draw_namesakes, "p", 10) == [None, 0], "a fork does not hang from its parent"
    hang = "window.fetch = (_, { signal }) => new Promise((_, fail) => signal?.addEventListener('abort', fail))"
    browser.execute_script(hang)
    until(lambda: "does not answer" in the("#notice").text and "acceptor-3" not in text())
    click("#sign-out")
    the("#token")
