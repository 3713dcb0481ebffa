#include "guest/machine/stepping/instruction.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "guest/machine/machine.h"
#include "guest/machine/rewriting/decoder.h"

namespace simclock::machine {
namespace {

using Field = Instruction::Field;
using Kind = Instruction::Kind;

constexpr size_t kRememberedInstructions = 8192;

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

std::span<const cs_x86_op> operands_of(const cs_insn& decoded) {
  return {decoded.detail->x86.operands, decoded.detail->x86.op_count};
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

// Returns false if the instruction has such a displacement but its place is not certain.
bool find_rip_relative(Instruction& instruction, const cs_insn& decoded) {
  for (const cs_x86_op& operand : operands_of(decoded)) {
    if (operand.type == X86_OP_MEM && (operand.mem.base == X86_REG_RIP || operand.mem.base == X86_REG_EIP)) {
      const uint8_t at = decoded.detail->x86.encoding.modrm_offset + 1;
      instruction.rip_relative_at = at;
      return operand.mem.base == X86_REG_RIP && at > 1 && at + sizeof(int32_t) <= decoded.size &&
             (decoded.bytes[at - 1] & 0xc7) == 0x05 && load<int32_t>(&decoded.bytes[at]) == operand.mem.disp;
    }
  }
  return true;
}

// For a branch decoded at address 0.
Kind classify_branch(Instruction& instruction, const cs_insn& decoded) {
  const cs_x86& details = decoded.detail->x86;
  if (details.prefix[2] != 0 || details.prefix[3] != 0 || instruction.reads_unknown_memory) {
    return Kind::kInPlace;
  }
  if (details.op_count == 0) {
    return decoded.id == X86_INS_RET ? Kind::kReturn : Kind::kInPlace;
  }
  if (const cs_x86_op& operand = details.operands[0]; operand.type == X86_OP_IMM) {
    instruction.target = &Registers::rip;
    instruction.distance = operand.imm;
  } else if (operand.type == X86_OP_REG) {
    instruction.target = field_for(operand.reg).value_or(nullptr);
  }
  const bool is_short_condition = (details.opcode[0] & 0xf0) == 0x70;
  if (is_short_condition || (details.opcode[0] == 0x0f && (details.opcode[1] & 0xf0) == 0x80)) {
    instruction.condition = details.opcode[is_short_condition ? 0 : 1] & 0x0f;
    return Kind::kConditionalJump;
  }
  return decoded.id == X86_INS_JMP ? Kind::kJump : decoded.id == X86_INS_CALL ? Kind::kCall : Kind::kInPlace;
}

Kind classify(Instruction& instruction, const cs_insn& decoded) {
  if (is_among(decoded, {X86_INS_PUSHF, X86_INS_PUSHFQ, X86_INS_POPF, X86_INS_POPFQ, X86_INS_SYSCALL, X86_INS_SYSENTER,
                         X86_INS_INT1, X86_INS_XBEGIN, X86_INS_CPUID}) ||
      uses_avx512(decoded) || is_in_group(decoded, CS_GRP_INT) || is_in_group(decoded, CS_GRP_IRET)) {
    return Kind::kUnsteppable;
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
  return !is_x87 && !is_string && find_rip_relative(instruction, decoded) ? Kind::kMovable : Kind::kInPlace;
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
  instruction.kind = classify(instruction, *decoded);
  return instruction;
}

}  // namespace

Range Instruction::Operand::place(const Registers& registers) const {
  const auto value = [&](Field field) { return field != nullptr ? registers.*field : 0; };
  const uint64_t start = value(segment) + value(base) + value(index) * scale + displacement;
  return {start, start + size};
}

const Instruction& Instruction::from(const Code& code) {
  const Machine::WorkerScope scope;
  static std::vector<Instruction> remembered(kRememberedInstructions);
  Instruction& entry = remembered[hash64(code) % remembered.size()];
  if (entry.size == 0 || entry.code != code) {
    entry = describe(code);
  }
  return entry;
}

bool Instruction::condition_holds(uint64_t flags) const {
  const auto flag = [&](int bit) { return (flags >> bit & 1) != 0; };
  const bool carry = flag(0), parity = flag(2), zero = flag(6), sign = flag(7), overflow = flag(11);
  const std::array tests{
      overflow, carry, zero, carry || zero, sign, parity, sign != overflow, zero || sign != overflow};
  return tests[condition / 2] != (condition % 2 != 0);
}

}  // namespace simclock::machine
