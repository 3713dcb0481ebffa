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

}  // namespace simclock::machine
