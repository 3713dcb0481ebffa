"""A run's digest, as a second reader works it out."""

import json

from checker.tapes import Segment, digest_of, whole_segments


def digest_by_the_docs(run):
    tapes = [tape.read_bytes() for tape in run.dir.glob("records/*.tape")]
    segments = [Segment(whole) for tape in tapes for _, _, whole in whole_segments(tape)]
    end = json.loads((run.dir / "records/manifest.json").read_text())["end_ns"]
    return digest_of(segments, run.summary["guests"], end)
