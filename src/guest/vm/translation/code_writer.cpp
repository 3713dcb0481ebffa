#include "guest/vm/translation/code_writer.h"

#include "base/error.h"

namespace simclock::vm {

namespace x86 = asmjit::x86;

CodeWriter::CodeWriter(simclock_translations& memory, uint32_t start) : memory_(memory), start_(start) {
  holder_.init(asmjit::Environment::host(), SIMCLOCK_TRANSLATIONS_AT + start);
  holder_.setErrorHandler(this);
  holder_.textSection()->buffer() = {memory.code + (start - kCodeStart), 0, sizeof memory.code - (start - kCodeStart),
                                     asmjit::CodeBufferFlags::kIsExternal | asmjit::CodeBufferFlags::kIsFixed};
  holder_.attach(this);
}

void CodeWriter::note(uint64_t offset, machine::Work unearned, uint16_t borrowed, simclock_site_kind kind) {
  const bool takes_its_place = has_site_here();
  const bool stands_between = kind == SIMCLOCK_SITE_STRING || kind == SIMCLOCK_SITE_SEARCH ||
                              (kind >= SIMCLOCK_SITE_STOP && kind != SIMCLOCK_SITE_CALL);
  const bool is_boundary = stands_between || (takes_its_place && last_site().is_boundary != 0);
  memory_.site_count += takes_its_place ? 0 : 1;
  last_site() = {.code = here(),
                 .offset = static_cast<uint16_t>(offset),
                 .kept = static_cast<uint16_t>(borrowed | taken_),
                 .unearned_work = static_cast<uint32_t>(unearned),
                 .kind = static_cast<uint8_t>(kind),
                 .is_boundary = static_cast<uint8_t>(is_boundary)};
}

void CodeWriter::note_boundary(uint64_t offset, machine::Work unearned) {
  if (has_site_here()) {
    nop();
  }
  note(offset, unearned);
  last_site().is_boundary = 1;
}

void CodeWriter::trap(simclock_site_kind kind, uint64_t offset, machine::Work unearned, uint16_t borrowed) {
  note(offset, unearned, borrowed, kind);
  mov(variable(offsetof(simclock_variables, site), 4), memory_.site_count - 1);
  jmp(variable(offsetof(simclock_workspace, way_out)));
}

asmjit::Label CodeWriter::trap_later(simclock_site_kind kind, uint64_t offset, machine::Work unearned,
                                     uint16_t borrowed) {
  return traps_.emplace_back(Trap{newLabel(), kind, offset, unearned, static_cast<uint16_t>(borrowed | taken_)}).label;
}

void CodeWriter::add_later_traps() {
  taken_ = 0;
  for (const Trap& later : traps_) {
    bind(later.label);
    trap(later.kind, later.offset, later.unearned, later.kept);
  }
}

void CodeWriter::probe(const x86::Gp& number, simclock_site_kind kind, uint64_t offset, machine::Work unearned,
                       int16_t displacement) {
  // movzx r10d, byte [gs:r10d]
  constexpr std::array<uint8_t, SIMCLOCK_PROBE_BYTES> kLoad = {0x65, 0x67, 0x45, 0x0f, 0xb6, 0x12};
  rorx(x86::r10, number, SIMCLOCK_PROBE_SHIFT);
  note(offset, unearned, 0, kind);
  last_site().displacement = displacement;
  embed(kLoad.data(), kLoad.size());
}

void CodeWriter::give_count_register() {
  mov(variable(offsetof(simclock_variables, work_left)), x86::r11);
  restore(kCount);
  taken_ &= ~(1 << kCount);
}

void CodeWriter::take_count_register(bool was_written) {
  if (was_written) {
    keep(kCount);
  }
  mov(x86::r11, variable(offsetof(simclock_variables, work_left)));
  taken_ |= 1 << kCount;
}

void CodeWriter::give_scratch_register() {
  restore(kScratch);
  taken_ &= ~(1 << kScratch);
}

void CodeWriter::give_gs() {
  set_gs(kept(SIMCLOCK_GS_REGISTER));
  taken_ &= ~(1 << SIMCLOCK_GS_REGISTER);
}

void CodeWriter::take_gs() {
  set_gs(asmjit::Imm(SIMCLOCK_PROBES_AT));
  taken_ |= 1 << SIMCLOCK_GS_REGISTER;
}

void CodeWriter::set_gs(const asmjit::Operand& base) {
  keep(x86::rax.id());
  emit(x86::Inst::kIdMov, x86::rax, base);
  wrgsbase(x86::rax);
  restore(x86::rax.id());
}

void CodeWriter::jump_unless_rcx_is_zero(const asmjit::Label& target) {
  const asmjit::Label zero = newLabel();
  short_().jecxz(x86::rcx, zero);
  jmp(target);
  bind(zero);
}

void CodeWriter::jump_if_rcx_is_negative(const asmjit::Label& target) {
  bswap(x86::rcx);
  movzx(x86::ecx, x86::cl);
  jump_unless_rcx_is_zero(target);
}

int32_t CodeWriter::load_page(uint8_t number, uint64_t offset) {
  mov(x86::gpq(number), page_address());
  auto rest = static_cast<int64_t>(offset);
  if (rest > INT32_MAX) {
    lea(x86::gpq(number), x86::ptr(x86::gpq(number), INT32_MAX));
    rest -= INT32_MAX;
  }
  return static_cast<int32_t>(rest);
}

void CodeWriter::load_address(uint8_t number, uint64_t offset) {
  lea(x86::gpq(number), x86::ptr(x86::gpq(number), load_page(number, offset)));
}

bool CodeWriter::has_site_here() const {
  return memory_.site_count > 0 && memory_.sites[memory_.site_count - 1].code == here();
}

void CodeWriter::handleError(asmjit::Error /*error*/, const char* message, BaseEmitter* /*origin*/) {
  fatal(std::string("a translation for a VM could not be assembled: ") + message);
}

}  // namespace simclock::vm
