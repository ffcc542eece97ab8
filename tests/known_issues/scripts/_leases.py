"""What the scripts about leases share."""

import urllib.error
import urllib.request


def ask(cluster, method, path):
    """The status and body of the first node's answer."""
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(cluster.nodes[0].url + path, headers=headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=60) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def pin(cluster, iteration):
    """Pins a commit, and returns the path of its cells."""
    commit = f"/v1/simulations/forecast/iterations/{iteration}"
    status, body = ask(cluster, "POST", f"{commit}/pin")
    assert status == 200, body
    return f"{commit}/cells"
