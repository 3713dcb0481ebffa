#include "guest/machine/observers/polling.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <tuple>

#include "base/hash.h"
#include "guest/machine/decoded.h"
#include "guest/machine/translation/guest_instruction.h"
#include "guest/machine/translation/memory_use.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

using translation::GuestInstruction;
using Kind = GuestInstruction::Kind;

struct Step {
  Operation operation;
  std::tuple<ZydisRegister, ZydisRegister, uint64_t> place;  // Of its memory.
  bool exchanges = false;                                    // What it stores is the same in each round.
};
using Loop = boost::container::static_vector<Step, 16>;

Step step_of(const GuestInstruction& instruction, const Decoded& decoded) {
  constexpr std::array kExchanges{ZYDIS_MNEMONIC_XCHG, ZYDIS_MNEMONIC_CMPXCHG, ZYDIS_MNEMONIC_BTS, ZYDIS_MNEMONIC_BTR};
  Step step{.operation = instruction.operation};
  for (const translation::MemoryUse& use : translation::MemoryUse::all_of(decoded)) {
    const auto& memory = use.operand.mem;
    step.place = {memory.base, memory.index, instruction.is_rip_relative() ? instruction.target() : memory.disp.value};
    step.exchanges = std::ranges::count(kExchanges, decoded.instruction.mnemonic) > 0;
  }
  return step;
}

// Empty unless the code comes back soon, with no call, and by no conditional jump but its last. It widens `read` to all
// the code that it has looked at.
Loop loop_at(uint64_t start, Range& read) {
  Loop loop;
  for (uint64_t address = start; loop.size() < loop.capacity();) {
    read = {std::min(read.start, address), std::max(read.end, address + kLongestInstruction)};
    const auto code = UserPtr<std::array<uint8_t, kLongestInstruction>>{address}.read();
    const std::optional<Decoded> decoded = code ? Decoded::from(*code) : std::nullopt;
    GuestInstruction next;
    if (!decoded || !next.decode(*code, address)) {
      break;
    }
    const bool jumps = next.kind == Kind::kJump || next.kind == Kind::kConditionalJump;
    if (next.ends_block() && !jumps) {
      break;
    }
    loop.push_back(step_of(next, *decoded));
    if (jumps && next.target() == start) {
      return loop;
    }
    address = next.kind == Kind::kJump ? next.target() : next.end();
  }
  return {};
}

bool polls(const Loop& loop) {
  RegisterSet changing = 0;  // From one round to the next, by the loop's own doing.
  for (const Step& step : loop) {
    changing |= step.operation.outputs;
  }
  RegisterSet polled = 0;
  bool branches_on_it = false;
  for (const Step& step : loop) {
    const Operation& operation = step.operation;
    if ((operation.address_inputs & changing) != 0) {
      return false;
    }
    const bool reads_own_store = operation.loads && std::ranges::any_of(loop, [&](const Step& other) {
                                   return other.operation.stores && !other.exchanges && other.place == step.place;
                                 });
    const bool changes = reads_own_store || (!step.exchanges && (operation.inputs & changing) != 0);
    const bool is_polled = !changes && (operation.loads || (operation.inputs & polled) != 0);
    branches_on_it |= is_polled && operation.branch == Operation::Branch::kConditional;
    changing = changes ? changing | operation.outputs : changing & ~operation.outputs;
    polled = is_polled ? polled | operation.outputs : polled & ~operation.outputs;
  }
  return branches_on_it;
}

}  // namespace

// A thread in brief bursts is stopped twice running in nearly every loop that it enters, and decoding one takes as long
// as ten bursts. So verdicts are kept, by the code alone, which makes them the same whatever this process has seen.
bool is_polling_loop(uint64_t start) {
  struct Verdict {
    uint64_t code_hash = 0;
    bool polls = false;
  };
  static constinit std::array<Verdict, 1024> verdicts;
  constexpr size_t kBytesBefore = 64, kBytesKnown = 240;

  const Range known{start - kBytesBefore, start - kBytesBefore + kBytesKnown};
  const auto code = UserPtr<std::array<uint8_t, kBytesKnown>>{known.start}.read();
  const uint64_t hash = code ? hash64(*code) : 0;
  Verdict& verdict = verdicts[hash % verdicts.size()];
  if (code && verdict.code_hash == hash) {
    return verdict.polls;
  }
  Range read{start, start};
  const bool found = polls(loop_at(start, read));
  if (code && known.contains(read.start, read.size())) {
    verdict = {hash, found};
  }
  return found;
}

}  // namespace simclock::machine
