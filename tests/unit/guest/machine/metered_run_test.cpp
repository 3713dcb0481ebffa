#include <gmock/gmock.h>

#include <cstring>
#include <vector>

#include "bare_machine.h"
#include "base/random.h"
#include "guest/machine/translation/observer.h"
#include "guest/machine/translation/translations.h"
#include "guest/machine/user_memory.h"

// An endless mixture of what translations treat differently: blocks that need the flags and that do not, uses of rcx,
// r10, r11 and r14, each kind of call and return, a call with two callees, a relay, strings, and stores to the code's
// own page.
asm(R"(
  .pushsection .rodata
mixture_start:
  lea 6f(%rip), %rax
  mov %rax, 9f(%rip)
1:
  imul $1103515245, %ebx, %ebx
  add $12345, %ebx
  test $0x10000, %ebx
  jz 2f
  lea 1(%r10, %r11), %r11
  call 4f
2:
  test $0x20000, %ebx
  jz 3f
  push %rbx
  lea 5f(%rip), %r10
  call *%r10
3:
  call 7f
  call 10f
  bt $18, %ebx
  jnc 1b
  movzbl %bh, %ecx
  lea -512(%rsp), %rdi
  rep stosb
  lea 8f(%rip), %rdx
  jmp *%rdx
4:
  adc %ebx, %esi
  ret
5:
  xor %esi, %ebp
  ret $8
6:
  lea 3(%r8), %r8
  ret
10:
  lea 6b(%rip), %rax
  lea 4b(%rip), %rdx
  bt $19, %ebx
  cmovc %rdx, %rax
  mov %ebx, %ecx
  call *%rax
  add %rcx, %r11
  mov $3, %edx
11:
  dec %edx
  mov %rdx, -8(%rsp)
  cmpq $0, -8(%rsp)
  jne 11b
  mov $3, %edx
12:
  lea 1(%r14, %r11), %r14
  sub $1, %edx
  mov (%rsp), %r10
  jg 12b
  mov $2, %edx
13:
  mov $9, %ecx
  lea 1b(%rip), %rdi
  sub $1, %edx
  repne scasb
  dec %edx
  jz 13b
  jrcxz 6b
  ret
7:
  jmp *9f(%rip)
8:
  test $0xff0000, %ebx
  jnz 1b
  incq 9f+8(%rip)
  jmp 1b
  .p2align 3
9:
  .quad 0, 0
mixture_end:
  .popsection
)");
extern "C" const uint8_t mixture_start[], mixture_end[];

namespace simclock::machine {
namespace {

constexpr int kStops = 20'000;

struct CountingObserver final : AddressObserver {
  [[nodiscard]] uint32_t surely_wanted() const override { return wanted - seen; }
  AddressObserver* of_addresses() override { return reads_log ? this : nullptr; }
  void see_steps(std::span<const Step> steps) override {
    for (const Step& step : steps.first(std::min<size_t>(steps.size(), surely_wanted()))) {
      ++seen;
      hash = mix64(hash + step.address);
      for (const uint64_t address : std::span(step.accessed).first(step.sighting->accesses.size())) {
        hash = mix64(hash + address);
      }
    }
  }

  bool reads_log = false;
  uint64_t hash = 0;
  uint64_t seen = 0;
  uint64_t wanted = 0;
};

struct Place {
  std::array<uint64_t, sizeof(Registers) / sizeof(uint64_t)> registers;
  Work budget;

  bool operator==(const Place&) const = default;
};

class MeteredRunTest : public BareMachine {
 protected:
  void SetUp() override {
    prepare_once();
    machine_ = &Machine::create(kSlot, {.execution = Execution::kPriced});
    space_ = new_space().get();
    code_ = map(*space_, kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC);
    stack_ = map(*space_, kPageSize);
  }

