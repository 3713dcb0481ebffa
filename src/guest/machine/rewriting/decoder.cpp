#include "guest/machine/rewriting/decoder.h"

#include "base/error.h"

namespace simclock::machine {
namespace {

// Capstone allocates with malloc, so this stays out of every arena.
struct Decoder {
  Decoder() {
    ensure(cs_open(CS_ARCH_X86, CS_MODE_64, &handle) == CS_ERR_OK, "Capstone was built without x86");
    cs_option(handle, CS_OPT_DETAIL, CS_OPT_ON);
    instruction = cs_malloc(handle);
  }

  csh handle = 0;
  cs_insn* instruction = nullptr;
};

}  // namespace

const cs_insn* decode(ByteView code, uint64_t address) {
  static const Decoder decoder;
  const uint8_t* next = code.data();
  size_t size = code.size();
  return cs_disasm_iter(decoder.handle, &next, &size, &address, decoder.instruction) ? decoder.instruction : nullptr;
}

std::optional<uint8_t> find_rip_displacement(const cs_insn& decoded) {
  for (const cs_x86_op& operand : operands_of(decoded)) {
    if (operand.type == X86_OP_MEM && (operand.mem.base == X86_REG_RIP || operand.mem.base == X86_REG_EIP)) {
      const uint8_t at = decoded.detail->x86.encoding.modrm_offset + 1;
      const bool certain = operand.mem.base == X86_REG_RIP && at > 1 && at + sizeof(int32_t) <= decoded.size &&
                           (decoded.bytes[at - 1] & 0xc7) == 0x05 &&
                           load<int32_t>(&decoded.bytes[at]) == operand.mem.disp;
      return certain ? std::optional{at} : std::nullopt;
    }
  }
  return 0;
}

bool keep_target(uint8_t* displacement, uint64_t from, uint64_t to) {
  const auto distance = static_cast<int64_t>(load<int32_t>(displacement) + from - to);
  copy_bytes(bytes_of(static_cast<int32_t>(distance)), displacement);
  return distance == static_cast<int32_t>(distance);
}

}  // namespace simclock::machine
