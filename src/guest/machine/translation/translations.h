#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory_resource>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/work.h"
#include "guest/machine/translation/block_index.h"
#include "guest/machine/translation/fence.h"
#include "guest/machine/translation/form_table.h"
#include "guest/machine/translation/low_sites.h"
#include "guest/machine/translation/observer.h"
#include "guest/machine/translation/renewal.h"
#include "guest/machine/translation/stop_counts.h"

namespace simclock::machine {
class AddressSpace;
}

namespace simclock::machine::translation {

class SpaceCode;

// An address in translated code. All of it lies below 4 GiB.
using CodeAddress = uint32_t;

template <class Key, class Value>
using SharedMap = tsl::robin_map<Key, Value, std::hash<Key>, std::equal_to<Key>,
                                 std::pmr::polymorphic_allocator<std::pair<Key, Value>>>;

// A block's price is not added to the count as it runs. It is known statically, as work that is *pending*, and is
// handed on to the next block until paths join. No block starts with more than this.
inline constexpr int32_t kMostPending = 1 << 20;
// A call stops a thread only if its budget is overdrawn by this much, since that takes a fault. It is pending in the
// callee.
inline constexpr int32_t kGraceAtCalls = 1024 * kWorkPerCycle;

// Translations keep the count in r11 and use r10 for themselves, since compilers use those least. The guest's values
// are then in the Meter. Each is given back for the first instruction that uses it, until the next call, return or
// indirect jump. The count then moves to r14, and to memory only if that is wanted too. A block is translated once for
// each way in which the three are held at its start.
using Given = uint8_t;
inline constexpr Given kNoneGiven = 0, kR10Given = 1, kR11Given = 2, kR14Given = 4, kAllGiven = 7;
// Calls, returns and indirect jumps need rcx, and leave the guest's in the SwitchState until an instruction reads it.
// A block has only one translation for both states, to which each edge adapts.
inline constexpr Given kRcxSpilt = 8;

// A small function is translated again for each call that inlines it, and a *frame* names such a copy. It is only a
// guess at where the function returns to, which is checked there. So any copy of a block will do for any thread.
using Frame = uint16_t;
inline constexpr Frame kNoFrame = 0;

struct InlinedCall {
  int32_t offset = 0;
  int32_t return_offset = 0;
  uint16_t module = 0;
  Frame outer = kNoFrame;
};

enum class Mode : uint8_t {
  kLinked,
  kObserved,  // It leaves before each instruction, and at its end.
  kSingle,    // One instruction, for the trap flag.
  kLogged,    // It notes its addresses in the BlockLog.
};

// Why, and where to, translated code leaves for the worker.
struct Departure {
  enum class Kind : uint8_t {
    kArrival,     // The thread has come to `target`.
    kEdge,        // The same, by a jump that can be linked to it.
    kCallee,      // The same by a call, which has yet to store its return address.
    kStale,       // The block at `target` is not what it was.
    kPause,       // An observed instruction is next, which `sighting` describes.
    kLongString,  // The one at `target` is to be run a piece at a time.
    kServed,
    kStoredX87Site,
    kSyscall,
    kVdsoCall,
    kVdsoClockRead,
    kUnguessedCall,  // The one at `target` is next, and r10 holds its callee.
    // The rest have their target in r10.
    kComputed,
    kComputedCall,
    kJumpMiss,
    kCallMiss,
    kUnguessedJump,
  };