  // `most_observed` is how many instructions may be observed before each stop.
  std::vector<Place> stops(uint64_t most_observed, int stops_between_restores = kStops) {
    Context context;
    context.registers.rip = reinterpret_cast<uint64_t>(code_);
    context.registers.rsp = reinterpret_cast<uint64_t>(stack_) + kPageSize;
    {
      const Machine::Scope scope(*machine_);
      EXPECT_TRUE(copy_to_user(context.registers.rip, {mixture_start, mixture_end}));
    }
    Random budgets(1, "budgets");
    Random observations(1, "observations");
    std::vector<Place> places(kStops);
    for (int stop = 0; stop < kStops; ++stop) {
      if (stop % stops_between_restores == stops_between_restores - 1) {
        save_and_restore();
      }
      const Machine::Scope scope(*machine_);
      CountingObserver observer;
      observer.reads_log = reads_log_;
      observer.wanted = observations.below(most_observed + 1);
      Work budget = 1 + static_cast<Work>(budgets.below(stop % 2 == 0 ? 200 : 10'000));
      const Stop::Kind kind =
          machine_->run_metered(*space_, context, budget, most_observed > 0 ? &observer : nullptr).kind;
      EXPECT_TRUE(kind == Stop::Kind::kCounted && budget <= 0 && budget > -1000);
      places[stop].budget = budget;
      std::memcpy(places[stop].registers.data(), &context.registers, sizeof context.registers);
      observed_ += observer.seen;
      addresses_ = mix64(addresses_ + observer.hash);
    }
    return places;
  }

  Context start_of(const Bytes& code) {
    Context context;
    context.registers.rip = reinterpret_cast<uint64_t>(code_);
    context.registers.rsp = reinterpret_cast<uint64_t>(stack_) + kPageSize / 2;
    EXPECT_TRUE(copy_to_user(context.registers.rip, code));
    return context;
  }

  static ptrdiff_t stops_in_common(const std::vector<Place>& one, const std::vector<Place>& other) {
    return std::ranges::mismatch(one, other).in1 - one.begin();
  }

  AddressSpace* space_ = nullptr;
  uint8_t* code_ = nullptr;
  uint8_t* stack_ = nullptr;
  bool reads_log_ = false;
  uint64_t observed_ = 0;
  uint64_t addresses_ = 0;  // A hash of those that were observed.
};

TEST_F(MeteredRunTest, StopsDoNotDependOnWhatHasBeenTranslated) {
  const std::vector<Place> first = stops(0);
  EXPECT_EQ(stops_in_common(first, stops(0)), kStops);
  EXPECT_EQ(stops_in_common(first, stops(0, 501)), kStops);
}

TEST_F(MeteredRunTest, StopsDoNotDependOnAnObserver) {
  const std::vector<Place> unobserved = stops(0);
  EXPECT_EQ(stops_in_common(unobserved, stops(100)), kStops);
  EXPECT_GT(observed_, 20 * kStops);
}

TEST_F(MeteredRunTest, ALogShowsWhatStoppingAtEachInstructionDoes) {
  const std::vector<Place> stopped = stops(600);
  const uint64_t addresses = std::exchange(addresses_, 0);
  reads_log_ = true;
  EXPECT_EQ(stops_in_common(stopped, stops(600, kStops / 8)), kStops);
  EXPECT_EQ(addresses_, addresses);
}

TEST_F(MeteredRunTest, ALoopOfCallsStopsOnceItIsOverdueWithOrWithoutAnObserver) {
  const Machine::Scope scope(*machine_);
  const auto overdraft = [&](uint64_t observed, bool reads_log) {
    Context context = start_of({0x58, 0xe8, 0xfa, 0xff, 0xff, 0xff});  // 1: pop %rax; call 1b
    const Registers before = context.registers;
    CountingObserver observer;
    observer.wanted = observed;
    observer.reads_log = reads_log;
    Work budget = 1000;
    EXPECT_EQ(machine_->run_metered(*space_, context, budget, &observer).kind, Stop::Kind::kCounted);
    EXPECT_TRUE(context.registers.rip == before.rip && context.registers.rsp == before.rsp);
    return -budget;
  };
  const Work unobserved = overdraft(0, false);
  EXPECT_TRUE(unobserved >= translation::kGraceAtCalls && unobserved < translation::kGraceAtCalls + 100) << unobserved;
  EXPECT_EQ(overdraft(100'000, false), unobserved);
  EXPECT_EQ(overdraft(100'000, true), unobserved);
}

TEST_F(MeteredRunTest, ABlockThatFaultsAfterTestingTheBudgetIsFree) {
  const Machine::Scope scope(*machine_);
  for (const Work whole : {1, 1000}) {
    // 1: add $1, %eax; mov (%rbx), %rcx; jmp 1b
    Context context = start_of({0x83, 0xc0, 0x01, 0x48, 0x8b, 0x0b, 0xeb, 0xf8});
    context.registers.rcx = 77;
    Work budget = whole;
    EXPECT_EQ(machine_->run_metered(*space_, context, budget).kind, Stop::Kind::kFault);
    EXPECT_EQ(budget, whole);
    EXPECT_EQ(context.registers.rax, 1);
    EXPECT_EQ(context.registers.rcx, 77);
  }
}

// Servers run their code cold, so its size is its speed.
TEST_F(MeteredRunTest, ACallTakesLittleCode) {
  constexpr size_t kCalls = 200;
  const Machine::Scope scope(*machine_);
  const auto code_bytes_after = [&](const Bytes& code) {
    Context context = start_of(code);
    Work budget = 1'000'000;
    EXPECT_EQ(machine_->run_metered(*space_, context, budget).kind, Stop::Kind::kSyscall);
    uint64_t bytes = 0;
    for (const translation::Lane& lane : translation::Translations::existing()->lanes) {
      constexpr uint32_t kStretch = translation::Lane::kStretchBytes;
      bytes += lane.end / (kStretch * translation::Lane::kCount) * (kStretch - translation::Lane::kMargin) +
               lane.end % kStretch;
    }
    return bytes;
  };
  const Bytes syscall{0x0f, 0x05};
  const uint64_t before = code_bytes_after(syscall);
  Bytes code{0xeb, 0x01, 0xc3};  // jmp 2f; 1: ret; 2:
  for (size_t call = 0; call < kCalls; ++call) {
    code.push_back(0xe8);  // call 1b
    append(code, bytes_of(static_cast<int32_t>(2 - code.size() - sizeof(int32_t))));
  }
  append(code, syscall);
  EXPECT_LE((code_bytes_after(code) - before) / kCalls, 78);
}

TEST_F(MeteredRunTest, ABlockThatWasCutShortGrowsWhenWhatFollowsItChanges) {
  const uint64_t end =
      reinterpret_cast<uint64_t>(map(*space_, 2 * kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC)) + kPageSize;
  // Three multiplications and then the ending. A chain costs more than its parts, so a cut in it shows.
  const auto price_with = [&](Bytes ending) {
    const Machine::Scope scope(*machine_);
    Bytes code{0x0f, 0xaf, 0xc0, 0x0f, 0xaf, 0xc0, 0x0f, 0xaf, 0xc0};
    Context context;
    context.registers.rip = end - code.size() - 4;
    append(code, ending);
    append(code, Bytes{0x0f, 0x05});  // syscall
    EXPECT_TRUE(copy_to_user(context.registers.rip, code));
    Work budget = 1000;
    machine_->run_metered(*space_, context, budget);
    return 1000 - budget;
  };
  const Bytes within_page{0xf7, 0xe0, 0xf7, 0xe0};  // mul, mul
  const Bytes across_pages{0xb8, 0, 0, 0, 0};
  const Bytes undecodable{0x06};
  const Work whole = price_with(within_page);
  for (const Bytes& cutting : {across_pages, undecodable}) {
    save_and_restore();
    price_with(cutting);
    EXPECT_EQ(price_with(within_page), whole);
  }
}

}  // namespace
}  // namespace simclock::machine
