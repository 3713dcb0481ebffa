#include "guest/machine/machine.h"

#include <new>
#include <utility>

#include "base/error.h"
#include "base/file_blocks.h"
#include "guest/machine/arena.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/snapshot.h"

namespace simclock::machine {
namespace {

// Its place is fixed so that a restore can find it.
constexpr uint64_t kMachineOffset = (sizeof(Arena) + kCacheLine - 1) / kCacheLine * kCacheLine;

// After this many grants to others, little of a guest is left in the core's caches.
constexpr uint32_t kGrantsUntilCold = 4;
uint32_t grants_in_worker = 0;

Machine* machine_in(Slot slot) { return reinterpret_cast<Machine*>(slot.packed_arena().start + kMachineOffset); }

Slot claim_slot(uint32_t number) {
  ensure(number < guest::kSlotCount, "there is no such slot");
  const Slot slot(number);
  ensure(host_memory::first_used_arena_pages(slot.arena()).empty(), "two guests of one worker have the same slot");
  host_memory::map_arena(slot);
  return slot;
}

// These two keep what the worker's code allocates out of the guest's arena.
class WorkerSink : public ByteSink, public BlockSink {
 public:
  explicit WorkerSink(ByteSink& sink) : sink_(sink) {}
  void write(ByteView bytes) override {
    const Machine::WorkerScope scope;
    sink_.write(bytes);
  }
  void write_pages(Origin origin, ByteView pages) override {
    const Machine::WorkerScope scope;
    sink_.write_pages(origin, pages);
  }
  bool repeat_pages(Origin origin, size_t bytes) override {
    const Machine::WorkerScope scope;
    return sink_.repeat_pages(origin, bytes);
  }
  void write_named(uint64_t name, const std::function<void()>& write_them) override {
    Machine& machine = Machine::current();
    const Machine::WorkerScope scope;
    sink_.write_named(name, [&] {
      const Machine::Scope guests_scope(machine);
      write_them();
    });
  }
  void write_blocks(std::span<const uint32_t> blocks, bool is_memory) override {
    const Machine::WorkerScope scope;
    block_sink_of(sink_).write_blocks(blocks, is_memory);
  }
  bool has_room_for(uint64_t bytes) override {
    const Machine::WorkerScope scope;
    return block_sink_of(sink_).has_room_for(bytes);
  }

 private:
  ByteSink& sink_;
};

class WorkerSource : public ByteSource, public BlockSource {
 public:
  explicit WorkerSource(ByteSource& source) : source_(source) {}
  void read(MutableByteView bytes) override {
    const Machine::WorkerScope scope;
    source_.read(bytes);
  }
  void read_blocks(std::span<uint32_t> blocks) override {
    const Machine::WorkerScope scope;
    block_source_of(source_).read_blocks(blocks);
  }

 private:
  ByteSource& source_;
};

}  // namespace

Machine::Machine(Slot slot, const Options& options, ClockPage& clock)
    : clock_(clock), options_(options), hosts_(slot, options.isolate, options.execution != Execution::kInPlace) {}

Machine& Machine::create(uint32_t slot_number, const Options& options) {
  if (options.execution == Execution::kInPlace) {
    trap_time_stamps();
  }
  const Slot slot = claim_slot(slot_number);
  auto* clock = new (slot.arena().data()) ClockPage;
  new (&arena_of(slot)) Arena({slot.packed_arena().start + kMachineOffset + sizeof(Machine), slot.packed_arena().end},
                              {slot.arena().start + sizeof(ClockPage), slot.arena().end});
  return *new (machine_in(slot)) Machine(slot, options, *clock);
}

void Machine::destroy(Machine& machine) {
  const Slot slot = machine.hosts_.slot();
  {
    const Scope scope(machine);
    machine.hosts_.end_all();
  }
  host_memory::drop_arena(slot);
}

void Machine::save(ByteSink& image, void (*save_files)(Machine&, ByteSink&)) {
  const Scope scope(*this);
  WorkerSink sink(image);
  hosts_.settle();
  hosts_.recall_buffers();
  save_arena(hosts_.slot(), sink);
  save_files(*this, sink);
  hosts_.save_spaces(sink);
}

Machine& Machine::restore(uint32_t slot_number, ByteSource& image, void (*reopen_files)(Machine&, ByteSource&)) {
  const Slot slot = claim_slot(slot_number);
  WorkerSource source(image);
  restore_arena(slot, source);
  Machine& machine = *machine_in(slot);
  machine.on_huge_pages_ = false;
  if (machine.execution() == Execution::kInPlace) {
    trap_time_stamps();
  }
  const Scope scope(machine);
  reopen_files(machine, source);
  machine.hosts_.restore_spaces(source);
  return machine;
}

Machine& Machine::current() { return *machine_in(Slot::holding(reinterpret_cast<uint64_t>(Arena::current))); }

Machine::Scope::Scope(Machine& machine)
    : outer_(std::exchange(Arena::current, &arena_of(Slot::holding(reinterpret_cast<uint64_t>(&machine))))),
      outer_annex_(std::exchange(low_memory.annex, Slot::holding(reinterpret_cast<uint64_t>(&machine)).annex().start)) {
}

Machine::Scope::~Scope() {
  Arena::current = outer_;
  low_memory.annex = outer_annex_;
}

Machine::WorkerScope::WorkerScope() : outer_(std::exchange(Arena::current, nullptr)) {}
Machine::WorkerScope::~WorkerScope() { Arena::current = outer_; }

void Machine::take_turns(AddressSpace* (*loop)(Machine&)) {
  // Learning what to prefetch takes real time, so it is not for a guest that is charged that.
  just_woken_ = options_.execution != Execution::kInPlace;
  cold_ = ++grants_in_worker - last_grant_ > kGrantsUntilCold;
  last_grant_ = grants_in_worker;
  hosts_.take_turns(*this, loop);
  // A huge page is all resident, so it waits until it will be well filled.
  if (!on_huge_pages_ && cold_ && Arena::current->packed_part().size() > kPackedArenaBytes / 3) [[unlikely]] {
    on_huge_pages_ = true;
    host_memory::use_huge_pages(hosts_.slot().packed_arena());
  }
}

Result<std::shared_ptr<AddressSpace>> Machine::new_address_space(const ElfInfo& program) {
  auto space = std::make_shared<AddressSpace>(hosts_, program.fixed_address);
  hosts_.house(*space);
  return space;
}

void Machine::trace_footprint(Footprint& footprint) {
  footprint.add(this, 2 * kCacheLine);
  arena_of(hosts_.slot()).trace_footprint(footprint);
}

uint64_t Machine::arena_bytes() const { return kMachineOffset + arena_of(hosts_.slot()).bytes_in_use(); }

}  // namespace simclock::machine
