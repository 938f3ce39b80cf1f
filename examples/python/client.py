"""A Tidewater client on grpcio, for Python 3.10 or later. README.md says how to generate tidewater.v1."""

import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import grpc
from tidewater.v1 import current_pb2, submit_pb2, subscribe_pb2
from tidewater.v1.current_pb2_grpc import AwaitServiceStub, IndexServiceStub
from tidewater.v1.submit_pb2_grpc import SubmitServiceStub
from tidewater.v1.subscribe_pb2_grpc import SubscribeServiceStub

T = TypeVar("T")

CALL_SECONDS = 5
RETRY_SECONDS = 60
# After this long without word, a node is asked whether it lives.
CHECK_SECONDS = 0.6
MAX_COMMAND_BYTES = 1 << 20
# After these codes, the same call to the next node may succeed.
PASSING = {
    grpc.StatusCode.ABORTED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.INTERNAL,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.UNKNOWN,
}


@dataclass(frozen=True)
class Position:
    """Where a subscription goes on. Store all of it with the effects of the commands before it."""

    index: int = 1
    epoch: int = 0
    proof: str = ""


@dataclass(frozen=True)
class Present:
    """The position after every acknowledged command, and the epochs of the last and the next command."""

    index: int
    epoch: int
    last_epoch: int
    next_epoch: int

    def epoch_at(self, at: Position) -> int:
        """A state is current once it is as far as this position, and has the epoch for its own."""
        if at.index > self.index:
            return self.next_epoch
        return self.epoch if at.epoch > self.last_epoch else self.last_epoch


class Hung(grpc.RpcError):  # type: ignore[misc]
    """A call was given up, since its node answers nothing."""

    def code(self) -> grpc.StatusCode:
        return grpc.StatusCode.UNAVAILABLE


