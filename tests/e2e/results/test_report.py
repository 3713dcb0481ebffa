"""The report, in a real browser."""

import csv
import random

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select

from support.harness import SCENARIOS, wait_for
from support.verdicts import checked

MIXED = SCENARIOS / "mixed_traffic.yaml"


class Browser:
    def __init__(self, simclock):
        self.simclock = simclock
        options = webdriver.ChromeOptions()
        # Chromium's sandbox needs namespaces that containers lack, and it only opens our own page.
        for argument in ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1300,900"]:
            options.add_argument(argument)
        options.add_experimental_option("prefs", {"download.default_directory": str(simclock.folder)})
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)

    def open_report(self, run, status=0):
        done, page = self.simclock("report", run.dir, status=status), str(run.dir / "report.html")
        assert page in done.stderr if status else done.stdout.strip() == page
        self.driver.get((run.dir / "report.html").as_uri())
        # A script's error is logged, and so is any attempt to fetch something.
        assert self.driver.get_log("browser") == []

    def text(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector).text

    def all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def chart(self, title):
        """What Chart.js drew, as {label: [(x, y)]}."""
        script = """const chart = Chart.getChart(document.querySelector(`canvas[aria-label="${arguments[0]}"]`));
                    return Object.fromEntries(chart.data.datasets.map(set => [set.label, set.data.map(p => [p.x, p.y])]))"""
        return self.driver.execute_script(script, title)

    def click(self, card, button):
        self.driver.find_element(By.XPATH, f"//h3[.='{card}']/../button[.='{button}']").click()


@pytest.fixture
def browser(simclock):
    browser = Browser(simclock)
    yield browser
    browser.driver.quit()


def test_the_pages_figures_match_the_run(simclock, browser):
    run = simclock.run(MIXED, hosts=2, set="trace=full")
    browser.open_report(run)
    sections = [heading.text for heading in browser.all("h2")]
    assert sections == ["Outcome", "Usage", "Traffic", "Links", "Trust", "Speed", "Topology", "Guests"]
    assert browser.all("#verdict.bad") == [] and run.digest in browser.text("#trust")
    assert [badge.text for badge in browser.all("#trust .badge")] == ["held"] * 5 + ["ok"] * 8
    assert "Partition: pinger | db" in browser.text("#events")

    least = [(x, y) for x, y in browser.chart("Round trips")["least"] if y]
    assert min(y for x, y in least if x < 2.4) == pytest.approx(0.010, rel=0.03)
    assert min(y for x, y in least if x > 2.6) == pytest.approx(0.004, rel=0.06)
    assert max(y for _, y in browser.chart("Use of the busiest links")["west → east"]) > 0.8

    browser.click("Drops", "CSV")
    saved = simclock.folder / "drops.csv"
    wait_for(lambda: saved.exists() and saved.stat().st_size, "the download")
    rows = list(csv.DictReader(saved.open()))
    drops = sum(int(row[cause]) for row in rows for cause in ["loss", "queue_full", "partition"])
    assert drops == run.summary["packets"]["dropped"]
    browser.click("Drops", "Log")
    assert browser.driver.get_log("browser") == []

    links = {(row["from"], row["to"]): row for row in csv.DictReader((run.dir / "links.csv").open())}
    assert int(links["west", "east"]["drops"]) > 0 and int(links["west", "east"]["peak_queue_bytes"]) > 20_000


def test_the_first_screen_has_the_checks_the_metrics_and_what_was_under_strain(simclock, browser):
    saver = "for i in 1 2 3 4 5 6; do echo x > log; sync log; echo took $i; sleep 0.25; done"
    guests = {"idle": {"count": 120, "run": "true"}, "db": {"run": ["sh", "-c", saver], "disk": {"spread": 0}}}
    events = [{"at": "450ms", "guest": "db", "set": {"disk": {"fsync": "590ms"}}, "for": "200ms"}]
    metrics = {"took": {"from": "db", "match": "took (.)", "reduce": "max"}}
    checks = {"began": {"metric": "took", "at_least": 1}, "quick": {"metric": "took", "at_most": 5}}
    run = simclock.run(
        {"duration": "9s", "guests": guests, "events": events, "metrics": metrics, "checks": checks}, status=1
    )
    browser.open_report(run)
    assert browser.text("#outcome").startswith("Outcome\nThe experiment failed 1 of 2 checks\nfailed quick: ")
    assert browser.text("#metrics").split() == ["took", "6"]
    assert "simclock profile DIR db --from 0.5s --until 1.1s --off-cpu" in browser.text("#outcome")
    assert [(round(x, 1), y) for x, y in browser.chart("took")["took"]][:3] == [(0, 1), (0.2, 2), (1.1, 3)]
    assert [y for _, y in browser.chart("Waits for the disk")["db"][6:10]] == pytest.approx([1] * 4)

    rows = run.trace("db", "usage")
    assert len(browser.chart("CPU use")) == 6
    assert browser.chart("Memory")["db"][8][1] == next(row for row in rows if row["time_ns"] == 8e8)["memory_bytes"]
    Select(browser.all("#whose")[0]).select_by_visible_text("The mean of each large group")
    used = sum(row["cpu_ns"] for row in run.trace("idle", "usage"))
    assert browser.chart("CPU use")["idle"][0][1] == pytest.approx(used / 120 / 1e8)
    assert browser.driver.get_log("browser") == []


