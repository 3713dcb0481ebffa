#include "guest/machine/observers/working_set.h"

#include <algorithm>
#include <bit>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/prefetch.h"
#include "guest/machine/machine.h"

namespace simclock::machine::working_set {
namespace {

constexpr size_t kTracesInALesson = 8;
constexpr int kTracesToKeepALine = 2;
constexpr size_t kMostStepsInATrace = 10'000;
constexpr size_t kMostLines = 600;
constexpr size_t kMostPrograms = 16;
constexpr uint32_t kLinesInAPage = kPageSize / kCacheLine;
constexpr uint32_t kLinesBehindALineOfEntries = 8 * kLinesInAPage;
constexpr uint32_t kLinesBehindAPageOfEntries = kHugePageSize / kCacheLine;
// A slot has nothing at these, so they stand for its low memory.
constexpr Range kLowOffsets{kProgramBytes, kProgramBytes + kLowMemory.end};
constexpr size_t kForcedTraces = 100;
// With a lesson costing about as much as a thousand wake-ups, and lessons growing rarer.
constexpr uint64_t kWakesToEarnALesson = 2500;
constexpr uint64_t kLongestTerm = uint64_t{1} << 34;
// After a lesson that taught little.
constexpr int64_t kLongestRest = int64_t{1} << 36;

// Workers keep in step, so a lesson in one holds up all. They therefore take theirs at the same virtual instants: two
// in each doubling of the time.
int64_t next_lesson_after(int64_t virtual_ns) {
  const uint64_t term = std::clamp<uint64_t>(std::bit_floor<uint64_t>(virtual_ns) / 2, 1 << 24, kLongestTerm);
  return static_cast<int64_t>((virtual_ns / term + 1) * term);
}

// Page walks are the slow part, so those of each level start together, and the rest of the lines find them done.
std::vector<uint32_t> walks_first(std::vector<uint32_t> lines) {
  for (const uint32_t span : {kLinesInAPage, kLinesBehindALineOfEntries, kLinesBehindAPageOfEntries}) {
    std::unordered_map<uint32_t, uint32_t> first_in_span;
    for (const uint32_t line : lines) {
      first_in_span.try_emplace(line / span, line);
    }
    std::stable_partition(lines.begin(), lines.end(),
                          [&](uint32_t line) { return first_in_span[line / span] == line; });
  }
  return lines;
}

// With so few instructions for each line, the core has many more of them on their way at once.
void prefetch_each(uint64_t base, std::span<const uint32_t> lines) {
#pragma GCC unroll 8
  for (const uint32_t line : lines) {
    prefetch_lines<1>(reinterpret_cast<const void*>(base + line * kCacheLine));
  }
}

class Lesson {
 public:
  [[nodiscard]] bool over() const { return trace_ == kTracesInALesson; }
  void next_trace() {
    ++trace_;
    steps = 0;
  }

  void note(Slot slot, uint64_t address) {
    address += kLowMemory.contains(address) ? slot.whole().start + kLowOffsets.start : 0;
    if (slot.whole().contains(address)) {
      const Machine::WorkerScope scope;
      const auto line = static_cast<uint32_t>((address - slot.whole().start) / kCacheLine);
      uses_.try_emplace(line, Use{steps}).first->second.traces |= 1U << trace_;
    }
  }

  // In the order in which they are first needed.
  [[nodiscard]] std::vector<uint32_t> recurring_lines() const {
    std::vector<std::pair<size_t, uint32_t>> by_step;
    for (const auto& [line, use] : uses_) {
      if (std::popcount(use.traces) >= kTracesToKeepALine) {
        by_step.emplace_back(use.first_step, line);
      }
    }
    std::ranges::sort(by_step);
    std::vector<uint32_t> lines(std::min(by_step.size(), kMostLines));
    std::transform(by_step.begin(), by_step.begin() + std::ssize(lines), lines.begin(),
                   [](const auto& entry) { return entry.second; });
    return lines;
  }

  size_t steps = 0;

 private:
  struct Use {
    size_t first_step = 0;
    uint32_t traces = 0;  // A bit for each.
  };

