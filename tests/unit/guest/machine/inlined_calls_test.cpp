#include <gtest/gtest.h>

#include <vector>

#include "bare_machine.h"
#include "base/random.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine {
namespace {

using translation::Translations;

// Functions that call later ones in each way, and use the registers and flags that translations borrow.
class DrawnProgram {
 public:
  explicit DrawnProgram(uint64_t seed) : random_(seed, "program") {
    add_branch({0xe8}, 1);
    add_branch({0xe9}, 0);
    for (size_t function = 1; function < kLeaf; ++function) {
      add_function(function);
    }
    code.resize(kLeaf * kFunctionBytes);
    add({0xc3});
    // It sometimes returns two bytes further on.
    code.resize(kSkipper * kFunctionBytes);
    add({0x89, 0xd8, 0xc1, 0xe8, 0x14, 0x83, 0xe0, 0x02, 0x48, 0x01, 0x04, 0x24});
    add(seed % 2 == 0 ? Bytes{0xc3} : Bytes{0x31, 0xc0, 0xc3});
    code.resize(kPageSize);
  }

  Bytes code;

 private:
  static constexpr size_t kFunctionBytes = 256, kLeaf = 12, kSkipper = 13;

  void add(const Bytes& bytes) { append(code, bytes); }
  void add_branch(const Bytes& opcode, size_t function) {
    add(opcode);
    append(code, bytes_of(static_cast<int32_t>(function * kFunctionBytes - code.size() - sizeof(int32_t))));
  }
  size_t later_than(size_t function) { return function + 1 + random_.below(kLeaf - function); }

  void add_function(size_t function) {
    code.resize(function * kFunctionBytes);
    const bool has_frame = random_.below(2) == 0;
    add(has_frame ? Bytes{0x55, 0x48, 0x83, 0xec, 0x10} : Bytes{});  // push %rbp; sub $16, %rsp
    for (uint64_t calls = 1 + random_.below(3); calls > 0; --calls) {
      add_arithmetic();
      add_call(function);
    }
    add_arithmetic();
    add(has_frame ? Bytes{0x48, 0x83, 0xc4, 0x10, 0x5d} : Bytes{});
    random_.below(5) == 0 ? add_branch({0xe9}, later_than(function)) : add({0xc3});
  }

  void add_arithmetic() {
    const std::vector<Bytes> kinds{{0x69, 0xdb, 0x6d, 0x4e, 0xc6, 0x41, 0x83, 0xc3, 0x35},  // The next random %ebx.
                                   {0x4f, 0x8d, 0x5c, 0x1a, 0x01},                          // lea 1(%r10, %r11), %r11
                                   {0x49, 0x11, 0xda},                                      // adc %rbx, %r10
                                   {0x4d, 0x01, 0xde},                                      // add %r11, %r14
                                   {0x89, 0xd9},                                            // mov %ebx, %ecx
                                   {0x11, 0xce}};                                           // adc %ecx, %esi
    for (uint64_t count = random_.below(4); count > 0; --count) {
      add(kinds[random_.below(kinds.size())]);
    }
  }

  void add_call(size_t function) {
    const Bytes toss{0xf7, 0xc3, 0x00, 0x00, 0x02, 0x00};  // test $0x20000, %ebx
    switch (random_.below(5)) {
      case 0:
        add(toss);
        add_branch({0x74, 0x05, 0xe8}, later_than(function));  // jz past a call
        break;
      case 1:
        add_branch({0x48, 0x8d, 0x05}, later_than(function));  // lea into %rax
        add_branch({0x48, 0x8d, 0x15}, later_than(function));  // lea into %rdx
        add(toss);
        add({0x48, 0x0f, 0x44, 0xc2, 0xff, 0xd0});  // cmovz %rdx, %rax; call *%rax
        break;
      case 2:
        add_branch({0xe8}, kSkipper);
        add({0xff, 0xc7});  // inc %edi
        break;
      default:
        add_branch({0xe8}, later_than(function));
    }
  }

  Random random_;
};

struct CodeFile final : Mappable {
  explicit CodeFile(int descriptor) : descriptor(descriptor) {}
  Result<int> host_descriptor(bool /*for_writing*/) override { return descriptor; }
  [[nodiscard]] std::string guest_path() const override { return "code"; }
  [[nodiscard]] uint64_t inode_number() const override { return 1; }

