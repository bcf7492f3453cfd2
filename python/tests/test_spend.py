"""The example signer, in several processes."""

import itertools
import json
import multiprocessing
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

import spend
from conftest import TIMEOUT_S, Cluster
from ramvault import Volume, VolumeError

BALANCE = 1_000_000


def run_worker(socket_path: Path, name: str, stop_path: Path) -> list[object]:
    """Returns the counters that it has released."""
    counters = []
    with Volume(socket_path, timeout=TIMEOUT_S) as volume:
        while not stop_path.exists():
            try:
                counters.append(spend.spend(volume, 7, spend.Payment(time.time_ns(), 1, name))["counter"])
            except (VolumeError, spend.RefusedError):
                continue
    return counters


def test_two_workers_never_share_a_counter_while_the_server_is_killed(
    cluster: Cluster, volume: Volume
) -> None:
    def wait_for_payments(count: int) -> None:
        deadline, counters = time.monotonic() + TIMEOUT_S, [0]
        while len(counters) < 2 or counters[-1] < counters[1] + count:
            assert time.monotonic() < deadline
            try:
                counters.append(spend.decode_wallet(volume.read(7)).counter)
            except VolumeError as error:
                assert error.is_retryable

    spend.create_wallet(volume, 7, BALANCE)
    stop_path = cluster.directory / "stop"
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as executor:
        workers = [executor.submit(run_worker, cluster.socket_path, name, stop_path) for name in "ab"]
        try:
            for _ in range(5):
                wait_for_payments(100)
                cluster.kill_servers()
                cluster.start_server()
            wait_for_payments(100)
        finally:
            stop_path.touch()
        results = [worker.result() for worker in workers]
    counters, wallet = list(itertools.chain(*results)), spend.decode_wallet(volume.read(7))
    assert all(results) and len(set(counters)) == len(counters)
    # A payment whose outcome stayed unknown has used a counter that nobody has released.
    assert len(counters) <= wallet.counter == BALANCE - wallet.balance


def test_a_repeated_payment_gets_the_same_signature(cluster: Cluster, volume: Volume) -> None:
    def run_example(*arguments: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, spend.__file__, str(cluster.socket_path), "7", *arguments]
        return subprocess.run(command, capture_output=True, text=True)

    public_key = json.loads(run_example("create", "100").stdout)["public_key"]
    assert "conflict" in run_example("create", "100").stderr
    payment = json.loads(run_example("pay", "1", "60", "alice").stdout)
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
    key.verify(bytes.fromhex(payment["signature"]), payment["message"].encode())
    assert json.loads(run_example("pay", "1", "60", "alice").stdout) == payment
    assert "another payment" in run_example("pay", "1", "10", "bob").stderr
    assert "the balance of 40" in run_example("pay", "2", "60", "bob").stderr
