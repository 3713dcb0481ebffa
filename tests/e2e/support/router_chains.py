"""Guests at the ends of a chain of routers."""


def scenario_of(script, routers, kind="process"):
    """`a` runs the script, and `b` is that many routers away."""
    link = {"between": ["west", "east"], "latency": "2ms", "via": routers - 2, "ecn": "0B"}
    return {
        "duration": "30s",
        "trace": "full",
        "network": {"routers": ["west", "east"], "links": [link]},
        "guests": {
            "a": {"at": "west", "kind": kind, "run": ["sh", "-c", f"sleep 1; {script}; true"]},
            "b": {"at": "east", "kind": kind, "run": "sleep 20"},
        },
    }
