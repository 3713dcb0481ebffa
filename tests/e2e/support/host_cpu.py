"""For tests that use the widest vectors that this machine has."""

from pathlib import Path

HAS_AVX_512 = "avx512f" in Path("/proc/cpuinfo").read_text().split()
WIDEST_VECTORS = "-mavx512f" if HAS_AVX_512 else "-mavx2"
