#pragma once

// The one table of what a CPU may have. Guests' `cpuid` and /proc/cpuinfo, what a host needs, and which hosts are of
// one kind all follow from it.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cpu/cpuid.h"

namespace simclock::cpu {

// By Linux's names for them.
using FeatureNames = std::vector<std::string_view>;

FeatureNames announced_features();
// The bits that stand for those in one answer of `cpuid`.
CpuidAnswer announced_bits(uint32_t leaf, uint32_t subleaf = 0);

// Those that guests are told of, and that this CPU could not run.
FeatureNames lacking_features(const Cpuid& cpuid);
// Those that it has besides. A program finds them by trying, or from `cpuid` under `cpu: measured`.
FeatureNames further_features(const Cpuid& cpuid);

// Why this host's CPU cannot run guests, if so.
std::optional<std::string> find_defect();

}  // namespace simclock::cpu
