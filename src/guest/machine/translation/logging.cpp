// Emitter's part for logged blocks. See block_log.h.

#include <cstddef>

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/block_log.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

using Entry = BlockLog::Entry;

// It leaves the flags alone, but not rcx.
void jump_unless_rcx_is_negative(CodeWriter& a, CodeAddress target) {
  a.bswap(rcx);
  a.movzx(ecx, x86::cl);
  a.jecxz(rcx, Imm(add_hidden_jump(a, target)));
}

}  // namespace

// Logged blocks are not linked, since most of them run only a few times. Each finds the next through these.
void Emitter::add_logging_routines() {
  CodeWriter& a = assembler;
  Routines& routines = translations_.routines;
  routines.leave_logged = a.here();
  a.mov(at(meter.departure), make_departure({.kind = Departure::Kind::kComputed}));
  leave(a);

  routines.log_call = a.here();
  jump_if_used_up(a, r11, routines.leave_called);
  add_to_count(kGraceAtCalls);
  a.jump(a.here());

  routines.log_on_or_stop = a.here();
  jump_if_used_up(a, r11, routines.leave_computed);

  aim(routines.log_on_or_stop, a.here());
  routines.log_on = a.here();
  a.mov(at(meter.spare), rax);
  a.mov(rax, at(block_log.latest));
  a.movzx(ecx, x86::word_ptr(rax, offsetof(Entry, bytes)));
  a.lea(rax, x86::ptr(rax, rcx));
  a.mov(at(block_log.latest), rax);
  a.mov(x86::qword_ptr(rax), 0);
  a.mov(x86::ptr(rax, offsetof(Entry, address)), r10);
  a.mov(rcx, at(block_log.negated_limit));
  a.lea(rcx, x86::ptr(rcx, rax));
  a.mov(rax, at(meter.spare));
  jump_unless_rcx_is_negative(a, routines.leave_logged);
  a.movzx(ecx, x86::r10w);
  a.mov(rax, reinterpret_cast<uint64_t>(Translations::tables().logged.data()));
  a.mov(ecx, x86::ptr(rax, rcx, std::countr_zero(sizeof(CodeAddress))));
  a.mov(rax, at(meter.spare));
  a.jecxz(rcx, Imm(add_hidden_jump(a, routines.leave_logged)));
  a.jmp(rcx);
}

void Emitter::add_logged_landing(TranslatedBlock& block) {
  block.landings[kByJump] = here();
  CodeAddress way = 0;
  add_match(block.offset, translations_.routines.leave_logged, way);
  give_back(1 << kRcx);
}

void Emitter::add_logged_body(const TranslatedBlock& block, const BasicBlock& code) {
  CodeWriter& a = assembler;
  const Entry entry = BlockLog::describe(translations_, code);
  a.mov(r10, at(block_log.latest));
  a.mov(x86::dword_ptr(r10), load<uint32_t>(bytes_of(entry).data()));
  a.mov(x86::dword_ptr(r10, offsetof(Entry, first)), entry.first);
  bool r10_holds_entry = true;
  auto offset = static_cast<int32_t>(sizeof entry);
  const LoggedInstruction* logged = &translations_.logged[entry.first];
  for (const GuestInstruction& instruction : code.instructions) {
    for (const LoggedForm::Place& place : logged++->form->places) {
      if (place.base == kNoRegister && place.index == kNoRegister) {
        continue;
      }
      give_back(instruction.registers);
      begin(given_);
      const bool borrows = (given_ & kR10Given) != 0;
      const x86::Gp to = borrows ? x86::gpq(register_unused_by(instruction)) : r10;
      if (borrows) {
        a.mov(at(meter.spare), to);
      }
      if (borrows || !std::exchange(r10_holds_entry, true)) {
        a.mov(to, at(block_log.latest));
      }
      for (const uint8_t number : {place.base, place.index}) {
        if (number != kNoRegister) {
          a.mov(x86::ptr(to, offset), x86::gpq(number));
          offset += sizeof(uint64_t);
        }
      }
      if (borrows) {
        a.mov(to, at(meter.spare));
      }
    }
    if (!instruction.ends_block()) {
      const CodeAddress start = here();
      add_instruction(block, instruction);
      // Whatever is more than a copy may have used r10.
      r10_holds_entry &= here() - start <= instruction.size && (given_ & kR10Given) == 0;
    }
  }
}

void Emitter::add_logged_edge(const Edge& edge) {
  begin(edge.given);
  take_registers();
  take_rcx();
  load_address(kR10, edge.target);
  add_to_count(edge.pending);
  assembler.jump(edge.may_stop ? translations_.routines.log_on_or_stop : translations_.routines.log_on);
}

void Emitter::add_logged_branch(uint8_t condition, const Edge& taken, const Edge& onward) {
  assembler.jump_if(static_cast<x86::CondCode>(condition), here());
  const CodeAddress site = here();
  add_logged_edge(onward);
  aim(site, here());
  add_logged_edge(taken);
}

}  // namespace simclock::machine::translation