  size_t trace_ = 0;
  std::unordered_map<uint32_t, Use> uses_;
};

struct Program {
  uint64_t key = 0;
  uint64_t wakes = 0;  // Since its last lesson.
  int64_t next_lesson_ns = 0;
  std::vector<uint32_t> lines;  // Counted from the start of the slot.
  size_t low_lines = 0;         // They come first.
  std::unique_ptr<Lesson> lesson;

  void prefetch_in(Slot slot) const {
    prefetch_each((low_memory.in_place ? 0 : slot.annex().start) - kLowOffsets.start,
                  std::span(lines).first(low_lines));
    prefetch_each(slot.whole().start, std::span(lines).subspan(low_lines));
  }
};

std::vector<Program> programs;
size_t forced_traces = 0;

Program& program_of(const AddressSpace& space) {
  const auto found = std::ranges::find(programs, space.layout.program_key, &Program::key);
  if (found != programs.end()) [[likely]] {
    return *found;
  }
  const Machine::WorkerScope scope;
  if (programs.size() == kMostPrograms) {
    programs.erase(std::ranges::min_element(programs, {}, &Program::wakes));
  }
  return programs.emplace_back(Program{.key = space.layout.program_key});
}

bool mostly_agree(std::vector<uint32_t> before, const std::vector<uint32_t>& after) {
  std::ranges::sort(before);
  const size_t known =
      std::ranges::count_if(after, [&](uint32_t line) { return std::ranges::binary_search(before, line); });
  return 3 * known >= 2 * after.size();
}

void advance_lessons(Program& program, int64_t virtual_ns) {
  const Machine::WorkerScope scope;
  if (!program.lesson) {
    program.next_lesson_ns = next_lesson_after(virtual_ns);
    program.lesson = program.wakes >= kWakesToEarnALesson || forced_traces > 0 ? std::make_unique<Lesson>() : nullptr;
  } else if (program.lesson->next_trace(); program.lesson->over()) {
    const std::vector<uint32_t> before = std::exchange(program.lines, walks_first(program.lesson->recurring_lines()));
    const auto is_low = [](uint32_t line) { return kLowOffsets.contains(line * kCacheLine); };
    program.low_lines =
        std::stable_partition(program.lines.begin(), program.lines.end(), is_low) - program.lines.begin();
    if (mostly_agree(before, program.lines)) {
      program.next_lesson_ns = next_lesson_after(virtual_ns + std::min<int64_t>(3 * virtual_ns, kLongestRest));
    }
    program.lesson.reset();
    program.wakes = 0;
  }
}

}  // namespace

void trace_first_wakes() { forced_traces = kForcedTraces; }

void prefetch_known(uint64_t program_key, Slot slot) {
  if (const auto found = std::ranges::find(programs, program_key, &Program::key); found != programs.end()) {
    found->prefetch_in(slot);
  }
}

bool on_wake(const AddressSpace& space, int64_t virtual_ns, bool cold) {
  if (!cold && forced_traces == 0) {
    return false;
  }
  Program& program = program_of(space);
  program.prefetch_in(space.slot());
  ++program.wakes;
  if (program.lesson || virtual_ns >= program.next_lesson_ns || forced_traces > 0) [[unlikely]] {
    advance_lessons(program, virtual_ns);
    forced_traces -= forced_traces > 0 ? 1 : 0;
  }
  return program.lesson != nullptr;
}

uint32_t Tracer::surely_wanted() const {
  const Lesson* lesson = program_of(space_).lesson.get();
  return lesson != nullptr && lesson->steps < kMostStepsInATrace ? kMostStepsInATrace - lesson->steps : 0;
}

// The guest's own code is never fetched.
void Tracer::see_steps(std::span<const Step> steps) {
  Lesson& lesson = *program_of(space_).lesson;
  for (const Step& step : steps) {
    ++lesson.steps;
    for (const uint64_t address : std::span(step.accessed).first(step.sighting->accesses.size())) {
      lesson.note(space_.slot(), address);
    }
  }
}

}  // namespace simclock::machine::working_set
