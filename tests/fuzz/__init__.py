"""`make fuzz`. Each test runs for $STRATUS_FUZZ_S seconds."""

import os

SECONDS = int(os.environ.get("STRATUS_FUZZ_S", "30"))