def test_an_inconclusive_check_is_not_shown_as_failed(simclock, browser):
    scenario = checked({"c": {"run": "sleep {{seed}}"}}, {"at": "1500ms", "kill": "c"})
    browser.open_report(simclock.run(scenario, seed=2, status=1))
    assert browser.text("#checks").startswith("The experiment is inconclusive in 1 of 1 check\ninconclusive safe: ")
    browser.open_report(simclock.run(scenario, seeds="1..2", status=1))
    assert "safe was inconclusive in 1 of 2 runs" in browser.text("body")
    assert {badge.text for badge in browser.all(".badge.bad")} == {"inconclusive"}


def test_output_and_names_stay_text(simclock, browser):
    (simclock.folder / "odd.gml").write_text(
        'graph [ node [ id 0 label "<b>x</b>, y" ] node [ id 1 label "z" ] edge [ source 0 target 1 ] ]'
    )
    printed = "</script><img src=x onerror=alert(1)><!--"
    guests = {
        "a": {"at": "net.0", "run": ["printf", printed + r"\377"]},
        "b": {"at": "net.1", "run": "ping -c 1 a"},
    }
    run = simclock.run({"duration": "1s", "network": {"fabrics": {"net": {"file": "odd.gml"}}}, "guests": guests})
    browser.open_report(run)
    assert printed in browser.text("#output")
    assert "net.<b>x</b>, y" in browser.text(".map")
    assert browser.all("img, b") == []
    assert "net.<b>x</b>, y" in {row["from"] for row in csv.DictReader((run.dir / "links.csv").open())}
    browser.all("tr.clickable")[1].click()
    assert "1 packets transmitted" in browser.text("#output")


def test_failed_untraced_and_damaged_runs_say_so(simclock, browser):
    browser.open_report(simclock.run("{duration: 1s, trace: off, guests: {a: {run: /bin/false}}}", status=1))
    assert "The run failed" in browser.text("#verdict.bad")
    assert "trace: off" in browser.text("#traffic")

    run = simclock.run(MIXED)
    next((run.dir / "records").glob("*.tape")).write_bytes(b"")
    browser.open_report(run, status=1)
    assert "Do not trust these results" in browser.text("#verdict.bad")
    assert [heading.text for heading in browser.all("h2")] == ["Outcome", "Trust", "Speed"]


def irregular_graph(routers):
    choose = random.Random(1).randrange
    nodes = [f"node [ id {node} ]" for node in range(routers)]
    ends = [(node, choose(max(node - 40, 0), node)) for node in range(1, routers) for _ in range(2)]
    return "graph [\n" + "\n".join(nodes + [f"edge [ source {a} target {b} ]" for a, b in set(ends)]) + "\n]"


@pytest.mark.parametrize(
    "network, dots, kind",
    [
        ({"fabrics": {"net": {"fat_tree": 80}}}, 81, "pod"),
        ({"fabrics": {"net": {"file": "large.gml"}}}, 80, "region"),
    ],
)
def test_the_map_of_eight_thousand_routers_is_readable(simclock, browser, network, dots, kind):
    (simclock.folder / "large.gml").write_text(irregular_graph(8000))
    guests = {"g": {"count": 8, "at": "net", "run": "ping -c 1 g{{(index + 3) % count}}"}}
    browser.open_report(simclock.run({"duration": "1s", "network": network | {"long_paths": True}, "guests": guests}))
    assert "8,000 routers" in browser.text("#topology") and f"Each dot is a {kind}" in browser.text("#topology")
    assert len(browser.all(".map circle")) == dots
    script = "return [...document.querySelectorAll('.map text[display=inline]')].map(text => text.getBBox()).map(b => [b.x, b.y, b.width])"
    labels = browser.driver.execute_script(script)
    assert len(labels) > dots / 2
    for index, (x, y, width) in enumerate(labels):
        for other_x, other_y, other_width in labels[:index]:
            assert abs(y - other_y) > 10 or x + width < other_x + 4 or other_x + other_width < x + 4


