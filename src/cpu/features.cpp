#include "cpu/features.h"

#include <asm/hwcap2.h>
#include <fmt/format.h>
#include <sys/auxv.h>

#include <initializer_list>

namespace simclock::cpu {
namespace {

enum class Role : uint8_t {
  kNeeded,   // Guests are told of it, so every host must have it.
  kAdvice,   // They are told of it, and it is true on any x86-64 host.
  kFurther,  // They are not told of it, but can use it where the host has it.
};

struct Word {
  uint32_t leaf, subleaf;
  uint32_t CpuidAnswer::*part;
};

struct Feature {
  std::string_view name;
  uint32_t bit;
};

struct Row {
  Word word;
  Role role;
  std::initializer_list<Feature> features;
};

// clang-format off
const std::initializer_list<Row> kRows = {
    {{1, 0, &CpuidAnswer::edx}, Role::kAdvice, {{"fpu", 0}, {"vme", 1}, {"de", 2}, {"pse", 3}, {"tsc", 4}, {"msr", 5},
      {"pae", 6}, {"mce", 7}, {"cx8", 8}, {"apic", 9}, {"sep", 11}, {"mtrr", 12}, {"pge", 13}, {"mca", 14},
      {"cmov", 15}, {"pat", 16}, {"pse36", 17}, {"clflush", 19}, {"mmx", 23}, {"fxsr", 24}, {"sse", 25}, {"sse2", 26}}},
    {{kExtendedLeaves + 1, 0, &CpuidAnswer::edx}, Role::kAdvice, {{"syscall", 11}, {"nx", 20}, {"rdtscp", 27},
      {"lm", 29}}},
    {{kExtendedLeaves + 7, 0, &CpuidAnswer::edx}, Role::kAdvice, {{"constant_tsc", 8}, {"nonstop_tsc", 8}}},
    {{1, 0, &CpuidAnswer::ecx}, Role::kNeeded, {{"pni", 0}, {"pclmulqdq", 1}, {"ssse3", 9}, {"fma", 12}, {"cx16", 13},
      {"sse4_1", 19}, {"sse4_2", 20}, {"movbe", 22}, {"popcnt", 23}, {"aes", 25}, {"xsave", 26}, {"avx", 28},
      {"f16c", 29}}},
    {{kExtendedLeaves + 1, 0, &CpuidAnswer::ecx}, Role::kNeeded, {{"lahf_lm", 0}, {"abm", 5}}},
    {{7, 0, &CpuidAnswer::ebx}, Role::kNeeded, {{"bmi1", 3}, {"avx2", 5}, {"bmi2", 8}}},
    {{7, 0, &CpuidAnswer::ebx}, Role::kAdvice, {{"erms", 9}}},
    {{1, 0, &CpuidAnswer::ecx}, Role::kFurther, {{"rdrand", 30}}},
    {{7, 0, &CpuidAnswer::ebx}, Role::kFurther, {{"hle", 4}, {"rtm", 11}, {"avx512f", 16}, {"avx512dq", 17},
      {"rdseed", 18}, {"adx", 19}, {"avx512ifma", 21}, {"clflushopt", 23}, {"clwb", 24}, {"avx512cd", 28},
      {"sha_ni", 29}, {"avx512bw", 30}, {"avx512vl", 31}}},
    {{7, 0, &CpuidAnswer::ecx}, Role::kFurther, {{"avx512vbmi", 1}, {"ospke", 4}, {"waitpkg", 5}, {"avx512_vbmi2", 6},
      {"gfni", 8}, {"vaes", 9}, {"vpclmulqdq", 10}, {"avx512_vnni", 11}, {"avx512_bitalg", 12},
      {"avx512_vpopcntdq", 14}, {"rdpid", 22}, {"movdiri", 27}, {"movdir64b", 28}}},
    {{7, 0, &CpuidAnswer::edx}, Role::kFurther, {{"avx512_vp2intersect", 8}, {"serialize", 14}, {"tsxldtrk", 16},
      {"amx_bf16", 22}, {"avx512_fp16", 23}, {"amx_tile", 24}, {"amx_int8", 25}}},
    {{7, 1, &CpuidAnswer::eax}, Role::kFurther, {{"sha512", 0}, {"sm3", 1}, {"sm4", 2}, {"avx_vnni", 4},
      {"avx512_bf16", 5}, {"cmpccxadd", 7}, {"amx_fp16", 21}, {"avx_ifma", 23}}},
    {{7, 1, &CpuidAnswer::edx}, Role::kFurther, {{"avx_vnni_int8", 4}, {"avx_ne_convert", 5}, {"amx_complex", 8},
      {"avx_vnni_int16", 10}, {"avx10", 19}, {"apx", 21}}},
    {{kXsaveLeaf, 1, &CpuidAnswer::eax}, Role::kFurther, {{"xsaveopt", 0}, {"xsavec", 1}, {"xgetbv1", 2}}},
    {{kExtendedLeaves + 1, 0, &CpuidAnswer::ecx}, Role::kFurther, {{"sse4a", 6}, {"xop", 11}, {"fma4", 16}, {"tbm", 21},
      {"mwaitx", 29}}},
    {{kExtendedLeaves + 8, 0, &CpuidAnswer::ebx}, Role::kFurther, {{"clzero", 0}, {"rdpru", 4}}},
};
// clang-format on

// Intel answers a leaf that it lacks with its highest.
uint32_t read(const Cpuid& cpuid, const Word& word) {
  return cpuid(word.leaf & kExtendedLeaves, 0).eax < word.leaf ? 0 : cpuid(word.leaf, word.subleaf).*word.part;
}

FeatureNames those_in(Role role, const Cpuid& cpuid, bool are_present) {
  FeatureNames names;
  for (const Row& row : kRows) {
    if (row.role != role) {
      continue;
    }
    const uint32_t bits = read(cpuid, row.word);
    for (const Feature& feature : row.features) {
      if (((bits >> feature.bit & 1) != 0) == are_present) {
        names.push_back(feature.name);
      }
    }
  }
  return names;
}

}  // namespace

FeatureNames announced_features() {
  FeatureNames names;
  for (const Row& row : kRows) {
    for (const Feature& feature : row.features) {
      if (row.role != Role::kFurther) {
        names.push_back(feature.name);
      }
    }
  }
  return names;
}

CpuidAnswer announced_bits(uint32_t leaf, uint32_t subleaf) {
  CpuidAnswer answer;
  for (const Row& row : kRows) {
    if (row.role != Role::kFurther && row.word.leaf == leaf && row.word.subleaf == subleaf) {
      for (const Feature& feature : row.features) {
        answer.*row.word.part |= 1U << feature.bit;
      }
    }
  }
  return answer;
}

FeatureNames lacking_features(const Cpuid& cpuid) { return those_in(Role::kNeeded, cpuid, false); }

FeatureNames further_features(const Cpuid& cpuid) { return those_in(Role::kFurther, cpuid, true); }

std::optional<std::string> find_defect() {
  if (const FeatureNames lacking = lacking_features(host_cpuid); !lacking.empty()) {
    return fmt::format("its CPU lacks {}, and guests need x86-64-v3 with AES and PCLMULQDQ", fmt::join(lacking, ", "));
  }
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    return "it does not allow the FSGSBASE instructions, which need Linux 5.9 or later";
  }
  return std::nullopt;
}

}  // namespace simclock::cpu
