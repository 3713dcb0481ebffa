#pragma once

// What a sampled guest leaves among its files, for `profile` to read. Only the same build reads it.

#include <array>
#include <cstdint>

namespace simclock::guest::samples {

inline constexpr const char* kFolder = "simclock-samples";
// For each sample: a Head, its two texts, its Mappings unless they are as before, and its Chunks.
inline constexpr const char* kStacksName = "stacks";
// For each sample, its nanoseconds as an int64_t.
inline constexpr const char* kWeightsName = "weights";
// The folder also has each program or library, as NUMBER.NAME, and each process's perf-PID.map.

// In DWARF's numbering.
enum Register : uint8_t { kRbp = 6, kRsp = 7, kRip = 16, kRegisterCount };
using Registers = std::array<uint64_t, kRegisterCount>;

struct Head {
  static constexpr uint32_t kAsBefore = UINT32_MAX;

  Registers registers{};       // All 0 if there is no stack.
  uint64_t returned_from = 0;  // A function that the thread has only just left, and that the time was spent in.
  int64_t pid = 0;
  uint32_t outer_bytes = 0;  // The frames outside the program's own, and inside them: names with `;` between.
  uint32_t inner_bytes = 0;
  uint32_t mappings = kAsBefore;
  uint32_t chunks = 0;
};

// Of code.
struct Mapping {
  static constexpr int64_t kGenerated = -1;
  static constexpr int64_t kVdso = -2;

  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t offset = 0;
  int64_t file = kGenerated;

  bool operator==(const Mapping&) const = default;
};

// A part of a stack that has changed since the process's last sample.
struct Chunk {
  static constexpr uint64_t kBytes = 128;

  uint64_t address = 0;
  std::array<uint8_t, kBytes> bytes{};
};

}  // namespace simclock::guest::samples
