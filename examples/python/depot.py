"""Usage: depot.py CREDENTIALS RECEIVER PREFIX DATABASE

Keeps the latest command of each key under a prefix in a table of SQLite. The rows and the position change in one
transaction, so it may be killed at any time. It is the worker "depot", for `tidewater await --name depot`.
"""

import secrets
import sqlite3
import sys
from collections.abc import Iterable

import grpc
from client import Tidewater, call
from tidewater.v1.latest_pb2 import ListRequest
from tidewater.v1.subscribe_pb2 import Command, ReadRequest, Subscriber

credentials, receiver, prefix, path = sys.argv[1:]
tidewater, me = Tidewater(credentials, receiver), Subscriber(name="depot", instance=secrets.randbits(64))
db = sqlite3.connect(path)
db.executescript("""
    pragma journal_mode = wal;
    create table if not exists latest (key text primary key, data blob);
    create table if not exists position (one integer primary key, from_index integer, epoch integer, proof text);
""")


def apply(commands: Iterable[Command], from_index: int, epoch: int, proof: str) -> None:
    for command in commands:
        if command.data:
            db.execute("replace into latest values (?, ?)", (command.key, command.data))
        else:
            db.execute("delete from latest where key = ?", (command.key,))
    db.execute("replace into position values (1, ?, ?, ?)", (from_index, epoch, proof))


def load() -> None:
    """Replaces the table by the receiver's listing. Reading on from its position mends what changes meanwhile."""
    with db:
        db.execute("delete from latest")
        request = ListRequest(prefix=prefix)
        while True:
            try:
                page = call(tidewater.latest.List, request, grpc.StatusCode.RESOURCE_EXHAUSTED)
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.ABORTED:
                    raise
                db.execute("delete from latest")  # The receiver has restarted, so begin again.
                request.page = ""
                continue
            apply(page.commands, page.position.from_index, page.position.epoch, page.position.proof)
            if not page.next_page:
                return
            request.page = page.next_page


def read_on(from_index: int, epoch: int, proof: str) -> None:
    """Applies a page, which never ends within a group. Asking for it says that all before it is applied."""
    page = call(tidewater.stream.Read, ReadRequest(from_index=from_index, epoch=epoch, proof=proof, keys=[prefix], subscriber=me))
    if page.next_index > from_index:
        with db:
            apply(page.commands, page.next_index, page.epoch, page.proof)


while True:
    position = db.execute("select from_index, epoch, proof from position").fetchone()
    if position is None:
        load()
        continue
    try:
        read_on(*position)
    except grpc.RpcError as error:
        if error.code() not in (grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.FAILED_PRECONDITION):
            raise
        load()  # The next command is trimmed, or a restore has undone some.
