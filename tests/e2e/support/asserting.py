"""Guests that report as the Antithesis SDKs do."""

import json
import shlex

OUTPUT = "$ANTITHESIS_SDK_LOCAL_OUTPUT"


def report(holds, message="sound", family="always"):
    record = {"assert_type": family, "must_hit": True, "hit": True, "condition": holds, "message": message}
    return json.dumps({"antithesis_assert": record | {"id": message}}, separators=(",", ":")).replace("}}", "} }")


def says(text, ending="\\n"):
    """A shell's command that reports it."""
    return f"printf '%s{ending}' {shlex.quote(text)} >>{OUTPUT}"