  int descriptor;
};

class InlinedCalls : public BareMachine {
 protected:
  void SetUp() override {
    BareMachine::SetUp();
    space_ = new_space().get();
    stack_ = map(*space_, 2 * kPageSize) + kPageSize;
    const Machine::Scope scope(*machine_);
    ASSERT_TRUE(
        space_->map({reinterpret_cast<uint64_t>(stack_) - kPageSize, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_FIXED}));
  }

  // Nothing is then known to be hot.
  void load_program(const Bytes& code) {
    file_ = FileDescriptor(memfd_create("code", MFD_CLOEXEC));
    file_.write_all(code);
    {
      const Machine::Scope scope(*machine_);
      code_ = *space_->map({0, kPageSize, PROT_READ | PROT_EXEC, MAP_PRIVATE, std::make_shared<CodeFile>(file_.get())});
    }
    for (int generation = 0; generation < 3; ++generation) {
      run(1);
      renew();
    }
  }

  static void renew() {
    Translations::existing()->renewal.note_running(1h);
    Translations::existing()->renewal.judge(0);
  }
  static size_t frames() { return Translations::existing()->frames.size(); }

  // Gives a hash of the registers, the stack and the budget at each stop. Some budgets are overdrawn from the start,
  // and some stacks overflow.
  std::vector<uint64_t> run(size_t stops) {
    std::vector<uint64_t> states(stops);
    Random random(1, "budgets");
    Context context;
    const Machine::Scope scope(*machine_);
    std::fill_n(stack_, kPageSize, 0);
    Stop::Kind kind = Stop::Kind::kFault;
    for (uint64_t& state : states) {
      if (kind == Stop::Kind::kFault || random.below(50) == 0) {
        context.registers.rip = code_;
        context.registers.rsp = reinterpret_cast<uint64_t>(stack_) + 8 * random.below(60);
      }
      Work budget =
          static_cast<Work>(random.below(8) == 0 ? random.below(100) - translation::kGraceAtCalls : random.below(3000));
      kind = machine_->run_metered(*space_, context, budget).kind;
      state = hash64({stack_, kPageSize}, hash64(bytes_of(context.registers), budget));
    }
    return states;
  }

  AddressSpace* space_ = nullptr;
  uint8_t* stack_ = nullptr;
  FileDescriptor file_;
  uint64_t code_ = 0;
};

TEST_F(InlinedCalls, ChangeNothingThatADrawnProgramCanSee) {
  constexpr size_t kPrograms = 100, kStops = 1000;
  size_t in_all = 0;
  for (uint64_t seed = 0; seed < kPrograms; ++seed) {
    load_program(DrawnProgram(seed).code);
    const std::vector<uint64_t> plain = run(kStops);
    ASSERT_EQ(frames(), 0);
    renew();
    const std::vector<uint64_t> inlined = run(kStops);
    ASSERT_EQ(std::ranges::mismatch(plain, inlined).in1 - plain.begin(), kStops) << seed;
    in_all += frames();
  }
  EXPECT_GT(in_all, 5 * kPrograms);
}

TEST_F(InlinedCalls, AreOnlyThoseThatAreHot) {
  // call 2f; nop; 1: call 2f; jmp 1b; 2: imul %eax, %eax; ret
  Bytes code{0xe8, 8, 0, 0, 0, 0x90, 0xe8, 2, 0, 0, 0, 0xeb, 0xf9, 0x0f, 0xaf, 0xc0, 0xc3};
  code.resize(kPageSize);
  load_program(code);
  for (int generation = 0; generation < 2; ++generation) {
    Context context;
    context.registers.rip = code_;
    context.registers.rsp = reinterpret_cast<uint64_t>(stack_) + kPageSize;
    for (Work stop = 0; stop < 100; ++stop) {
      const Machine::Scope scope(*machine_);
      Work budget = 1000 + stop;
      machine_->run_metered(*space_, context, budget);
    }
    EXPECT_EQ(frames(), generation);
    renew();
  }
}

}  // namespace
}  // namespace simclock::machine
