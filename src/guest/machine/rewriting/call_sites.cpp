#include "guest/machine/rewriting/call_sites.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/assembler.h"
#include "guest/machine/stepping/instruction.h"
#include "guest/machine/telltales/sites.h"

namespace simclock::machine {
namespace {

constexpr size_t kSiteSize = 2;  // Of both instructions.
constexpr size_t kJumpSize = 5;
constexpr size_t kLongestMove = 7;
constexpr size_t kLongestFollower = 12;
constexpr size_t kStubSize = 64;
constexpr size_t kFollowerOffset = 40;

// Opcodes that raise SIGILL or SIGSEGV at their own address, whatever follows them.
constexpr auto kFaultingOpcodes =
    std::to_array<uint8_t>({0x06, 0x07, 0x0e, 0x16, 0x17, 0x1e, 0x1f, 0x27, 0x2f, 0x37, 0x3f, 0x60, 0x61, 0x6c,
                            0x6d, 0x6e, 0x6f, 0x9a, 0xce, 0xea, 0xec, 0xed, 0xee, 0xef, 0xf4, 0xfa, 0xfb});
// Before `b8`, these could make it a move to r8d, or an operand of a longer instruction.
constexpr auto kAmbiguousBeforeMove = std::to_array<uint8_t>({0x41, 0x43, 0x45, 0x47, 0x49, 0x89, 0x8b, 0x8d});

const uint8_t* code_at(uint64_t address) { return reinterpret_cast<const uint8_t*>(address); }

bool is_among(uint8_t byte, ByteView set) { return std::ranges::find(set, byte) != set.end(); }

void commit(const Assembler& assembler) {
  host_memory::overwrite(assembler.start(), assembler.code(), kCodeProtection);
}

// To drop one page must undo it whole, so all the code that the stub stands for must lie in one, and in a copy of ours.
void divert(const AddressSpace& space, Range code, const Assembler& stub) {
  const Region& region = *space.regions().find(code.start);
  if (page_floor(code.start) != page_floor(code.end - 1) || !space.code_copies.claim(region, code.start)) {
    return;
  }
  commit(stub);
  Assembler patch(code.start);
  patch.jump(stub.start());
  commit(patch);
  // Writing it has let the host run its page, which may be doubtful.
  withhold_doubtful_pages(region, code);
}

// Where a jump at `address` leads, if it is one of ours.
std::optional<uint64_t> stub_behind(const AddressSpace& space, uint64_t address) {
  const uint64_t target = address + kJumpSize + load<int32_t>(code_at(address + 1));
  if (*code_at(address) == Assembler::kJump && stubs_near(space.slot(), address).contains(target)) {
    return target;
  }
  return std::nullopt;
}

// With `must_fault`, the third byte of a jump from `from` to the stub is an instruction that faults.
std::optional<uint64_t> find_free_stub(Range stubs, uint64_t from, bool must_fault) {
  for (uint64_t stub = stubs.start; stub < scratch_page(stubs).start && stub - from < 2 * kGiB; stub += kStubSize) {
    const auto third_byte = static_cast<uint8_t>((stub - from - kJumpSize) >> 8);
    if ((!must_fault || is_among(third_byte, kFaultingOpcodes)) && *code_at(stub) == 0) {
      return stub;
    }
  }
  return std::nullopt;
}

// The size of a `mov $number, %eax` or `%rax` that ends at `site`, or 0.
size_t size_of_number_move(uint64_t site, uint64_t number) {
  const uint8_t* end = code_at(site);
  if (load<uint32_t>(end - 4) != number) {
    return 0;
  }
  if (end[-7] == 0x48 && end[-6] == 0xc7 && end[-5] == 0xc0) {
    return 7;
  }
  return end[-5] == 0xb8 && !is_among(end[-6], kAmbiguousBeforeMove) ? 5 : 0;
}

// The instruction at `from` as it would be at `to`. Empty if it cannot move, or leaves no room for a jump.
// A fault in a stub would show the guest our address.
Bytes moved_follower(const AddressSpace& space, uint64_t from, uint64_t to) {
  const Instruction* follower = Instruction::at(space, from);
  if (follower == nullptr || !follower->is_harmless || follower->size < kJumpSize - kSiteSize ||
      follower->size > kLongestFollower) {
    return {};
  }
  const std::optional<Instruction::Code> code = follower->moved(from, to);
  return code ? Bytes(code->begin(), code->begin() + follower->size) : Bytes{};
}

// The `syscall` stays, so jumps to it and restarts of it simply trap.
void replace_move(const AddressSpace& space, uint64_t site, size_t move_size) {
  const uint64_t move = site - move_size;
  if (const std::optional<uint64_t> stub = find_free_stub(stubs_near(space.slot(), site), move, false)) {
    Assembler body(*stub);
    body.add({code_at(move), move_size});
    body.leave_for_call(site + kSiteSize, site + kSiteSize);
    divert(space, {move, site + kSiteSize}, body);
  }
}

void replace_site_and_follower(const AddressSpace& space, uint64_t site, void (Assembler::*leave)(uint64_t, uint64_t)) {
  const uint64_t follower = site + kSiteSize;
  const std::optional<uint64_t> stub = find_free_stub(stubs_near(space.slot(), site), site, true);
  if (const Bytes moved = stub ? moved_follower(space, follower, *stub + kFollowerOffset) : Bytes{}; !moved.empty()) {
    Assembler body(*stub);
    (body.*leave)(follower, *stub + kFollowerOffset);
    body.pad_to(kFollowerOffset);
    body.add(moved);
    body.jump(follower + moved.size());
    divert(space, {site, follower + moved.size()}, body);
  }
}

// Code that a program makes for itself may change again, so only a file's is rewritten.
bool is_in_fixed_code(const AddressSpace& space, uint64_t site) {
  const Region* region = space.regions().find(site);
  return region != nullptr && region->file && !region->shared && region->protection == kCodeProtection &&
         region->range.contains(site - kLongestMove, kLongestMove + kSiteSize + kLongestFollower) &&
         region->file->allow_rewriting();
}

}  // namespace

void rewrite_call_site(AddressSpace& space, uint64_t site, uint64_t number) {
  // Unwinders know the return from a signal handler by its bytes.
  if (!is_in_fixed_code(space, site) || number == SYS_rt_sigreturn || stub_behind(space, site - 5) ||
      stub_behind(space, site - 7)) {
    return;
  }
  if (const size_t move_size = size_of_number_move(site, number)) {
    replace_move(space, site, move_size);
  } else {
    replace_site_and_follower(space, site, &Assembler::leave_for_call);
  }
}

void rewrite_rdtsc_site(AddressSpace& space, uint64_t site) {
  if (is_in_fixed_code(space, site)) {
    replace_site_and_follower(space, site, &Assembler::leave_intact);
  }
}

std::optional<uint64_t> find_displaced_instruction(const AddressSpace& space, uint64_t address) {
  const uint64_t site = address - kSiteSize;
  const Region* region = space.regions().find(address);
  if (region == nullptr || (region->protection & PROT_EXEC) == 0 || !region->range.contains(site, kJumpSize)) {
    return std::nullopt;
  }
  const std::optional<uint64_t> stub = stub_behind(space, site);
  return stub ? std::optional{*stub + kFollowerOffset} : std::nullopt;
}

}  // namespace simclock::machine
