#include "guest/machine/working_set.h"

#include <sys/syscall.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <unordered_map>
#include <vector>

#include "guest/machine/cpu.h"
#include "guest/machine/machine.h"
#include "guest/machine/stepper.h"

namespace simclock::machine::working_set {
namespace {

uint64_t knob(const char* name, uint64_t fallback) { const char* v = getenv(name); return v ? atoll(v) : fallback; }
constexpr uint64_t kLineBytes = 64;
const size_t kTraces = knob("WS_TRACES", 8);
const size_t kTracesToKeepALine = knob("WS_KEEP", 4);
const size_t kMostStepsInATrace = knob("WS_STEPS", 12000);
const size_t kMostLines = knob("WS_LINES", 1024);
const int64_t kEpochNs = 100'000'000;
const uint64_t kMode = knob("WS_MODE", 3);

struct Sighting {
  uint32_t first_step = 0;
  uint32_t traces = 0;  // A bit for each.
};

struct ProgramLines {
  uint64_t key = 0;
  uint64_t wakes = 0;
  std::vector<uint32_t> lines;  // Counted from the start of the slot.
  size_t traces_left = 0;
  size_t steps = 0;
  bool learnt = false;
  std::unordered_map<uint32_t, Sighting> sightings;
};

std::array<ProgramLines, 16> programs;

ProgramLines& program_of(const AddressSpace& space) { return programs[space.layout.program_key % programs.size()]; }

void note(ProgramLines& program, Slot slot, uint64_t address) {
  if (slot.whole().contains(address)) {
    const Machine::WorkerScope scope;
    const auto line = static_cast<uint32_t>((address - slot.whole().start) / kLineBytes);
    program.sightings.try_emplace(line, Sighting{static_cast<uint32_t>(program.steps)}).first->second.traces |=
        1U << program.traces_left;
  }
}

void choose_lines(ProgramLines& program) {
  const Machine::WorkerScope scope;
  std::vector<std::pair<uint32_t, uint32_t>> kept;
  for (const auto& [line, sighting] : program.sightings) {
    if (size_t(std::popcount(sighting.traces)) >= kTracesToKeepALine) {
      kept.emplace_back(sighting.first_step, line);
    }
  }
  std::ranges::sort(kept);
  kept.resize(std::min(kept.size(), kMostLines));
  program.lines.clear();
  for (const auto& [step, line] : kept) {
    program.lines.push_back(line);
  }
  if (knob("WS_SORT", 0)) std::ranges::sort(program.lines);
  if (knob("WS_LOG", 0)) {
    std::unordered_map<uint32_t,int> pages, ptes; for (auto l : program.lines) { pages[l/64]++; ptes[l/512]++; }
    FILE* f = fopen("/tmp/machine/ws.log", "a"); fprintf(f, "key %lx seen %zu kept %zu pages %zu pte lines %zu last steps %zu\n", program.key, program.sightings.size(), kept.size(), pages.size(), ptes.size(), program.steps); fclose(f);
  }
  program.sightings = {};
}

}  // namespace

bool on_wake(const AddressSpace& space, int64_t virtual_ns) {
  ProgramLines& program = program_of(space);
  program.key = space.layout.program_key;
  ++program.wakes;
  const uint8_t* base = space.slot().whole().data();
  static int64_t epoch, last, total[4], wakes[4];
  const int64_t e = virtual_ns / 5000000;
  if (e > epoch) {
    timespec t; syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &t);
    const int64_t n = t.tv_sec * 1000000000 + t.tv_nsec;
    if (epoch > 600) total[epoch % 4] += n - last;
    last = n; epoch = e;
    if (e == 1580) { FILE* f = fopen("/tmp/machine/ws.log", "a"); fprintf(f, "mode %lu keep %zu sort %lu: ", kMode, kTracesToKeepALine, knob("WS_SORT",0)); for (int i = 0; i < 4; ++i) fprintf(f, "%ld ", total[i] / wakes[i]); fprintf(f, "wakes %ld\n", wakes[0]); fclose(f); }
  }
  if (epoch > 600) ++wakes[epoch % 4];
  if (epoch % 4 == 1) for (const uint32_t line : program.lines) asm volatile("prefetcht0 (%0)" :: "r"(base + line * kLineBytes));
  if (epoch % 4 == 3) for (const uint32_t line : program.lines) asm volatile("prefetcht2 (%0)" :: "r"(base + line * kLineBytes));
  if (program.traces_left > 0) {
    if (--program.traces_left == 0) {
      choose_lines(program);
    }
    program.steps = 0;
  } else if (kMode != 0 && !program.learnt && virtual_ns > 22 * kEpochNs) {
    program.learnt = true;
    program.traces_left = kTraces;
  }
  return program.traces_left > 0;
}

Exit trace(const AddressSpace& space, Context& context) {
  ProgramLines& program = program_of(space);
  Stepper stepper(space, context);
  for (; program.steps < kMostStepsInATrace; ++program.steps) {
    const std::optional<Stepper::Instruction> next = stepper.peek();
    if (!next) {
      break;
    }
    if (kMode & 1) {
    note(program, space.slot(), context.registers.rsp);
    for (const Range operand : next->memory) {
      note(program, space.slot(), operand.start);
    }
    }
    if (kMode & 2) note(program, space.slot(), next->address & ~(kPageSize - 1));
    if (kMode & 4) note(program, space.slot(), next->address);
    if (!stepper.step()) {
      break;
    }
  }
  return stepper.finish();
}

}  // namespace simclock::machine::working_set
