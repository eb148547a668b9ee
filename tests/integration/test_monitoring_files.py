"""The alert rules and the dashboard, with a real Prometheus."""

import json
import re
import subprocess
import urllib.error
import urllib.parse

from local_cluster import PORTS_PER_CLUSTER, REPOSITORY, run_checked, wait_until
from metrics import fetch_url, list_targets
from nbd_io import has_pattern, write_pattern

MONITORING = REPOSITORY / "packaging/monitoring"


def test_alert_rules_pass_their_unit_tests():
    run_checked("promtool", "test", "rules", MONITORING / "alerts-test.yml")
    names = re.findall(r"alert: (\w+)", (MONITORING / "alerts.yml").read_text())
    tested_names = re.findall(r"alertname: (\w+)", (MONITORING / "alerts-test.yml").read_text())
    assert set(names) == set(tested_names)


def test_prometheus_finds_every_metric_and_fires_an_alert(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.create("--device-iops", 100000)
    uri = cluster.create_attached_disk("vm", "1G")
    write_pattern(uri, seed=1)
    assert has_pattern(uri, seed=1)
    address = f"127.0.0.1:{cluster.base_port + PORTS_PER_CLUSTER - 2}"
    config = tmp_path / "prometheus.yml"
    config.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING / "alerts.yml")],
        "scrape_configs": [{"job_name": "petal", "file_sd_configs": [
            {"files": [str(cluster.directory / "metrics-targets.json")]}]}]}))

    def run_query(expression):
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        try:
            return json.loads(fetch_url(url))["data"]["result"]
        except urllib.error.URLError as error:
            # Anything else than a malformed query means that Prometheus is starting.
            assert getattr(error, "code", 503) == 503, expression
            return []

    with subprocess.Popen(["prometheus", f"--config.file={config}",
                           f"--storage.tsdb.path={tmp_path / 'tsdb'}",
                           f"--web.listen-address={address}"]) as prometheus:
        try:
            wait_until(lambda: len(run_query("up == 1")) == len(list_targets(cluster)),
                       "every node is scraped")
            cluster.stop_node("metadata-0")
            cluster.stop_node("storage-0")
            for labels in ('kind="disk_degraded",disk="vm"', 'kind="metadata_server_down"',
                           'affected_node="storage-0",remedy=~".*server remove storage-0.*"'):
                wait_until(lambda: run_query(f"ALERTS{{{labels}}}"), f"{labels} is pending")
            paths = [*MONITORING.iterdir(), REPOSITORY / "docs/monitoring.md"]
            for name in {name for path in paths
                         for name in re.findall(r"\bpetal_\w+", path.read_text())}:
                assert run_query(f'{{__name__=~"{name}(_bucket)?"}}'), f"{name} does not exist"
            for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
                for target in panel["targets"]:
                    expression = target["expr"].replace("$__rate_interval", "1m")
                    wait_until(lambda: run_query(expression), f"{expression} has data")
        finally:
            prometheus.kill()
