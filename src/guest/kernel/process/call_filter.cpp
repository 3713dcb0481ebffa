#include "guest/kernel/process/call_filter.h"

#include <sys/syscall.h>

#include <array>
#include <cstddef>
#include <optional>

#include "base/bytes.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kWordBits = 32;

// Nothing for a division by zero, or an operation that seccomp lacks.
std::optional<uint32_t> calculate(int operation, uint32_t left, uint32_t right) {
  switch (operation) {
    case BPF_ADD:
      return left + right;
    case BPF_SUB:
      return left - right;
    case BPF_MUL:
      return left * right;
    case BPF_DIV:
      return right != 0 ? std::optional(left / right) : std::nullopt;
    case BPF_OR:
      return left | right;
    case BPF_AND:
      return left & right;
    case BPF_XOR:
      return left ^ right;
    case BPF_LSH:
      return left << right % kWordBits;
    case BPF_RSH:
      return left >> right % kWordBits;
    case BPF_NEG:
      return -left;
    default:
      return std::nullopt;
  }
}

// Nothing if there is no such test.
std::optional<bool> compare(int test, uint32_t left, uint32_t right) {
  switch (test) {
    case BPF_JEQ:
      return left == right;
    case BPF_JGT:
      return left > right;
    case BPF_JGE:
      return left >= right;
    case BPF_JSET:
      return (left & right) != 0;
    default:
      return std::nullopt;
  }
}

// How far it jumps if its test holds, and if it does not.
std::array<uint32_t, 2> jumps_of(const sock_filter& step) {
  return BPF_OP(step.code) == BPF_JA ? std::array{step.k, step.k} : std::array<uint32_t, 2>{step.jt, step.jf};
}

bool is_valid_calculation(const sock_filter& step) {
  const int operation = BPF_OP(step.code);
  if (BPF_SRC(step.code) == BPF_X) {
    return operation != BPF_NEG && calculate(operation, 0, 1);
  }
  return calculate(operation, 0, step.k) && (step.k < kWordBits || (operation != BPF_LSH && operation != BPF_RSH));
}

bool is_valid_step(const sock_filter& step, size_t steps_after) {
  if (step.code > UINT8_MAX) {
    return false;
  }
  if (BPF_CLASS(step.code) == BPF_ALU) {
    return is_valid_calculation(step);
  }
  if (BPF_CLASS(step.code) == BPF_JMP) {
    const auto [if_so, if_not] = jumps_of(step);
    return (step.code == (BPF_JMP | BPF_JA) || compare(BPF_OP(step.code), 0, 0).has_value()) && if_so < steps_after &&
           if_not < steps_after;
  }
  switch (step.code) {
    case BPF_LD | BPF_ABS:
      return step.k < sizeof(seccomp_data) && step.k % sizeof(uint32_t) == 0;
    case BPF_LD | BPF_MEM:
    case BPF_LDX | BPF_MEM:
    case BPF_ST:
    case BPF_STX:
      return step.k < BPF_MEMWORDS;
    case BPF_LD:  // Of the step's constant.
    case BPF_LDX:
    case BPF_LD | BPF_LEN:
    case BPF_LDX | BPF_LEN:
    case BPF_MISC | BPF_TAX:
    case BPF_MISC | BPF_TXA:
    case BPF_RET | BPF_K:
    case BPF_RET | BPF_A:
      return true;
    default:
      return false;
  }
}

// Jumps go only forward, so one pass finds the words that every way to a step has stored.
bool loads_only_what_it_stored(const std::vector<sock_filter>& steps) {
  std::vector<uint16_t> stored_by_jumpers(steps.size(), UINT16_MAX);
  uint16_t stored = 0;
  for (size_t at = 0; at < steps.size(); ++at) {
    const sock_filter& step = steps[at];
    stored &= stored_by_jumpers[at];
    if (step.code == BPF_ST || step.code == BPF_STX) {
      stored |= 1 << step.k;
    } else if (BPF_CLASS(step.code) == BPF_JMP) {
      for (const uint32_t jump : jumps_of(step)) {
        stored_by_jumpers[at + 1 + jump] &= stored;
      }
      stored = UINT16_MAX;
    } else if (BPF_CLASS(step.code) <= BPF_LDX && BPF_MODE(step.code) == BPF_MEM && (stored >> step.k & 1) == 0) {
      return false;
    }
  }
  return true;
}