class Nodes:
    """Nodes that stand in for each other. The one that works is kept in front. It is for one thread."""

    def __init__(self, credentials: Path, addresses: Sequence[str], server_name: str) -> None:
        pem = credentials.read_bytes()  # authority, key and certificate in one
        tls = grpc.ssl_channel_credentials(pem, pem, pem)
        options = [
            ("grpc.ssl_target_name_override", server_name),
            ("grpc.enable_http_proxy", 0),
            ("grpc.max_reconnect_backoff_ms", 1000),
            # Pings end a connection that has died. On a thin line, their answers wait behind large commands.
            ("grpc.keepalive_time_ms", 2000),
            ("grpc.keepalive_timeout_ms", 30_000),
            ("grpc.http2.ping_timeout_ms", 30_000),
            ("grpc.http2.max_pings_without_data", 0),
        ]
        self.channels = deque(grpc.secure_channel(address, tls, options) for address in addresses)
        # A second connection to each node tells one that hangs from a call that is slow.
        options.append(("grpc.use_local_subchannel_pool", 1))
        self._spares = {node: grpc.secure_channel(address, tls, options) for node, address in zip(self.channels, addresses)}
        self._failures, self._heard_at = 0, 0.0

    def move_on(self) -> None:
        self.channels.rotate(-1)
        self._failures += 1
        time.sleep(0.1)

    def hear(self) -> None:
        self._failures, self._heard_at = 0, time.monotonic()

    def watch(self, node: grpc.Channel, call: Any) -> None:
        """Returns when a call has ended. It cancels the call if its node hangs, and there is another."""
        # Once all have failed, the fault may be this end's own line, so each round has twice the patience.
        patience = 0.8 * 2 ** min(self._failures // len(self.channels), 4)
        check = self._spares[node].unary_unary("/grpc.health.v1.Health/Check")
        ended = threading.Event()
        call.add_done_callback(lambda _: ended.set())
        began = time.monotonic()
        while not ended.wait(CHECK_SECONDS / 3):
            if len(self.channels) > 1 and time.monotonic() - max(began, self._heard_at) > CHECK_SECONDS:
                if check.future(b"", patience).code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    call.cancel()
                began = time.monotonic()

    def result(self, call: Any) -> Any:
        """Waits for the future of a call to the node in front."""
        self.watch(self.channels[0], call)
        if call.cancelled():
            raise Hung()
        response = call.result()
        self.hear()
        return response

    def call(self, attempt: Callable[[grpc.Channel], T]) -> T:
        """Tries the nodes in turn, for up to RETRY_SECONDS."""
        give_up = time.monotonic() + RETRY_SECONDS
        while True:
            try:
                return attempt(self.channels[0])
            except grpc.RpcError as error:
                if error.code() not in PASSING or time.monotonic() > give_up:
                    raise
            self.move_on()

    def read_index(self) -> Present:
        request = current_pb2.ReadIndexRequest()
        last: current_pb2.ReadIndexResponse
        last = self.call(lambda node: self.result(IndexServiceStub(node).ReadIndex.future(request, CALL_SECONDS)))
        return Present(last.index + 1, last.epoch, last.last_epoch or last.epoch, last.next_epoch or last.epoch)

    def close(self) -> None:
        for channel in [*self.channels, *self._spares.values()]:
            channel.close()


class Cores(Nodes):
    def __init__(self, credentials: Path, addresses: Sequence[str]) -> None:
        # Only cores hold this name, so no receiver can acknowledge a command in their place.
        super().__init__(credentials, addresses, "core.tidewater.internal")

    def await_applied(
        self, index: int, name: str, zone: str = "", seconds: int = 10, declared: bool = False
    ) -> current_pb2.AwaitResponse:
        """Waits until a named subscription has applied an index at every depot, or else returns the stragglers."""
        request = current_pb2.AwaitRequest(index=index, name=name, zone=zone, timeout_ms=1000 * seconds, declared=declared)
        response: current_pb2.AwaitResponse
        response = self.call(lambda core: self.result(AwaitServiceStub(core).Await.future(request, seconds + CALL_SECONDS)))
        return response


class Session:
    """Commits each of its commands once, also across crashes. Opening it shuts out its earlier processes.

    Store id, and give it the next time. The first last_seq commands are committed: submit those after them.
    If the input may have changed since, ask has() before you skip a command.
    """

    def __init__(self, cores: Cores, name: str, stored_id: int = 0) -> None:
        def open_at(core: grpc.Channel) -> submit_pb2.OpenResponse:
            service = SubmitServiceStub(core)
            prepared = cores.result(service.Prepare.future(submit_pb2.OpenRequest(session=name, client=stored_id), CALL_SECONDS))
            response: submit_pb2.OpenResponse = cores.result(service.Open.future(prepared, CALL_SECONDS))
            return response

        opened = cores.call(open_at)
        self.id, self.last_seq = opened.client, opened.last_seq
        self._cores, self._turn, self._failed = cores, opened.turn, False

    def has(self, seq: int, key: str, data: bytes) -> bool | None:
        """Tells whether a committed number has this command, or returns None if the cores no longer know."""
        if not 1 <= seq <= self.last_seq:
            return False
        try:
            self._send(0, seq, key, data)  # a repeat commits nothing, and without a turn only other bytes conflict
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.OUT_OF_RANGE:
                return None
            if error.code() != grpc.StatusCode.ALREADY_EXISTS:
                raise
            return False
        return True

    def submit(self, key: str, data: bytes) -> int:
        """Returns the command's index. After an RpcError, open the session again to learn whether it was committed."""
        if len(data) > MAX_COMMAND_BYTES:
            raise ValueError("a command is at most 1 MiB")
        if self._failed:
            raise RuntimeError("an earlier command has failed: open the session again")
        self._failed = True
        index = self._send(self._turn, self.last_seq + 1, key, data)
        self._failed, self.last_seq = False, self.last_seq + 1
        return index

    def _send(self, turn: int, seq: int, key: str, data: bytes) -> int:
        request = submit_pb2.SubmitRequest(client=self.id, turn=turn, seq=seq, key=key, data=data)
        began = time.monotonic()

        def send_to(core: grpc.Channel) -> int:
            # The first attempt allows for a line of 1 Mbit/s, and later ones for ever thinner lines.
            upload_seconds = min(len(data) / 125_000 + 3 * (time.monotonic() - began), len(data) / 5000)
            call = SubmitServiceStub(core).Submit.future(request, CALL_SECONDS + upload_seconds)
            response: submit_pb2.SubmitResponse = self._cores.result(call)
            return response.index

        return self._cores.call(send_to)


class Reporter:
    """Tells one node how far a subscription has got, and never waits for it."""

    def __init__(self, node: grpc.Channel) -> None:
        self._stub = SubscribeServiceStub(node)
        self._thread = ThreadPoolExecutor(max_workers=1)
        self._last: Future[object] | None = None
        self.declared = False  # the worker's own node has said that the cores wait for it
        self.misses_stray = False  # a standby waits for this process until it hears of that

    def _send(self, progress: subscribe_pb2.ReportRequest) -> object:
        response = self._stub.Report(progress, CALL_SECONDS)
        self.declared, self.misses_stray = self.declared or not response.undeclared, progress.subscriber.stray
        return response

    def report(self, who: subscribe_pb2.Subscriber, keys: Sequence[str], at: Position) -> None:
        if self._last is not None and not self._last.cancel() and self._last.done():
            error = self._last.exception()
            if who.worker and isinstance(error, grpc.RpcError) and error.code() == grpc.StatusCode.ABORTED:
                raise error  # a later process has the worker's id
        progress = subscribe_pb2.ReportRequest(subscriber=who, keys=keys or [""], next_index=at.index, epoch=at.epoch)
        self._last = self._thread.submit(self._send, progress)  # the next makes up for a failure


class Receivers(Nodes):
    """The first address is that of the depot's own receiver."""

    def __init__(self, credentials: Path, addresses: Sequence[str]) -> None:
        super().__init__(credentials, addresses, "node.tidewater.internal")
        self._own = self.channels[0]

    def subscribe(
        self, name: str, keys: Sequence[str] = (), at: Position = Position(), worker: str = ""
    ) -> Iterator[tuple[Sequence[subscribe_pb2.Command], Position]]:
        """Yields the commands under some prefixes, or all, and the position after them, without end.

        It yields no commands where the position has only passed others, or has a new epoch. For status and await,
        they count as applied when the loop goes on. Each of a depot's several workers of one name gives its own id.
        """
        instance, began = secrets.randbits(64), time.monotonic()
        reporters = {node: Reporter(node) for node in self.channels}

        def who(node: grpc.Channel) -> subscribe_pb2.Subscriber:
            guest = node is not self._own
            stray = guest and bool(name) and not reporters[self._own].declared
            reporters[node].misses_stray |= stray
            age_ms = int((time.monotonic() - began) * 1000) + 1  # 0 would say nothing
            return subscribe_pb2.Subscriber(
                name=name, worker=worker, instance=instance, age_ms=age_ms, guest=guest, stray=stray
            )

        stalls = 0  # at this position
        while True:
            node = self.channels[0]
            request = subscribe_pb2.SubscribeRequest(
                from_index=at.index, epoch=at.epoch, proof=at.proof, keys=keys, subscriber=who(node)
            )
            responses = SubscribeServiceStub(node).Subscribe(request)
            threading.Thread(target=self.watch, args=(node, responses), daemon=True).start()
            response: subscribe_pb2.SubscribeResponse
            try:
                for response in responses:
                    self.hear()
                    # A stale node is cut off or stalled, so another may have more. Once all have stalled,
                    # the cause may be thin lines, on which to leave only starts a large command over.
                    # So each stay is then twice as long as the last.
                    stalls += response.stalled
                    stays = response.stalled and stalls > len(self.channels) and stalls.bit_count() > 1
                    waits = len(self.channels) == 1 or stays
                    if response.stale and not waits:
                        break
                    if response.next_index or response.commands or response.epoch not in (0, at.epoch):
                        index = response.next_index or max(at.index, 1) + len(response.commands)
                        stalls = 0 if index > at.index else stalls
                        at = Position(index, response.epoch, response.proof)
                        yield response.commands, at
                    for other, reporter in reporters.items():
                        if other in (node, self._own) or (reporter.misses_stray and reporters[self._own].declared):
                            reporter.report(who(other), keys, at)
            except grpc.RpcError as error:
                if error.code() not in PASSING or (worker and error.code() == grpc.StatusCode.ABORTED):
                    raise
            finally:
                responses.cancel()
            self.move_on()