  int64_t target : 48 = 0;  // From its module's base.
  Frame frame = kNoFrame;
  CodeAddress site = 0;  // The end of the branch that leads here.
  int32_t pending = 0;
  uint32_t sighting = 0;
  uint16_t module = 0;
  Kind kind = Kind::kArrival;
  Given given : 4 = kNoneGiven;
  bool may_stop : 1 = false;  // It stands for one of the guest's stopping points.
  bool to_rest : 1 = false;
  uint8_t guesses : 2 = 0;  // Those that have failed on the way here.
};

// A way into a block of changeable code, which is shut when the block is retired.
struct Door {
  Departure departure;
  bool is_branch = false;  // Otherwise a jump must be written to end at the departure's site.
  Door* next = nullptr;
};

struct TranslatedBlock {
  TranslatedBlock* next_near = nullptr;  // In the BlockIndex.
  int32_t offset = 0;
  CodeAddress code = 0;  // 0 until it is translated.
  CodeAddress call_entry = 0;
  std::array<CodeAddress, 2> landings{};  // By Lookup.
  int32_t pending = 0;                    // At `code`.
  uint16_t module = 0;
  Frame frame = kNoFrame;
  uint16_t size = 0;
  uint16_t code_size = 0;
  Mode mode = Mode::kLinked;
  Given given = kNoneGiven;
  // It is only what follows the block's early test of the budget, and is run if that finds it used up.
  bool is_rest = false;
  bool in_vdso = false;
  bool checks_itself = false;
  bool retired = false;
  bool cannot_be_redirected = false;
  // Only for changeable code.
  uint64_t hash = 0;
  Door* doors = nullptr;
};

// Code whose translations link straight to each other. It is either a mapping of a file, which serves every guest that
// maps those bytes, at whatever address; or one space's changeable code in one window of addresses.
struct Module {
  // Null if there is none.
  [[nodiscard]] TranslatedBlock* find(int64_t offset, Mode mode, Given given, Frame frame = kNoFrame,
                                      bool is_rest = false) const {
    TranslatedBlock* block = blocks.near(offset);
    while (block != nullptr && (block->offset != offset || block->mode != mode || block->frame != frame ||
                                ((block->given ^ given) & kAllGiven) != 0 || block->is_rest != is_rest)) {
      block = block->next_near;
    }
    return block;
  }

  // In the space that is running.
  [[nodiscard]] int64_t offset_of(uint64_t address) const;
  // For LowSites.
  [[nodiscard]] uint64_t site(int64_t offset) const { return mix64(size + fixed_base.value_or(0)) + offset; }

  uint16_t number = 0;
  bool is_changeable = false;
  bool is_displaced = false;  // It is for spaces whose low memory is, and the others pay nothing for that.
  uint32_t size = 0;
  std::optional<uint64_t> fixed_base;  // If it is the same for all that use it.
  BlockIndex blocks;
};

// From here on, a fault in translated code belongs to this instruction of the guest's or, in code that was copied, to
// one that follows it.
struct FaultOrigin {
  CodeAddress code = 0;
  int32_t offset = 0;
  int32_t pending = 0;
  uint16_t module = 0;
  uint8_t spare = 0xff;  // A register whose value is in Meter::spare.
  bool is_copy : 1 = false;
  bool calls : 1 = false;  // It begins with the access that faults if the call is overdue.
  bool pops : 1 = false;   // Past its first instruction, the return address has been popped.
  Given given : 4 = kNoneGiven;
  bool is_redirected : 1 = false;       // It allows for displaced low memory, and can be begun again at `code`.
  bool has_moved_pointers : 1 = false;  // By Meter::added_to_pointers.
  bool is_fence : 1 = false;            // It is the end of a check against the Fence.
  bool follows_stack : 1 = false;       // That check is of a stack pointer that has just been loaded.
  bool looks_ahead : 1 = false;  // It is a comparison of ours, `offset` bytes long, which a fault only makes fail.

  // Of the instruction that has faulted there.
  [[nodiscard]] int64_t offset_of(CodeAddress fault) const { return int64_t{offset} + (is_copy ? fault - code : 0); }
};

enum Lookup : uint8_t { kByCall, kByJump };

// Landings, by two hashes of the target. No entry is trusted: the code that it leads to checks that it is wanted.
struct Lookups {
  static constexpr size_t kEntries = 1 << 16;

  std::array<std::array<uint64_t, kEntries>, 2> first;
  std::array<uint64_t, kEntries> stops;  // Where the Gauge sends a jump in place of the table before.
  std::array<std::array<CodeAddress, kEntries>, 2> second;
  // What to add to an address, by its bits above those of kDisplaced. All but the first stay zero.
  std::array<uint64_t, 1 << 16> addends;
  Fence fence;
};

// What translated code looks up that changes all the time.
struct Tables {
  static constexpr size_t kMostModules = 15000;
  // No address that can be run is this far from its negation.
  static constexpr uint64_t kAbsent = uint64_t{1} << 63;

