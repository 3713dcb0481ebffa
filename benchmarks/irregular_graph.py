"""Draws a network with no symmetry to exploit: routers scattered over a continent, joined mostly to near ones."""

import math
import random
from pathlib import Path

WIDTH_KM = 4000
NANOSECONDS_A_KM = 5000
LONG_HAUL_SHARE = 0.02


def write_irregular_graph(path: Path, side: int, seed: int) -> None:
    """Writes a connected GML graph of about `side` squared routers, with 1.6 links for each."""
    draw = random.Random(seed)
    count = side * side
    places = [(router % side + draw.random(), router // side + draw.random()) for router in range(count)]
    links = []
    for router in range(1, count):
        earlier = [router - 1] * (router % side > 0) + [router - side] * (router >= side)
        draw.shuffle(earlier)
        links += [(router, other) for other in earlier[: 2 if draw.random() < 0.6 else 1]]
        if draw.random() < LONG_HAUL_SHARE:
            links.append((router, draw.randrange(router)))
    with path.open("w") as file:
        file.write("graph [\n")
        file.writelines(f"node [ id {router} ]\n" for router in range(count))
        for a, b in links:
            latency = round(math.dist(places[a], places[b]) * WIDTH_KM / side * NANOSECONDS_A_KM)
            file.write(f'edge [ source {a} target {b} latency "{latency}ns" ]\n')
        file.write("]\n")
