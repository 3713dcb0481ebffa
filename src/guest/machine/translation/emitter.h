#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/translation/basic_block.h"
#include "guest/machine/translation/meter.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

struct MemoryUse;

// A direct way from one block to another.
struct Edge {
  int64_t target = 0;  // From the module's base.
  int32_t pending = 0;
  bool may_stop = false;
  Given given = kNoneGiven;
  Frame frame = kNoFrame;
  bool to_rest = false;
};

inline Departure departure_for(const Edge& edge, Mode mode = Mode::kLinked) {
  return {.target = edge.target,
          .frame = edge.frame,
          .pending = edge.pending,
          .kind = mode == Mode::kLinked ? Departure::Kind::kEdge : Departure::Kind::kArrival,
          .may_stop = edge.may_stop};
}

struct Call {
  int32_t offset = 0;
  int32_t return_offset = 0;
  int64_t target = 0;
  int32_t pending = 0;
};

// Writes the pieces that translations are made of, at the end of a lane. Each leaves the guest's registers, flags
// and memory as its own code would.
//
// The guest's stack holds its own return addresses. So that the CPU can still pair calls with returns, ours are kept in
// a table and put on the stack only for the instant of the `call` or `ret`.
class Emitter {
 public:
  // Once for each worker, with what Translations::prepare has returned.
  static void prepare(uint8_t* writable_code);

  // With a module and a lane for all that refers to guest code.
  explicit Emitter(Translations& translations, const Module* module = nullptr, Lane* lane = nullptr);
  Emitter(const Emitter&) = delete;
  ~Emitter();

  [[nodiscard]] CodeAddress here() const;
  // Takes back the code from there on.
  void rewind(CodeAddress address);
  void add_routines();
  [[nodiscard]] Given given() const { return given_; }
  // For code that is jumped to.
  void begin(Given given) {
    given_ = given;
    r10_holds_base_ = false;
  }

  void begin_block(const TranslatedBlock& block) {
    begin(block.given);
    added_early_ = 0;
    checked_bases_ = 0;
  }

  // What starts a block of changeable code.
  void add_guard(TranslatedBlock& block, const BasicBlock& code);
  // For an observed block: leaves before the instruction.
  void add_pause(const GuestInstruction& instruction, uint32_t sighting);
  // For a logged block: what precedes its code, its instructions, and its direct ways out.
  void add_logged_landing(TranslatedBlock& block);
  void add_logged_body(const TranslatedBlock& block, const BasicBlock& code);
  void add_logged_edge(const Edge& edge);
  void add_logged_branch(uint8_t condition, const Edge& taken, const Edge& onward);
  void add_instruction(const TranslatedBlock& block, const GuestInstruction& instruction);

  // Adds the block's price and tests the budget, with the flags that the next instruction is about to replace.
  void add_early_budget_check(const TranslatedBlock& block, const GuestInstruction& next, int32_t price);
  // After that, in a frame: tests the return address, which lies that far above the stack pointer.
  void add_early_return_check(const TranslatedBlock& block, int32_t depth, int32_t price);