def test_a_studys_page_plots_any_metric_against_any_key_with_the_spread_over_seeds(simclock, browser):
    scenario = """
        duration: 1s
        vars: {n: 1, label: a}
        guests: {g: {run: "echo {{n * 10 + seed}} {{n}}", env: {LABEL: "{{label}}"}}}
        metrics: {sum: {match: '^(\\d+)'}, "<b>n</b>": {match: '(\\d+)$'}}
    """
    study = simclock.run(scenario, vary=["vars.n=1,3", "vars.label=</script>,b"], seeds="1,2,6", cores=1)
    browser.open_report(study)
    plot = browser.chart("Plot")
    assert plot["vars.label=</script>"] == plot["vars.label=b"] == [[1, 12], [3, 32]]
    assert (plot["vars.label=b, least"], plot["vars.label=b, most"]) == ([[1, 11], [3, 31]], [[1, 16], [3, 36]])
    assert len(plot["vars.label=b, each run"]) == 6

    Select(browser.all("#figure")[0]).select_by_visible_text("<b>n</b>")
    Select(browser.all("#key")[0]).select_by_visible_text("vars.label")
    assert browser.chart("Plot")["vars.n=3"] == [["</script>", 3], ["b", 3]]
    assert "vars.n=3 b 3 3 3 3" in browser.text("#spread")
    assert "12 runs, of which 12 completed" in browser.text("#runs")
    assert browser.driver.get_log("browser") == []


def test_no_line_joins_seeds(simclock, browser):
    scenario = """
        duration: 1s
        vars: {n: 1}
        guests: {g: {run: "echo {{n}}"}}
        metrics: {n: {match: '(.)'}}
    """
    chart = """Chart.getChart(document.querySelector('canvas[aria-label="Plot"]'))"""
    browser.open_report(simclock.run(scenario, vary=["vars.n=1,2", "seed=1,2"], cores=1))
    for key, has_lines in [("vars.n", True), ("seed", False)]:
        Select(browser.all("#key")[0]).select_by_visible_text(key)
        assert (
            browser.driver.execute_script(f"return {chart}.data.datasets.some(s => s.showLine !== false)") == has_lines
        )


def test_a_studys_plot_joins_its_points_in_order_though_a_run_failed(simclock, browser):
    scenario = """
        duration: 1s
        vars: {n: 1}
        guests: {g: {run: [sh, -c, "echo {{n}}; test {{seed}}{{n}} != 12"]}}
        metrics: {n: {match: '(.)'}}
    """
    browser.open_report(simclock.run(scenario, vary=["seed=1,2", "vars.n=1..3"], cores=1, status=1))
    assert browser.chart("Plot")["n"] == [[1, 1], [2, 2], [3, 3]]


@pytest.mark.parametrize("time", [{"at": "500ms"}, {"when": {"printed": "up", "by": "y"}, "delay": "399ms"}])
def test_a_links_use_includes_background_traffic(simclock, browser, time):
    network = {
        "routers": ["a", "b", "c"],
        "links": [{"between": ends, "bandwidth": "1Gbps", "queue": "2MB"} for ends in (["a", "b"], ["b", "c"])],
        "background": [
            {"between": ["a", "b"], "rate": "1030Mbps", "one_way": True},
            {"between": ["b", "c"], "rate": "300Mbps", "one_way": True, "start": "200ms", "stop": "850ms"},
        ],
    }
    events = [{**time, "link": ["b", "c"], "set": {"bandwidth": "500Mbps"}}]
    guests = {"x": {"at": "a", "run": "ping -i 0.01 -q y", "expect": "running"}, "y": {"at": "b", "run": "echo up"}}
    run = simclock.run({"duration": "2s", "end_early": False, "network": network, "guests": guests, "events": events})
    browser.open_report(run)
    uses = {row["from"] + row["to"]: float(row["peak_use"]) for row in csv.DictReader((run.dir / "links.csv").open())}
    assert (uses["ab"], uses["bc"]) == (1, 0.6) and uses["ba"] < 0.001 and "cb" not in uses
    over_time = [round(use, 2) for _, use in browser.chart("Use of the busiest links")["b → c"]]
    assert over_time[:10] == [0, 0, 0.3, 0.3, 0.3, 0.6, 0.6, 0.6, 0.3, 0]
    assert "includes background traffic" in browser.text("body")
