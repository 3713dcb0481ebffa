"""A study's table."""

import csv


def rows_of(study):
    return list(csv.DictReader((study.dir / "runs.csv").open()))
