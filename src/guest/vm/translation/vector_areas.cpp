#include "guest/vm/translation/vector_areas.h"

#include "cpu/xsave_area.h"
#include "guest/machine/context.h"
#include "guest/vm/linux/board/translation.h"

namespace simclock::vm {
namespace {

namespace x86 = asmjit::x86;
using asmjit::Label;
using State = machine::VectorState;
using x86::eax;
using x86::ecx;
using x86::edx;
using x86::rax;
using x86::rcx;
using x86::rdx;
using x86::rsi;

constexpr int kWordBytes = 8, kWordShift = 3;

x86::Mem in_host_area(size_t offset) {
  return x86::ptr_rel(SIMCLOCK_LINK_AT + offsetof(simclock_workspace, host_area) + offset);
}

class AreaCode {
 public:
  AreaCode(x86::Assembler& code, const x86::Mem& area, const x86::Mem& asked)
      : a(code), area_(area), asked_(asked.cloneResized(4)) {}

  void save_legacy() {
    a.fxsave64(area_);
    hide_host(cpu::kAnnouncedComponents);
  }

  // The host's plain form stores all that it is asked for, on any CPU.
  void save(bool is_compact) {
    const Label done = a.newLabel();
    ask_for_narrow_state();
    a.xsave64(area_, edx, eax);
    hide_host(0);
    if (is_compact) {
      a.mov(field(offsetof(State, components), 8), rax);
      a.mov(field(offsetof(State, header), 4), eax);
      a.mov(field(offsetof(State, header) + 4, 4), INT32_MIN);
    }
    mark(offsetof(State, components), true);
    unless_wide_state_is_asked_for(done);
    mark(offsetof(State, components), false);
    if (cpu::wide_place_on_host()) {
      save_wide_state(is_compact, done);
    }
    a.bind(done);
  }

  // Whatever can fault comes before the first register changes.
  void restore() {
    const Label narrow = a.newLabel(), done = a.newLabel();
    if (cpu::wide_place_on_host()) {
      unless_wide_state_is_asked_for(narrow);
      fetch_wide_state(narrow);
    }
    a.bind(narrow);
    ask_for_narrow_state();
    a.xrstor64(area_, edx, eax);
    if (cpu::wide_place_on_host()) {
      unless_wide_state_is_asked_for(done);
      a.xrstor64(in_host_area(0), edx, eax);
    }
    a.bind(done);
  }

 private:
  [[nodiscard]] x86::Mem field(size_t offset, uint32_t size) const {
    return area_.cloneAdjusted(static_cast<int64_t>(offset)).cloneResized(size);
  }

  // These two leave the components in edx:eax.
  void ask_for_narrow_state() {
    a.mov(eax, asked_);
    a.mov(ecx, cpu::kAnnouncedComponents);
    a.pext(eax, eax, ecx);
    a.mov(edx, 0);
  }
  void unless_wide_state_is_asked_for(const Label& target) {
    const Label is_asked_for = a.newLabel();
    a.mov(eax, cpu::kWideComponents);
    a.mov(edx, 0);
    a.mov(ecx, asked_);
    a.not_(ecx);
    a.pext(ecx, ecx, eax);
    a.short_().jecxz(ecx, is_asked_for);
    a.jmp(target);
    a.bind(is_asked_for);
  }

  // Sets or clears the components of eax in one of the header's words.
  void mark(size_t offset, bool are_present) {
    a.mov(ecx, field(offset, 4));
    a.pext(edx, ecx, eax);
    a.pdep(edx, edx, eax);
    a.not_(edx);
    a.lea(ecx, x86::ptr(rcx, rdx, 0, 1));
    if (are_present) {
      a.lea(ecx, x86::ptr(rcx, rax));
    }
    a.mov(field(offset, 4), ecx);
    a.mov(edx, 0);
  }

