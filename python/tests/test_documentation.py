"""Runs the example of docs/serve.md as pasted. The other pages' examples run in the Rust tests."""

import re
import subprocess
from pathlib import Path

from conftest import TIMEOUT_S

PAGE_PATH = Path(__file__).parents[2] / "docs/serve.md"


def test_the_documented_example_increments_a_counter(tmp_path: Path) -> None:
    installation, example = re.findall(r"^```sh\n(.*?)^```$", PAGE_PATH.read_text(), re.DOTALL | re.MULTILINE)
    assert installation.startswith("pip install ./python")
    try:
        output = subprocess.check_output(
            ["bash", "-euc", example], cwd=tmp_path, text=True, timeout=TIMEOUT_S
        )
    finally:
        subprocess.run(["ramvault", "down", "--yes", "--force"], cwd=tmp_path, check=False)
    assert "counter: 1\n" in output
