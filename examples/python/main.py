"""A depot and a dispatcher, for the local cluster that `tidewater dev --dir DIR` runs."""

import argparse
import json
import os
import sys
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from client import Cores, Receivers, Session

NAME = "gates"  # of the subscription, and of the session


def depot(receivers: Receivers, prefix: str, current: bool) -> None:
    goal = receivers.read_index() if current else None
    if goal and goal.index == 1:
        return
    # A single look takes no name, or await would miss it as a worker that has gone.
    for commands, position in receivers.subscribe("" if current else NAME, [prefix]):
        for command in commands:
            print(command.index, command.sender, command.key, command.data.decode(errors="replace"), flush=True)
        if goal and position.epoch > goal.epoch_at(position):
            goal = receivers.read_index()
        if goal and position.epoch == goal.epoch_at(position) and position.index >= goal.index:
            return


def store_committed(session: Session, receipts: Path, key: str, orders: Sequence[str]) -> None:
    """Stores no order before it is committed, since another run may take its number."""
    draft = receipts.with_suffix(f".{os.getpid()}")
    draft.write_text(json.dumps([[key, order] for order in orders[: session.last_seq]]))
    draft.replace(receipts)


def begins_with_committed(session: Session, receipts: Path, key: str, orders: Sequence[str]) -> bool:
    """Asks the cores. For orders that they no longer recall, it goes by the receipts."""
    stored = json.loads(receipts.read_text()) if receipts.exists() else []
    for seq, order in enumerate(orders[: session.last_seq], 1):
        same = session.has(seq, key, order.encode())
        if same is None and seq > len(stored):
            sys.exit(f"the cores no longer recall order {seq}: end the session {NAME}, and give only the new orders")
        if same is False or (same is None and stored[seq - 1] != [key, order]):
            return False
    return len(orders) >= session.last_seq


def dispatch(cores: Cores, folder: Path, key: str, orders: Sequence[str]) -> None:
    session = Session(cores, NAME)
    receipts = folder / f"{NAME}-{session.id}.json"
    if not begins_with_committed(session, receipts, key, orders):
        sys.exit(
            f"the session has other orders: give its {session.last_seq} first, under their key, "
            f"or end it with `tidewater submit --end-session {NAME}`"
        )
    store_committed(session, receipts, key, orders)
    for order in orders[session.last_seq :]:
        print(session.submit(key, order.encode()), flush=True)
        store_committed(session, receipts, key, orders)
    # An earlier run may have committed the last order. A read index is no less than its index.
    arrival = cores.await_applied(cores.read_index().index - 1, NAME, seconds=30, declared=True)
    if not arrival.applied:
        sys.exit("\n".join(f"{straggler.receiver} is {straggler.reason}" for straggler in arrival.stragglers))
    print("depots that have applied it:", arrival.expected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parts = parser.add_subparsers(dest="part", required=True)
    part = parts.add_parser("depot", help="print the commands under a prefix")
    part.add_argument("prefix")
    part.add_argument("--current", action="store_true", help="stop after all that was acknowledged by now")
    part = parts.add_parser("dispatch", help="submit the orders that follow those of earlier runs, and await them")
    part.add_argument("key")
    part.add_argument("orders", nargs="+")
    args = parser.parse_args()

    nodes = json.loads((args.dir / "nodes.json").read_text())
    credentials = args.dir / "credentials" / "client.pem"

    def addresses(role: str) -> list[str]:
        return [node["api"].removeprefix("https://") for node in nodes if node["role"] == role]

    if args.part == "depot":
        with closing(Receivers(credentials, addresses("receiver"))) as receivers:
            depot(receivers, args.prefix, args.current)
    else:
        with closing(Cores(credentials, addresses("core"))) as cores:
            dispatch(cores, args.dir, args.key, args.orders)


if __name__ == "__main__":
    main()
    # grpcio's threads outlive its channels, and now and then crash while an ordinary exit tears down the C libraries.
    sys.stdout.flush()
    os._exit(0)
