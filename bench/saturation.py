"""How long a report or a vote waits on a link that data has filled. This needs root.

cargo build --release -p stratus-rpc --example saturate
python -m bench.saturation --link-mb-s 40 --connections 50
"""

import argparse
import contextlib
import subprocess
import tempfile

from bench import links

_SERVER, _CALLER = "198.18.0.1", "198.18.0.2"


def measure(args: argparse.Namespace, *, has_priorities: bool) -> str:
    """One JSON line, with the data's rate and the small calls' round trips."""
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        switch, server, caller = (
            stack.enter_context(links.namespace(name)) for name in ("switch", "server", "caller")
        )
        links.call(f"ip -n {switch} link add name switch up type bridge")
        for host, ip, port in ((server, _SERVER, "port0"), (caller, _CALLER, "port1")):
            links.connect(host, ip, switch, port, args.link_mb_s * 1e6)
            for namespace, device in ((host, "eth0"), (switch, port)) if has_priorities else ():
                links.call(f"tc -n {namespace} qdisc add dev {device} parent 1:1 pfifo_fast")
        address = f"{_SERVER}:7000"
        serve = ["ip", "netns", "exec", server, args.program, "serve", folder, address]
        process = stack.enter_context(subprocess.Popen(serve, stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        if not (process.stdout and process.stdout.readline()):
            raise SystemExit("the server did not start")
        call = ["ip", "netns", "exec", caller, args.program, "call", folder, address]
        call += [str(args.connections), str(args.seconds)]
        return subprocess.check_output(call, text=True).strip()


def main() -> None:
    """Measures a queue that ignores priorities, and then one that heeds them."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-mb-s", type=float, default=40)
    parser.add_argument("--connections", type=int, default=50)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--program", default="target/release/examples/saturate")
    args = parser.parse_args()
    print("one queue:", measure(args, has_priorities=False))
    print("priorities:", measure(args, has_priorities=True))


if __name__ == "__main__":
    main()
