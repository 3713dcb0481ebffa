#include "cluster/agent/traits.h"

#include <Zydis/Zydis.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <immintrin.h>
#include <sched.h>

#include <array>
#include <bit>
#include <cmath>
#include <future>
#include <span>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"
#include "cpu/features.h"
#include "cpu/xsave_area.h"

namespace simclock::cluster {
namespace {

constexpr uint64_t kSamples = 512;

// `probe` takes 64 arbitrary bits.
template <class Probe>
uint64_t sum_over_samples(Probe probe) {
  uint64_t sum = 0;
  for (uint64_t sample = 1; sample <= kSamples; ++sample) {
    // Else the compiler could work the answers out itself.
    const volatile uint64_t bits = mix64(sample);
    sum = hash64(bytes_of(probe(bits)), sum);
  }
  return sum;
}

double fraction_of(uint64_t bits) { return static_cast<double>(bits >> 11) / (uint64_t{1} << 53); }

std::array<float, 2> approximate(uint64_t bits) {
  const __m128 value = _mm_set1_ps(static_cast<float>(1 + 3 * fraction_of(bits)));
  return {_mm_cvtss_f32(_mm_rcp_ps(value)), _mm_cvtss_f32(_mm_rsqrt_ps(value))};
}

std::array<uint64_t, 5> transcend(uint64_t bits) {
  const long double value = fraction_of(bits);
  std::array<long double, 5> results{};
  asm("fsin" : "=t"(results[0]) : "0"(value));
  asm("fcos" : "=t"(results[1]) : "0"(value));
  asm("f2xm1" : "=t"(results[2]) : "0"(value));
  asm("fyl2x" : "=t"(results[3]) : "0"(value), "u"(1.0L) : "st(1)");
  asm("fpatan" : "=t"(results[4]) : "0"(value), "u"(1.0L) : "st(1)");
  std::array<uint64_t, 5> mantissas{};
  std::ranges::transform(results, mantissas.begin(),
                         [](const long double& result) { return load<uint64_t>(bytes_of(result).data()); });
  return mantissas;
}

// The comparison gives every flag a known value first. The stack pointer steps over the red zone.
#define FLAGS_AFTER(instruction, bits)                    \
  [](uint64_t first, uint64_t second) {                   \
    uint64_t flags = 0;                                   \
    asm("xor %%edx, %%edx; cmp %%rcx, %%rax;" instruction \
        "; lea -128(%%rsp), %%rsp; pushfq; pop %%rdx;"    \
        "lea 128(%%rsp), %%rsp"                           \
        : "=&d"(flags), "+a"(first), "+c"(second)         \
        :                                                 \
        : "cc");                                          \
    return flags & 0x8d5;                                 \
  }(bits, mix64(bits) | 1)

std::array<uint64_t, 9> leave_flags_undefined(uint64_t bits) {
  return {FLAGS_AFTER("mul %%rcx", bits),        FLAGS_AFTER("imul %%rcx, %%rax", bits),
          FLAGS_AFTER("div %%rcx", bits),        FLAGS_AFTER("bsf %%rcx, %%rax", bits),
          FLAGS_AFTER("bsr %%rcx, %%rax", bits), FLAGS_AFTER("shl %%cl, %%rax", bits),
          FLAGS_AFTER("rol %%cl, %%rax", bits),  FLAGS_AFTER("shld %%cl, %%rcx, %%rax", bits),
          FLAGS_AFTER("bt %%rcx, %%rax", bits)};
}

#undef FLAGS_AFTER

std::array<double, 4> use_libm(uint64_t bits) {
  const double value = fraction_of(bits);
  return {std::log(value), std::exp(value), std::pow(value, 1.5 + value), std::cos(value)};
}

uint64_t mxcsr_mask() {
  constexpr size_t kMaskAt = 28;
  alignas(16) std::array<uint8_t, 512> image{};
  _fxsave64(image.data());
  return load<uint32_t>(&image[kMaskAt]);
}

uint64_t sum_of_features() {
  return hash64(as_view(fmt::format("{}", fmt::join(cpu::further_features(cpu::host_cpuid), " "))));
}

// Of the file, which is what the next worker will load.
uint64_t sum_of_decoder() {
  Dl_info library{};
  ensure(dladdr(reinterpret_cast<void*>(&ZydisGetVersion), &library) != 0, "libZydis is not loaded");
  return hash64(as_view(read_file(library.dli_fname)));
}

Traits measure_here() {
  return {{"its CPU's approximate reciprocals", sum_over_samples(approximate)},
          {"its CPU's x87 functions", sum_over_samples(transcend)},
          {"its CPU's undefined flags", sum_over_samples(leave_flags_undefined)},
          {"its CPU's MXCSR mask", mxcsr_mask()},
          {"whether its CPU has AVX-512", cpu::wide_place_on_host().has_value()},
          {"its CPU's instruction sets", sum_of_features()},
          {"its libm's results", sum_over_samples(use_libm)}};
}

void keep_thread_to(std::span<const int> cpus) {
  cpu_set_t allowed{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &allowed);
  }
  sched_setaffinity(0, sizeof allowed, &allowed);
}

Traits measure_on(int cpu) {
  keep_thread_to({&cpu, 1});
  return measure_here();
}

}  // namespace

void keep_to_one_kind_of_core() {
  const std::vector<int> cpus = allowed_cpus();
  std::vector<Traits> traits(cpus.size());
  // All at once, since a thread may have to wait for a busy core. This thread's own cores are left as they are.
  std::async(std::launch::async, [&] {
    in_parallel(cpus.size(), cpus.size(), [&](size_t index, size_t) { traits[index] = measure_on(cpus[index]); });
  }).get();
  std::vector<int> alike;
  for (size_t index = 0; index < cpus.size(); ++index) {
    if (traits[index] == traits[0]) {
      alike.push_back(cpus[index]);
    }
  }
  if (alike != cpus) {
    keep_thread_to(alike);
  }
}

Traits measure_traits() {
  Traits traits = std::async(std::launch::async, measure_on, allowed_cpus().at(0)).get();
  traits["its libZydis"] = sum_of_decoder();
  return traits;
}

std::optional<std::string> compare_traits(const Traits& its, const Traits& expected) {
  std::vector<std::string> names;
  for (const auto& [name, sum] : expected) {
    if (!its.contains(name) || its.at(name) != sum) {
      names.push_back(name);
    }
  }
  if (names.empty()) {
    return std::nullopt;
  }
  return fmt::format("it could give other results than the other hosts, since it differs in {}",
                     fmt::join(names, ", "));
}

}  // namespace simclock::cluster