  // Writes over what CPUs fill in as they like, in these components and in those of eax.
  void hide_host(uint64_t surely_saved) {
    const auto if_saved = [&](uint64_t components, const auto& add_stores) {
      const Label done = a.newLabel();
      if ((surely_saved & components) == 0) {
        a.mov(ecx, components);
        a.pext(ecx, eax, ecx);
        a.short_().jecxz(ecx, done);
      }
      add_stores();
      a.bind(done);
    };
    if_saved(State::kX87, [&] {
      a.mov(field(offsetof(State, x87_opcode), 2), 0);
      a.mov(field(offsetof(State, x87_instruction), 8), 0);
      a.mov(field(offsetof(State, x87_operand), 8), 0);
    });
    if_saved(State::kSse | State::kAvx, [&] { a.mov(field(offsetof(State, mxcsr_mask), 4), State{}.mxcsr_mask); });
  }

  // `add_body` gets the word in the host's area, and that in the program's if the registers begin at `offset` there.
  void for_each_wide_word(size_t offset, const auto& add_body) {
    const Label next = a.newLabel();
    x86::Mem in_area = field(offset - kWordBytes, kWordBytes);
    in_area.setIndex(rcx, kWordShift);
    a.lea(rdx, in_host_area(*cpu::wide_place_on_host() - kWordBytes));
    a.mov(ecx, cpu::kWideBytes / kWordBytes);
    a.bind(next);
    add_body(x86::qword_ptr(rdx, rcx, kWordShift), in_area);
    a.loop(rcx, next);
  }

  void copy(const x86::Mem& to, const x86::Mem& from) {
    a.mov(rax, from);
    a.mov(to, rax);
  }

  void save_wide_state(bool is_compact, const Label& if_blank) {
    const Label is_used = a.newLabel();
    a.xsave64(in_host_area(0), edx, eax);
    // The header would not do, since CPUs differ in when they notice that registers are back at zero.
    for_each_wide_word(cpu::kWideAt, [&](const x86::Mem& on_host, const x86::Mem& /*in_area*/) {
      const Label is_zero = a.newLabel();
      a.mov(rax, rcx);
      a.mov(rcx, on_host);
      a.short_().jecxz(rcx, is_zero);
      a.short_().jmp(is_used);
      a.bind(is_zero);
      a.mov(rcx, rax);
    });
    a.jmp(if_blank);
    a.bind(is_used);
    for_each_wide_word(is_compact ? cpu::kCompactWideAt : cpu::kWideAt,
                       [&](const x86::Mem& on_host, const x86::Mem& in_area) { copy(in_area, on_host); });
    a.mov(eax, cpu::kWideComponents);
    mark(offsetof(State, components), true);
    if (is_compact) {
      mark(offsetof(State, header), true);
    }
  }

  // Readies the host's area for `xrstor`.
  void fetch_wide_state(const Label& done) {
    // The top byte of the header's second word is 128 in the compact form, and else 0.
    static_assert(cpu::kWideAt - cpu::kCompactWideAt == 2 * 128);
    const x86::Mem form = field(offsetof(State, header) + kWordBytes - 1, 1);
    const x86::Mem own_start = in_host_area(0).cloneResized(kWordBytes);
    a.mov(ecx, field(offsetof(State, components), 4));
    a.pext(ecx, ecx, eax);
    a.pdep(ecx, ecx, eax);
    a.mov(in_host_area(offsetof(State, components)), rcx);
    a.short_().jecxz(ecx, done);
    a.mov(own_start, rsi);
    a.movzx(ecx, form);
    a.not_(rcx);
    a.lea(rsi, x86::ptr(rsi, rcx, 1, 2));
    for_each_wide_word(cpu::kWideAt, [&](const x86::Mem& on_host, const x86::Mem& in_area) { copy(on_host, in_area); });
    a.mov(rsi, own_start);
  }

  x86::Assembler& a;
  x86::Mem area_, asked_;
};

}  // namespace

void write_vector_move(x86::Assembler& code, machine::Telltale kind, const x86::Mem& area, const x86::Mem& asked) {
  AreaCode writer(code, area, asked);
  switch (kind) {
    case machine::Telltale::kFxsave:
      return writer.save_legacy();
    case machine::Telltale::kXrstor:
      return writer.restore();
    default:
      return writer.save(kind == machine::Telltale::kCompactXsave);
  }
}

}  // namespace simclock::vm
