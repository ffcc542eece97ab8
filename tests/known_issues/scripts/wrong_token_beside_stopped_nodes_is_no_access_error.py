"""A client with a wrong token has two addresses, and the node at one is down. See journal 1331."""

from _client import main

import stratus

DETERMINISTIC = True


def find(cluster, _):
    urls = [cluster.nodes[0].url, "http://127.0.0.1:1"]
    try:
        stratus.connect(urls, "stratus_made-up", timeout_s=5)
    except stratus.AccessError:
        return None
    except stratus.UnavailableError:
        return "a wrong token was reported as a cluster that does not answer"


main(find)
