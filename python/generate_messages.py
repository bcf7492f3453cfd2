"""A build hook that compiles the .proto file, and adds it and its messages to the wheel."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class MessageHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.output_directory = Path(tempfile.mkdtemp())
        shutil.copytree(Path(self.root, "proto"), self.output_directory, dirs_exist_ok=True)
        options = ["--proto_path=.", "--python_out=.", "--pyi_out=.", "ramvault/v1/volume.proto"]
        subprocess.run(
            [sys.executable, "-m", "grpc_tools.protoc", *options], cwd=self.output_directory, check=True
        )
        build_data["force_include"][str(self.output_directory / "ramvault/v1")] = "ramvault/v1"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        shutil.rmtree(self.output_directory)