using Memory = std::array<uint32_t, BPF_MEMWORDS>;

uint32_t fetch(const sock_filter& step, const seccomp_data& call, const Memory& memory) {
  switch (BPF_MODE(step.code)) {
    case BPF_ABS:
      return load<uint32_t>(&bytes_of(call)[step.k]);
    case BPF_MEM:
      return memory[step.k];
    case BPF_LEN:
      return sizeof call;
    default:
      return step.k;
  }
}

uint32_t run(const std::vector<sock_filter>& steps, const seccomp_data& call) {
  uint32_t a = 0;
  uint32_t x = 0;
  Memory memory{};
  for (size_t at = 0;; ++at) {
    const sock_filter& step = steps[at];
    const uint32_t operand = BPF_SRC(step.code) == BPF_X ? x : step.k;
    switch (BPF_CLASS(step.code)) {
      case BPF_LD:
      case BPF_LDX:
        (BPF_CLASS(step.code) == BPF_LD ? a : x) = fetch(step, call, memory);
        break;
      case BPF_ST:
      case BPF_STX:
        memory[step.k] = step.code == BPF_ST ? a : x;
        break;
      case BPF_ALU:
        if (const std::optional<uint32_t> result = calculate(BPF_OP(step.code), a, operand)) {
          a = *result;
          break;
        }
        return SECCOMP_RET_KILL_THREAD;
      case BPF_JMP:
        at += jumps_of(step)[compare(BPF_OP(step.code), a, operand).value_or(true) ? 0 : 1];
        break;
      case BPF_MISC:
        a = x = BPF_MISCOP(step.code) == BPF_TAX ? a : x;
        break;
      default:
        return BPF_RVAL(step.code) == BPF_A ? a : step.k;
    }
  }
}

int32_t leniency_of(uint32_t answer) { return static_cast<int32_t>(answer & SECCOMP_RET_ACTION_FULL); }

}  // namespace

bool CallFilter::is_valid(const std::vector<sock_filter>& steps) {
  for (size_t at = 0; at < steps.size(); ++at) {
    if (!is_valid_step(steps[at], steps.size() - at - 1)) {
      return false;
    }
  }
  return !steps.empty() && BPF_CLASS(steps.back().code) == BPF_RET && loads_only_what_it_stored(steps);
}

std::shared_ptr<const CallFilter> CallFilter::strict() {
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t call : {SYS_read, SYS_write, SYS_exit, SYS_rt_sigreturn}) {
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1));
    steps.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW));
  }
  steps.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_KILL_THREAD));
  const auto filter = std::make_shared<CallFilter>(std::move(steps), nullptr);
  filter->mode_ = SECCOMP_MODE_STRICT;
  return filter;
}

uint32_t CallFilter::judge(const seccomp_data& call) const {
  uint32_t strictest = SECCOMP_RET_ALLOW;
  for (const CallFilter* filter = this; filter != nullptr; filter = filter->earlier_.get()) {
    const uint32_t answer = run(filter->steps_, call);
    strictest = leniency_of(answer) < leniency_of(strictest) ? answer : strictest;
  }
  return strictest;
}

bool CallFilter::follows_from(const CallFilter* other) const {
  const CallFilter* filter = this;
  while (filter != other && filter != nullptr) {
    filter = filter->earlier_.get();
  }
  return filter == other;
}

// Linux counts the steps that it has turned them into, of which each filter begins with a few.
bool CallFilter::is_too_long() const {
  constexpr size_t kMostSteps = 32768, kStepsForEachFilter = 8;
  size_t steps = 0;
  for (const CallFilter* filter = this; filter != nullptr; filter = filter->earlier_.get()) {
    steps += filter->steps_.size() + kStepsForEachFilter;
  }
  return steps > kMostSteps;
}

}  // namespace simclock::kernel