  // Where a module lies in the space that is running.
  struct Base {
    // So that no `negated` is zero, which a shift would leave as it is.
    static constexpr int32_t kBias = 8;

    uint64_t address;
    uint64_t negated;  // With the bias added first.
  };

  alignas(64) uint32_t seed;
  std::array<Base, kMostModules> bases;
  // The landings of logged blocks, by the target's low bits. 0 is none.
  std::array<CodeAddress, Lookups::kEntries> logged;
};

// Landings too, by the low bits of the stack pointer before a call.
struct Returns {
  std::array<CodeAddress, Lookups::kEntries> landings;
  std::array<CodeAddress, Lookups::kEntries> stops;  // Where the Gauge sends a return, or a call's store, instead.

  // Each landing starts by putting the guest's address back on the stack, in so many bytes.
  static constexpr uint32_t kMendingBytes = 5;
  static constexpr uint64_t kAddress = kReturnStops.start - sizeof landings;
  // Where it sends the load of an inlined call.
  static constexpr Range kUnreadable{kReturnStops.end, kReturnStops.end + kReturnStops.size()};
};

// An InstructionForm, as a logged block needs it.
struct LoggedForm {
  // Of an access: the registers that are logged, and what each unit of the instruction's distance adds.
  struct Place {
    uint8_t base = kNoRegister;
    uint8_t index = kNoRegister;
    uint8_t unit = 0;
  };

  std::array<Place, SeenInstruction::kMostAccesses> places{};
  SeenInstruction sighting;
};

struct LoggedInstruction {
  const LoggedForm* form = nullptr;
  int32_t distance = 0;
};

// Code that all translations use.
struct Routines {
  CodeAddress leave = 0;
  CodeAddress leave_with_rcx_spilt = 0;
  CodeAddress leave_computed = 0;
  CodeAddress leave_called = 0;
  CodeAddress look_up = 0;  // Goes on at r10. The guest's rcx is in the SwitchState.
  CodeAddress look_up_or_stop = 0;
  CodeAddress first_call = 0;  // Where an indirect call goes until it has a callee.
  std::array<CodeAddress, 2> miss{};
  CodeAddress log_on = 0;  // As `look_up`, for logged blocks.
  CodeAddress log_on_or_stop = 0;
  CodeAddress log_call = 0;
  CodeAddress leave_logged = 0;
};

// Where the last thread to use up its budget was. It is mostly the next to run, and should go on in the same frame.
struct LastStop {
  uint64_t address = 0;
  Frame frame = kNoFrame;
  bool may_have_returned = false;  // By the table of returns, whose landing is then in the right frame.
};

// The jumps with which the newest code ends. While they do, the one that is taken first can become a fall-through.
struct OpenEnd {
  CodeAddress start = 0;
  CodeAddress end = 0;
  uint32_t onward = 0;  // Departures.
  std::optional<uint32_t> taken;
  uint8_t condition = 0;
};

// A callee is translated in the lane after its caller's, so that the caller's code can go on where it left off. The
// lanes take turns through the hot code, a stretch each.
struct Lane {
  static constexpr size_t kCount = 8;
  static constexpr uint32_t kStretchBytes = 256 * kKiB;
  // More than any one block can take.
  static constexpr uint32_t kMargin = 20 * kKiB;

  static size_t holding(CodeAddress code) { return code / kStretchBytes % kCount; }
  static bool has_room_at(CodeAddress code) { return code % kStretchBytes < kStretchBytes - kMargin; }

  CodeAddress end = 0;
  CodeAddress way_to_look_up = 0;  // The latest jump there, which a short branch may share.
  OpenEnd open_end;
  std::pmr::vector<FaultOrigin> origins;
};

// All of a worker's translations, in memory that its host processes share. Only the one with the turn touches it.
// No checkpoint holds any of it, and no result depends on what it holds.
class Translations {
 public:
  static constexpr Range kHotCode{kTranslations.start, kTranslations.start + 208 * kMiB};
  static constexpr Range kColdCode{kHotCode.end, kHotCode.end + 8 * kMiB};
  static constexpr Range kDepartureCode{kColdCode.end, kTranslations.end};
  static constexpr uint32_t kDepartureBytes = 16;

