#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/pricing/sampler.h"
#include "guest/machine/translation/observer.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

// Runs a thread from translations, which add up the prices of its basic blocks.
//
// The *stopping points* are its returns and indirect jumps, the backward jumps that it takes, and the pieces of a long
// string. It stops after the first at which its budget is used up, or after a call at which that is well overdrawn. A
// block that faults is not charged. None of this depends on which translations exist or on how they are linked.
class MeteredRun {
 public:
  enum class End : uint8_t { kSyscall, kClockRead, kBudgetUsed, kOverdrawnAtCall, kFault, kTelltale };

  // Subtracts what has run from the budget when it is destroyed. `sampler` is as for Machine::run_metered.
  // `price_of_serving` is added for each instruction that the worker has to carry out, but for clock reads.
  MeteredRun(AddressSpace& space, Context& context, Work& budget, InstructionObserver* observer, Sampler* sampler,
             Work price_of_serving);
  MeteredRun(const MeteredRun&) = delete;
  ~MeteredRun();

  // It may be called again, for the same budget.
  End resume();
  [[nodiscard]] const CaughtSignal& fault() const { return fault_; }
  // The one at `rip`.
  [[nodiscard]] const Decoded& telltale() const { return *telltale_; }

 private:
  // Where translated code goes on, or 0 if the run has come to its `end_`.
  using Next = CodeAddress;

  // Of a long string, as it began.
  struct Piece {
    uint64_t string = 0;  // The instruction's address.
    uint64_t elements = 0;
    uint64_t rest = 0;  // The elements after these.
    uint64_t source = 0;
    uint64_t destination = 0;
    uint64_t gauge = 0;
  };

  Next start();
  Next on_departure();
  Next on_arrival(const Departure& departure, uint32_t number);
  Next stop(const Departure& departure);
  Next guess(const Departure& departure, uint32_t number, uint64_t target);
  Next begin_piece();
  Next end_piece();
  Work price_of_copying(const Piece& piece, uint64_t width);
  Next on_signal();
  // For a fault at a low address, where the space has memory that is displaced.
  Next on_displaced_access(FaultOrigin origin, CodeAddress code);
  Next make_overdue_call();
  // For one that has popped its target from a stack that cannot be written to.
  Next finish_return(uint64_t target);
  // For one whose target is no address.
  Next fail_at_last_branch();
  Next on_served();
  void note_x87_site();
  Next on_x87_environment();
  // For a thread that is between blocks.
  Next arrive(std::optional<Lookup> missed = std::nullopt, bool for_one_instruction = false, Frame frame = kNoFrame);
  // As for BlockLog::show.
  void read_log(uint64_t last);
  Next enter(const TranslatedBlock& block);
  Next end_step();
  Next fail_to_fetch();
  Next fail(const CaughtSignal& fault);
  Next end(End end);
  // Returns whether that took dropping every translation.
  bool make_room();
  // Between the guest's own values, in the Context, and what translated code keeps in r10 and r11.
  void take_registers(Given given);
  void restore_registers(Given given);
  // Those that the faulting instruction's translation has changed for itself, but for rcx.
  void leave_block_at(const FaultOrigin& origin, CodeAddress code);
  void restore_borrowed_registers(const FaultOrigin& origin);

  AddressSpace& space_;
  Context& context_;
  Registers& registers_;
  Work& budget_;
  InstructionObserver* observer_;
  Sampler* sampler_;
  Work price_of_serving_;
  Translations* translations_;
  bool stepping_ = false;       // The guest's trap flag is set, but not the CPU's.
  std::optional<Piece> piece_;  // While one is being run.
  End end_ = End::kSyscall;
  CaughtSignal fault_;
  const Decoded* telltale_ = nullptr;
  std::optional<Decoded> served_;
};

}  // namespace simclock::machine::translation
