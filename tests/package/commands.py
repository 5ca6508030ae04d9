import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
