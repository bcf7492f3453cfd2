#!/usr/bin/env python3
"""A wallet signer on `ramvault serve`. Any number of these may spend from one wallet at once.

Needs the package `cryptography`. Its wallets are JSON, and so not those of the Rust example.
"""

import argparse
import json
import sys
from dataclasses import asdict, dataclass, field

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ramvault import OutcomeUnknownError, Sector, Version, Volume, VolumeError

# With addresses of MAX_ADDRESS_BYTES, this many receipts fit in a sector.
MAX_RECEIPTS = 24
MAX_ADDRESS_BYTES = 64
MAX_ATTEMPTS = 5


class RefusedError(Exception):
    """This attempt spent nothing."""


@dataclass(frozen=True)
class Payment:
    # Greater for each new payment from a wallet, and the same for each retry.
    idempotency_key: int
    amount: int
    to: str


@dataclass
class Wallet:
    seed: str = field(repr=False)
    balance: int
    counter: int = 0
    # The fields of each payment and then its counter, for the highest idempotency keys.
    receipts: list[tuple[int, int, str, int]] = field(default_factory=list)

    def encode(self) -> bytes:
        return json.dumps(asdict(self)).encode()

    def assign_counter(self, payment: Payment) -> int:
        """Debits `payment` unless it has a receipt, and returns its counter."""
        for key, amount, to, counter in self.receipts:
            if key == payment.idempotency_key:
                if Payment(key, amount, to) != payment:
                    raise RefusedError(f"idempotency key {key} belongs to another payment")
                return counter
        # Its receipt may have been dropped, so paying it could pay twice.
        if len(self.receipts) == MAX_RECEIPTS and payment.idempotency_key < self.receipts[0][0]:
            raise RefusedError(
                f"idempotency key {payment.idempotency_key} is older than the last {MAX_RECEIPTS}"
            )
        if not 0 < payment.amount <= self.balance:
            raise RefusedError(f"amount is {payment.amount}, expected 1 to the balance of {self.balance}")
        if len(json.dumps(payment.to)) > MAX_ADDRESS_BYTES + len('""'):
            raise RefusedError(f"the address exceeds {MAX_ADDRESS_BYTES} bytes")
        self.balance -= payment.amount
        self.counter += 1
        receipt = (payment.idempotency_key, payment.amount, payment.to, self.counter)
        self.receipts = sorted([*self.receipts, receipt], key=lambda receipt: receipt[0])[-MAX_RECEIPTS:]
        return self.counter


def decode_wallet(sector: Sector) -> Wallet:
    try:
        return Wallet(**json.loads((sector.data or b"").rstrip(b"\0")))
    except (ValueError, TypeError):
        raise RefusedError("the sector does not hold a wallet") from None


def create_wallet(volume: Volume, index: int, balance: int) -> dict[str, object]:
    key = Ed25519PrivateKey.generate()
    volume.write_if(index, Version(), Wallet(key.private_bytes_raw().hex(), balance).encode())
    return {"public_key": key.public_key().public_bytes_raw().hex()}


def spend(volume: Volume, index: int, payment: Payment) -> dict[str, object]:
    seed, counter = "", 0

    def debit(sector: Sector) -> bytes:
        nonlocal seed, counter
        wallet = decode_wallet(sector)
        seed, counter = wallet.seed, wallet.assign_counter(payment)
        return wallet.encode()

    # The receipt makes a repetition harmless. An unknown outcome stays the result until an attempt commits.
    unknown_outcome = None
    for attempt in range(1, MAX_ATTEMPTS + 1):
        try:
            volume.update(index, debit)
            break
        except (VolumeError, RefusedError) as error:
            if isinstance(error, OutcomeUnknownError):
                unknown_outcome = error
            may_repeat = error is unknown_outcome or (isinstance(error, VolumeError) and error.is_retryable)
            if not may_repeat or attempt == MAX_ATTEMPTS:
                raise unknown_outcome or error from None
    # Only now is the counter committed.
    message = f"counter {counter}: {json.dumps({'wallet': index, **asdict(payment)})}"
    signature = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed)).sign(message.encode())
    return {"counter": counter, "message": message, "signature": signature.hex()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket")
    parser.add_argument("wallet", type=int)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("create").add_argument("balance", type=int)
    pay = commands.add_parser("pay")
    pay.add_argument("idempotency_key", type=int)
    pay.add_argument("amount", type=int)
    pay.add_argument("to")
    arguments = parser.parse_args()
    try:
        with Volume(arguments.socket) as volume:
            if arguments.command == "create":
                result = create_wallet(volume, arguments.wallet, arguments.balance)
            else:
                payment = Payment(arguments.idempotency_key, arguments.amount, arguments.to)
                result = spend(volume, arguments.wallet, payment)
    except (VolumeError, RefusedError, ValueError) as error:
        sys.exit(f"error: {error}")
    print(json.dumps(result))


if __name__ == "__main__":
    main()