  // These end a block. `pending` includes its price.
  uint32_t add_departure(Departure departure);
  uint32_t add_conditional_departure(uint8_t condition, Departure departure);
  // With nothing pending. Afterwards, what is pending there is pending here too.
  void add_conditional_jump(uint8_t condition, const TranslatedBlock& to);
  void add_counter_jump(const GuestInstruction& jump, Departure taken, Departure onward);
  void add_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending);
  // To another module, perhaps.
  void add_far_jump(const Edge& edge);
  // The thread comes back to what follows these four, with nothing pending.
  void add_indirect_call(const TranslatedBlock& block, const GuestInstruction& call, int32_t pending);
  void add_far_call(const Call& call, Mode mode);
  // The entry is 0 if the callee has none yet.
  void add_call(const Call& call, CodeAddress entry);
  void add_call_to_r10(const Call& call, Mode mode);
  // Goes on at r10, unless the budget is used up.
  void add_stopping_lookup(Mode mode);

  // An edge to where the thread is expected must follow each of these.
  void add_inlined_call(const Call& call);
  void add_inlined_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending);
  void add_guess(uint16_t module, int64_t offset, Departure miss);
  // Into r10, with the registers taken and rcx spilt.
  void load_pointer(const TranslatedBlock& block, const GuestInstruction& branch);
  void add_to_count(int32_t addend);

  // If the block has no code yet, that must follow, and this decides what is pending there.
  void add_edge(const Edge& edge, TranslatedBlock& to);
  // An edge must follow each of these.
  CodeAddress add_landing(Lookup lookup, const TranslatedBlock& block);
  void add_call_entry();

  // Whether an instruction that is not rip-relative would be redirected.
  [[nodiscard]] bool may_be_low(const GuestInstruction& instruction) const;
  // A block is translated again if it proves to reach low memory. Its old code then starts with a jump to the new.
  void leave_room_for_jump(const TranslatedBlock& block);
  static void forward(CodeAddress old_code, CodeAddress new_code);

  // For an indirect call that has missed. It goes straight to the landing of its first callee, until it has another.
  void note_callee(CodeAddress site, CodeAddress landing);
  // Makes the branch that ends at `site` lead elsewhere.
  static void aim(CodeAddress site, CodeAddress target);
  static CodeAddress code_of(uint32_t departure) {
    return Translations::kDepartureCode.start + departure * Translations::kDepartureBytes;
  }
  // For changeable code: the departure will be taken at its site again once the block is retired.
  void add_door(TranslatedBlock& block, const Departure& departure, bool is_branch);
  // Shuts every way into it. Its code stays, since a thread may be inside.
  void retire(TranslatedBlock& block);

 private:
  class Elsewhere;

  [[nodiscard]] int64_t offset_of(uint64_t address) const { return static_cast<int64_t>(address - base_); }
  uint32_t make_departure(Departure departure);
  void note_origin(FaultOrigin origin);
  void add_miss_routine(Lookup lookup);
  void add_logging_routines();
  void add_self_check(const TranslatedBlock& block, Range code);
  void give_back(uint16_t registers);
  void take_registers();
  void take_rcx();
  // Nothing if it is in the Meter.
  [[nodiscard]] std::optional<uint8_t> register_of_gauge() const;
  void add_copy(const TranslatedBlock& block, const GuestInstruction& instruction, ByteView bytes,
                uint8_t spare = kNoRegister);
  // For one that is not rip-relative.
  void add_plain_copy(const TranslatedBlock& block, const GuestInstruction& instruction);
  bool add_copy_in_reach(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_based_copy(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t base, bool is_saved);
  void add_exit_for_long_string(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_idling();
  void add_effect(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_string(const TranslatedBlock& block, const GuestInstruction& instruction);
  void load_address(uint8_t number, int64_t offset);
  void add_return_landing(int64_t offset, CodeAddress noted_at);
  void add_match(int64_t offset, CodeAddress miss, CodeAddress& way);
  void add_way_to_rest(const TranslatedBlock& block, uint8_t condition, int32_t price);
  void add_budget_check(const TranslatedBlock& block);

  // See Fence.
  template <class LoadAddress>
  void add_fence(const GuestInstruction& instruction, FaultOrigin origin, LoadAddress load_address);
  void add_checks(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_pointer_check(const GuestInstruction& instruction, const FaultOrigin& origin);
  void load_address_of(const GuestInstruction& instruction, const MemoryUse& use, uint8_t number);
  void add_stack_check(const TranslatedBlock& block, const GuestInstruction& instruction);

  // For low memory. The first is for a rip-relative operand.
  [[nodiscard]] bool is_low(const GuestInstruction& instruction) const;
  void load_displacement(uint8_t number);
  void note_redirected(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t spare);
  // Gives the operand as it is with that register, which is made to add the displacement if the address is low.
  GuestInstruction::Pointer redirect(const GuestInstruction::Pointer& pointer, int32_t displacement, uint8_t number);
  void add_displaced_copy(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t base,
                          bool is_saved);
  // Returns false, having added nothing, if it has no such form.
  bool add_redirected(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_redirected_string(const TranslatedBlock& block, const GuestInstruction& instruction);

  Translations& translations_;
  const Module* module_;
  Lane* lane_;
  uint64_t base_;
  Given given_ = kNoneGiven;
  bool r10_holds_base_ = false;
  uint16_t checked_bases_ = 0;  // Registers that this block has had checked, and not changed since.
  int32_t added_early_ = 0;     // To the gauge, in this block. A fault takes it off again.
};

}  // namespace simclock::machine::translation
