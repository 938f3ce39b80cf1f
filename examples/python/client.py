"""A Tidewater client on grpcio, for Python 3.10 or later. It needs only its depot's receiver, and is for one thread."""

import random
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import grpc
from tidewater.v1.latest_pb2 import GetRequest
from tidewater.v1.latest_pb2_grpc import LatestServiceStub
from tidewater.v1.position_pb2 import Position
from tidewater.v1.submit_pb2 import KeyedCommand, RegisterRequest, SubmitGroupRequest
from tidewater.v1.submit_pb2_grpc import SubmitServiceStub
from tidewater.v1.subscribe_pb2_grpc import SubscribeServiceStub

Values = dict[str, str]
REFUSED = grpc.StatusCode.ABORTED  # Only this attempt is refused, so an earlier one may yet be committed.


def call(method: Callable[[Any], Any], request: Any, *also: grpc.StatusCode) -> Any:
    """Makes a call, and repeats it through an outage, and after these further codes."""
    while True:
        try:
            return method(request)
        except grpc.RpcError as error:
            if error.code() not in (grpc.StatusCode.UNAVAILABLE, *also):
                raise
        time.sleep(0.1)


class Tidewater:
    def __init__(self, credentials: str, receiver: str) -> None:
        pem = Path(credentials).read_bytes()  # authority, key and certificate in one
        options = [
            ("grpc.ssl_target_name_override", "node.tidewater.internal"),
            ("grpc.enable_http_proxy", 0),
            ("grpc.max_reconnect_backoff_ms", 1000),
        ]
        channel = grpc.secure_channel(receiver, grpc.ssl_channel_credentials(pem, pem, pem), options)
        self.latest, self.submit, self.stream = LatestServiceStub(channel), SubmitServiceStub(channel), SubscribeServiceStub(channel)
        self._idle: list[tuple[int, int]] = []  # a client id and its next number, unless a call has failed with it

    def get(self, keys: Sequence[str]) -> tuple[Values, Position]:
        """A current read. Keys without a command are left out."""
        answer = call(self.latest.Get, GetRequest(keys=keys))
        return {command.key: command.data.decode() for command in answer.commands}, answer.position

    def change(self, keys: Sequence[str], decide: Callable[[Values], Values]) -> int | None:
        """Reads some keys, and commits what decide makes of them, unless one has changed meanwhile. Then it begins again.

        Returns the first index, or None if decide wants no change. An empty value deletes its key.
        """
        while True:
            values, position = self.get(keys)
            commands = [KeyedCommand(key=key, data=value.encode()) for key, value in decide(values).items()]
            if not commands:
                return None
            # Under an id and a number, a call that is repeated gets its first verdict.
            client, seq = self._idle.pop() if self._idle else (call(self.submit.Register, RegisterRequest(), REFUSED).client, 1)
            group = SubmitGroupRequest(client=client, seq=seq, commands=commands, unchanged_since=position, check=keys)
            answer = call(self.submit.SubmitGroup, group, REFUSED)
            self._idle.append((client, seq + len(commands)))
            if not answer.HasField("rejected"):
                return int(answer.index)
            time.sleep(0.02 * random.random())  # A key has changed, or the position is too old. A new read mends both.