  // Before the worker has any host process. Tests can have the first few generations fill up early.
  // Code cannot be written to where it runs, so this returns a second mapping, far from any guest's stray pointers.
  static uint8_t* prepare(bool fill_up_early);
  // All that there is lies in one file, which that mapping shows whole.
  struct Memory {
    const FileDescriptor& file;
    Range mapping;
  };
  static Memory memory();
  // Null until some guest has run metered code.
  static Translations* existing() { return *instance_; }
  // Drops all that there is. The caller must make the routines.
  static Translations& start_afresh();
  static Tables& tables() { return *reinterpret_cast<Tables*>(kTables.start); }
  static const Lookups& lookups() { return *reinterpret_cast<const Lookups*>(kLookups.start); }
  static const Returns& returns() { return *reinterpret_cast<const Returns*>(Returns::kAddress); }
  // In the second mapping.
  static Lookups& writable_lookups();
  static Returns& writable_returns();
  // Null in a process that translates nothing.
  static FormTable* forms() { return forms_; }
  static LowSites& low_sites() { return *low_sites_; }
  static StopCounts& stop_counts() { return *stop_counts_; }

  [[nodiscard]] bool is_renewed() const { return generation_ > 0; }
  [[nodiscard]] bool is_nearly_full() const;
  [[nodiscard]] size_t block_count() const;
  // Puts what grows on huge pages, once there is enough to be worth it.
  void prepare_pages();
  void forget_pages() { on_huge_pages_up_to_ = {}; }

  template <class T, class... Arguments>
  T* make(Arguments&&... arguments) {
    return new (pool.allocate(sizeof(T), alignof(T))) T{std::forward<Arguments>(arguments)...};
  }
  // With room for a block.
  Lane& take_lane(size_t number);
  Module& add_module();
  [[nodiscard]] const FaultOrigin& origin_of(CodeAddress code) const;
  void add_landing(Lookup lookup, uint64_t target, CodeAddress landing);

 private:
  // Hands out the shared heap, and never the same address twice.
  class Heap : public std::pmr::memory_resource {
   public:
    Range rest;

   private:
    void* do_allocate(size_t size, size_t alignment) override;
    void do_deallocate(void* memory, size_t size, size_t) override;
    [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  };

  Translations(Range heap, uint32_t generation);

  static inline Translations* none_ = nullptr;
  static inline Translations** instance_ = &none_;
  static inline FormTable* forms_ = nullptr;
  static inline LowSites* low_sites_ = nullptr;
  static inline StopCounts* stop_counts_ = nullptr;
  Heap heap_;
  uint32_t generation_;
  uint64_t start_of_blocks_ = 0;  // In the heap.
  std::array<uint64_t, 7> on_huge_pages_up_to_{};

 public:
  std::pmr::unsynchronized_pool_resource pool;
  const AddressSpace* running_space = nullptr;
  SpaceCode* running_code = nullptr;
  Routines routines;
  LastStop last_stop;
  bool has_wide_code = false;
  Work work_done = 0;  // A clock for heuristics.
  Renewal renewal;
  std::pmr::vector<Departure> departures;
  SharedMap<uint64_t, SpaceCode*> spaces;

  std::pmr::vector<Lane> lanes;
  size_t last_lane = 0;
  CodeAddress hot_end = kHotCode.start;  // The furthest of the lanes.
  CodeAddress cold_end = kColdCode.start;
  std::pmr::vector<uint32_t> spare_departures;
  std::pmr::deque<SeenInstruction> sightings;
  std::pmr::vector<LoggedInstruction> logged;
  SharedMap<uint64_t, const LoggedForm*> logged_forms;
  std::pmr::vector<Module*> modules;
  SharedMap<uint64_t, Module*> file_modules;
  std::pmr::vector<InlinedCall> inlined_calls;  // By Frame.
  SharedMap<uint64_t, Frame> frames;
  SharedMap<uint64_t, int> copies_left;  // By callee.
};

}  // namespace simclock::machine::translation
