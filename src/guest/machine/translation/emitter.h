#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/translation/basic_block.h"
#include "guest/machine/translation/meter.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

// A direct way from one block to another.
struct Edge {
  int64_t target = 0;  // From the module's base.
  int32_t pending = 0;
  bool may_stop = false;
  Given given = kNoneGiven;
  bool is_call = false;
};

// Writes the pieces that translations are made of, at the end of the hot code. Each leaves the guest's registers, flags
// and memory as its own code would, but for flags that the guest is about to set.
class Emitter {
 public:
  // With a module for all that refers to guest code.
  explicit Emitter(Translations& translations, const Module* module = nullptr, Displacement displacement = {});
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

  // What starts a block of changeable code.
  void add_guard(TranslatedBlock& block, const BasicBlock& code);
  // For an observed block: leaves before the instruction.
  void add_pause(const GuestInstruction& instruction, uint32_t sighting);
  void add_tripwire(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_instruction(const TranslatedBlock& block, const GuestInstruction& instruction);

  // These end a block. `pending` includes its price.
  uint32_t add_departure(Departure departure);
  uint32_t add_conditional_departure(uint8_t condition, Departure departure);
  void add_counter_jump(const GuestInstruction& jump, Departure taken, Departure onward);
  void add_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending);
  void add_indirect_jump(const TranslatedBlock& block, const GuestInstruction& jump, int32_t pending);
  // To another module, perhaps.
  void add_far_jump(const Edge& edge);
  void add_indirect_call(const TranslatedBlock& block, const GuestInstruction& call, int32_t pending);
  // Only pushes the return address. An edge must follow.
  void add_call(const GuestInstruction& call, int32_t pending);

  // If the block has no code yet, that must follow, and this decides what is pending there.
  void add_edge(const Edge& edge, TranslatedBlock& to);
  // The same, but all calls of a block share one test of the budget.
  void add_call_edge(Edge edge, TranslatedBlock& to);
  // An edge must follow. Returns the way in.
  CodeAddress add_landing(Lookup lookup, const TranslatedBlock& block);

  // At the end of a block, so that its code can be replaced if it reaches displaced memory.
  void leave_room_for_jump(const TranslatedBlock& block, const BasicBlock& code);
  static void replace_code(const TranslatedBlock& block, CodeAddress code);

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
  void add_second_try(Lookup lookup);
  void add_self_check(const TranslatedBlock& block, Range code);
  void give_back(uint16_t registers);
  void take_registers();
  void add_copy(const TranslatedBlock& block, const GuestInstruction& instruction, ByteView bytes,
                uint8_t spare = kNoRegister);
  void add_rip_relative(const TranslatedBlock& block, const GuestInstruction& instruction);
  bool add_copy_in_reach(const TranslatedBlock& block, const GuestInstruction& instruction);
  void add_based_copy(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t base, bool is_saved);
  void add_string(const TranslatedBlock& block, const GuestInstruction& instruction);
  [[nodiscard]] bool redirects(const GuestInstruction& instruction) const;
  // Returns false, and adds nothing, if it cannot be done. For a branch, it spills rcx and only loads the target.
  bool add_redirected(const TranslatedBlock& block, const GuestInstruction& instruction,
                      uint8_t load_into = kNoRegister);
  void add_redirected_string(const TranslatedBlock& block, const GuestInstruction& instruction);
  void load_address(uint8_t number, int64_t offset);
  // Faults unless the address in r10 is one that a program can have. With the registers taken and rcx spilt.
  void check_target(const TranslatedBlock& block, const GuestInstruction& branch);
  void load_pointer(const TranslatedBlock& block, const GuestInstruction& branch);
  void push_return_address(const GuestInstruction& call, int32_t pending, uint8_t scratch);
  // Goes on at r10, with rcx spilt.
  void add_lookup(Lookup lookup, Mode mode, int32_t pending);
  void add_to_count(int32_t addend);
  void add_to_count_setting_flags(int32_t addend);
  // Returns cold code for a count that is not negative: it stops if the budget is really used up.
  CodeAddress add_exact_check(const TranslatedBlock& block, CodeAddress go_on);
  void add_check_keeping_flags(const TranslatedBlock& block);

  Translations& translations_;
  const Module* module_;
  uint64_t base_;
  Displacement displacement_;
  Given given_ = kNoneGiven;
  bool r10_holds_base_ = false;
};

}  // namespace simclock::machine::translation
