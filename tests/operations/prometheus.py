"""A real Prometheus with the shipped configuration and rules, in which a minute lasts a second."""

import json
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from cluster.cases import eventually
from stratus.local import ports

DEPLOY = Path(__file__).parents[2] / "deploy"
RULES = (DEPLOY / "alerts.yml").read_text()
ALERTS = set(re.findall(r"- alert: (\w+)", RULES))


class Prometheus:
    def __init__(self, folder, urls, token, ca):
        folder.mkdir()
        scheme, targets = urls[0].partition(":")[0], [url.partition("//")[2] for url in urls]
        config = (DEPLOY / "prometheus.yml").read_text().replace("15s", "500ms")
        self._address, self.service_address = (
            f"127.0.0.1:{it}" for it in ports.claim(folder, 2, ())
        )
        jobs = iter([targets, [self.service_address]])
        config = re.sub(r"targets: .*", lambda _: f"targets: {json.dumps(next(jobs))}", config)
        (folder / "prometheus.yml").write_text(config.replace("https", scheme))
        (folder / "alerts.yml").write_text(re.sub(r"\b(\d+)m\b", r"\1s", RULES))
        (folder / "prometheus.token").write_text(token)
        (folder / "ca.pem").write_text(Path(ca).read_text())
        self._folder = folder

    def __enter__(self):
        words = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        words += [f"--web.listen-address={self._address}", "--log.level=warn"]
        self._process = subprocess.Popen(words, cwd=self._folder)
        eventually(lambda: self.query('min(up{job="stratus"}) == 1'))
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()

    def query(self, expression):
        """The labels of each series that `expression` gives now."""
        assert self._process.poll() is None
        url = f"http://{self._address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            with urllib.request.urlopen(url) as response:
                return [series["metric"] for series in json.load(response)["data"]["result"]]
        except urllib.error.URLError:
            return []

    def ever_fired(self):
        fired = self.query('max_over_time(ALERTS{alertstate="firing"}[1h])')
        return {labels["alertname"] for labels in fired}

    def firing_times(self, name):
        """The Unix time of each evaluation at which the alert was firing."""
        samples = f'ALERTS{{alertstate="firing", alertname="{name}"}}[1h]'
        url = f"http://{self._address}/api/v1/query?{urllib.parse.urlencode({'query': samples})}"
        with urllib.request.urlopen(url) as response:
            result = json.load(response)["data"]["result"]
        return [at for series in result for at, _ in series["values"]]

    def await_alert(self, name):
        eventually(lambda: self.query(f'ALERTS{{alertstate="firing", alertname="{name}"}}'), 120)
