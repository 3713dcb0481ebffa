"""For tests that use the widest vectors that this machine has."""

from pathlib import Path

FLAGS = set(Path("/proc/cpuinfo").read_text().split())
HAS_AVX_512 = "avx512f" in FLAGS
WIDEST_VECTORS = "-mavx512f" if HAS_AVX_512 else "-mavx2"
RARE_STORES = [f"-m{name}" for name in ["clzero", "movdiri", "movdir64b"] if name in FLAGS]
