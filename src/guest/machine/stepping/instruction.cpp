#include "guest/machine/stepping/instruction.h"

#include <sys/mman.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/machine.h"
#include "guest/machine/rewriting/decoder.h"

namespace simclock::machine {
namespace {

using Field = Instruction::Field;
using Kind = Instruction::Kind;

constexpr size_t kRememberedInstructions = 8192;
// No CPU runs a locked instruction, a fence or a pause in less time than this many others.
constexpr uint8_t kSlowWeight = 16;

std::optional<Field> field_for(x86_reg name) {
  using R = Registers;
  static constexpr std::pair<x86_reg, Field> kFields[] = {
      {X86_REG_INVALID, nullptr}, {X86_REG_RAX, &R::rax}, {X86_REG_RBX, &R::rbx},    {X86_REG_RCX, &R::rcx},
      {X86_REG_RDX, &R::rdx},     {X86_REG_RSI, &R::rsi}, {X86_REG_RDI, &R::rdi},    {X86_REG_RBP, &R::rbp},
      {X86_REG_RSP, &R::rsp},     {X86_REG_R8, &R::r8},   {X86_REG_R9, &R::r9},      {X86_REG_R10, &R::r10},
      {X86_REG_R11, &R::r11},     {X86_REG_R12, &R::r12}, {X86_REG_R13, &R::r13},    {X86_REG_R14, &R::r14},
      {X86_REG_R15, &R::r15},     {X86_REG_RIP, &R::rip}, {X86_REG_FS, &R::fs_base}, {X86_REG_GS, &R::gs_base},
      {X86_REG_CS, nullptr},      {X86_REG_DS, nullptr},  {X86_REG_ES, nullptr},     {X86_REG_SS, nullptr}};
  const auto* found = std::ranges::find(kFields, name, &std::pair<x86_reg, Field>::first);
  return found != std::end(kFields) ? std::optional{found->second} : std::nullopt;
}

bool is_among(const cs_insn& decoded, std::initializer_list<x86_insn> set) {
  return std::ranges::find(set, decoded.id) != set.end();
}

bool is_in_group(const cs_insn& decoded, uint8_t group) {
  return std::ranges::count(std::span(decoded.detail->groups, decoded.detail->groups_count), group) > 0;
}

bool uses_avx512(const cs_insn& decoded) {
  constexpr uint8_t kEvex = 0x62;
  return decoded.detail->x86.opcode[0] == kEvex || decoded.bytes[0] == kEvex ||
         std::ranges::any_of(operands_of(decoded), [](const cs_x86_op& operand) {
           return operand.type == X86_OP_REG && operand.reg >= X86_REG_K0 && operand.reg <= X86_REG_K7;
         });
}

void add_memory_operand(Instruction& instruction, const cs_x86_op& operand) {
  const std::optional<Field> segment = field_for(operand.mem.segment);
  const std::optional<Field> base = field_for(operand.mem.base);
  const std::optional<Field> index = field_for(operand.mem.index);
  const int64_t displacement = operand.mem.disp + (base == &Registers::rip ? instruction.size : 0);
  if (segment && base && index && displacement == static_cast<int32_t>(displacement) &&
      instruction.memory.size() < instruction.memory.capacity()) {
    instruction.memory.push_back({*segment, *base, *index, static_cast<int32_t>(displacement),
                                  static_cast<uint8_t>(operand.mem.scale), operand.size});
  } else {
    instruction.reads_unknown_memory = true;
  }
}

bool names_register(const cs_insn& decoded, std::span<const x86_reg> family) {
  return std::ranges::any_of(operands_of(decoded), [&](const cs_x86_op& operand) {
    return operand.type == X86_OP_REG && std::ranges::count(family, operand.reg) > 0;
  });
}

// A load can use its own destination, which then need not be put back.
bool take_destination_as_spare(Instruction& instruction, const cs_insn& decoded) {
  constexpr uint8_t kExtendsRegisterOrBase = 5, kStackPointer = 4;
  const cs_x86& details = decoded.detail->x86;
  instruction.spare_register = instruction.code[instruction.rip_relative_at - 1] >> 3 & 7;
  return instruction.overwrites_spare =
             is_among(decoded, {X86_INS_MOV, X86_INS_LEA, X86_INS_MOVZX, X86_INS_MOVSX, X86_INS_MOVSXD}) &&
             details.operands[0].type == X86_OP_REG && details.operands[0].size >= 4 && details.opcode[0] != 0x8e &&
             (details.rex & kExtendsRegisterOrBase) == 0 && instruction.spare_register != kStackPointer;
}

// An instruction with a memory operand names two general registers at most, and uses none of these unnamed.
bool find_spare_register(Instruction& instruction, const cs_insn& decoded) {
  static constexpr std::pair<uint8_t, std::array<x86_reg, 4>> kCandidates[] = {
      {6, {X86_REG_RSI, X86_REG_ESI, X86_REG_SI, X86_REG_SIL}},
      {7, {X86_REG_RDI, X86_REG_EDI, X86_REG_DI, X86_REG_DIL}},
      {5, {X86_REG_RBP, X86_REG_EBP, X86_REG_BP, X86_REG_BPL}}};
  const auto& [number, family] =
      *std::ranges::find_if(kCandidates, [&](const auto& each) { return !names_register(decoded, each.second); });
  instruction.spare_register = number;
  // A prefix bit that means nothing beside rip would choose another register.
  const cs_insn* changed = decode(instruction.based_on(number), 0);
  return changed != nullptr && std::ranges::any_of(operands_of(*changed), [wanted = family[0]](const auto& operand) {
           return operand.type == X86_OP_MEM && operand.mem.base == wanted;
         });
}

// Returns false if the instruction has such a displacement but its place is not certain. It may overwrite `decoded`.
bool find_rip_relative(Instruction& instruction, const cs_insn& decoded) {
  const std::optional<uint8_t> at = find_rip_displacement(decoded);
  instruction.rip_relative_at = at.value_or(0);
  return at &&
         (*at == 0 || take_destination_as_spare(instruction, decoded) || find_spare_register(instruction, decoded));
}

// For a branch decoded at address 0.
Kind classify_branch(Instruction& instruction, const cs_insn& decoded) {
  const cs_x86& details = decoded.detail->x86;
  const bool has_16_bit_operand = details.prefix[2] != 0 && (details.rex & 8) == 0;
  const cs_x86_op& operand = details.operands[0];
  if (has_16_bit_operand || instruction.reads_unknown_memory) {
    return Kind::kInPlace;
  }
  if (decoded.id == X86_INS_RET) {
    instruction.distance = details.op_count > 0 ? operand.imm & 0xffff : 0;
    return Kind::kReturn;
  }
  if (details.op_count > 0 && operand.type == X86_OP_IMM) {
    instruction.target = &Registers::rip;
    instruction.distance = operand.imm;
  } else if (details.op_count > 0 && operand.type == X86_OP_REG) {
    instruction.target = field_for(operand.reg).value_or(nullptr);
  }
  const bool is_short_condition = (details.opcode[0] & 0xf0) == 0x70;
  if (is_short_condition || (details.opcode[0] == 0x0f && (details.opcode[1] & 0xf0) == 0x80)) {
    instruction.condition = details.opcode[is_short_condition ? 0 : 1] & 0x0f;
    return Kind::kConditionalJump;
  }
  if ((details.opcode[0] & 0xfc) == 0xe0) {
    instruction.steps_in_place = true;
    return Kind::kCounterJump;
  }
  return decoded.id == X86_INS_JMP ? Kind::kJump : decoded.id == X86_INS_CALL ? Kind::kCall : Kind::kInPlace;
}

Kind classify(Instruction& instruction, const cs_insn& decoded) {
  if (decoded.id == X86_INS_XBEGIN || uses_avx512(decoded) || is_in_group(decoded, CS_GRP_IRET)) {
    return Kind::kUnknown;
  }
  if (is_among(decoded, {X86_INS_SYSCALL, X86_INS_SYSENTER, X86_INS_INT1, X86_INS_RDTSC, X86_INS_RDTSCP}) ||
      is_in_group(decoded, CS_GRP_INT)) {
    return Kind::kTrap;
  }
  if (is_among(decoded, {X86_INS_POPF, X86_INS_POPFQ, X86_INS_CPUID})) {
    return decoded.id == X86_INS_POPFQ ? Kind::kPopFlags : Kind::kInPlace;
  }
  if (is_in_group(decoded, CS_GRP_JUMP) || is_in_group(decoded, CS_GRP_CALL) || is_in_group(decoded, CS_GRP_RET) ||
      is_in_group(decoded, CS_GRP_BRANCH_RELATIVE) ||
      is_among(decoded, {X86_INS_LOOP, X86_INS_LOOPE, X86_INS_LOOPNE, X86_INS_LJMP, X86_INS_LCALL})) {
    return classify_branch(instruction, decoded);
  }
  // The x87 unit records its instructions' addresses, and a repeated string instruction is many steps.
  const uint8_t opcode = decoded.detail->x86.opcode[0];
  const bool is_x87 = (opcode & 0xf8) == 0xd8;
  const bool is_string = opcode >= 0xa4 && opcode <= 0xaf && !instruction.memory.empty();
  instruction.steps_in_place = is_x87 || is_string;
  return find_rip_relative(instruction, decoded) ? Kind::kMovable : Kind::kInPlace;
}

bool is_slow(const Instruction& instruction, const cs_insn& decoded) {
  return decoded.detail->x86.prefix[0] == X86_PREFIX_LOCK || is_among(decoded, {X86_INS_PAUSE, X86_INS_MFENCE}) ||
         (decoded.id == X86_INS_XCHG && !instruction.memory.empty());
}

Instruction describe(const Instruction::Code& code) {
  Instruction instruction{.code = code, .size = 1};
  const cs_insn* decoded = decode(code, 0);
  if (decoded == nullptr) {
    return instruction;
  }
  instruction.size = decoded->size;
  instruction.reads_unknown_memory =
      is_among(*decoded, {X86_INS_XLATB, X86_INS_FRSTOR, X86_INS_FLDENV, X86_INS_FXRSTOR, X86_INS_FXRSTOR64,
                          X86_INS_XRSTOR, X86_INS_XRSTOR64, X86_INS_RDRAND, X86_INS_RDSEED});
  for (const cs_x86_op& operand : operands_of(*decoded)) {
    if (operand.type == X86_OP_MEM && !is_among(*decoded, {X86_INS_LEA, X86_INS_NOP})) {
      add_memory_operand(instruction, operand);
    }
  }
  instruction.is_pause = decoded->id == X86_INS_PAUSE;
  instruction.weight = is_slow(instruction, *decoded) ? kSlowWeight : 1;
  instruction.kind = classify(instruction, *decoded);
  return instruction;
}

const Instruction& remember(const Instruction::Code& code) {
  const Machine::WorkerScope scope;
  static std::vector<Instruction> remembered(kRememberedInstructions);
  Instruction& entry = remembered[hash64(code) % remembered.size()];
  if (entry.size == 0 || entry.code != code) {
    entry = describe(code);
  }
  return entry;
}

}  // namespace

bool is_code(const AddressSpace& space, uint64_t address) {
  const Region* region = space.regions().find(address);
  return region != nullptr && (region->protection & PROT_EXEC) != 0;
}

Range Instruction::Operand::place(const Registers& registers) const {
  const auto value = [&](Field field) { return field != nullptr ? registers.*field : 0; };
  const uint64_t start = value(segment) + value(base) + value(index) * scale + displacement;
  return {start, start + size};
}

const Instruction* Instruction::at(const AddressSpace& space, uint64_t address) {
  Code code{};
  const uint64_t last = address + code.size() - 1;
  const size_t size = page_floor(last) <= address || is_code(space, last) ? code.size() : page_floor(last) - address;
  if (!is_code(space, address) || !simclock_copy(code.data(), reinterpret_cast<const void*>(address), size)) {
    return nullptr;
  }
  const Instruction& instruction = remember(code);
  return instruction.size <= size ? &instruction : nullptr;
}

std::optional<Instruction::Code> Instruction::moved(uint64_t from, uint64_t to) const {
  Code copy = code;
  return rip_relative_at == 0 || keep_target(&copy[rip_relative_at], from, to) ? std::optional{copy} : std::nullopt;
}

Instruction::Code Instruction::based_on(uint8_t register_number) const {
  constexpr uint8_t kRegisterField = 0x38, kWithLongDisplacement = 0x80;
  Code copy = code;
  copy[rip_relative_at - 1] = (code[rip_relative_at - 1] & kRegisterField) | kWithLongDisplacement | register_number;
  return copy;
}

bool Instruction::condition_holds(uint64_t flags) const {
  const auto flag = [&](int bit) { return (flags >> bit & 1) != 0; };
  const bool carry = flag(0), parity = flag(2), zero = flag(6), sign = flag(7), overflow = flag(11);
  const std::array tests{
      overflow, carry, zero, carry || zero, sign, parity, sign != overflow, zero || sign != overflow};
  return tests[condition / 2] != (condition % 2 != 0);
}

}  // namespace simclock::machine
