#include "guest/vm/housing.h"

#include "base/content_id.h"
#include "guest/machine/machine.h"

namespace simclock::vm {
namespace {

using machine::Machine;

// These two keep what the worker's code allocates out of the arena.
class WorkersSink final : public guest::Sink {
 public:
  explicit WorkersSink(guest::Sink& sink) : sink_(sink) {}

  void transmit(Instant sent, Instant departed, ByteView packet) override {
    const Machine::WorkerScope scope;
    sink_.transmit(sent, departed, packet);
  }
  void output(Instant at, guest::OutputStream stream, ByteView text) override {
    const Machine::WorkerScope scope;
    sink_.output(at, stream, text);
  }
  void note(Instant at, std::string_view text) override {
    const Machine::WorkerScope scope;
    sink_.note(at, text);
  }
  void settled(Instant at) override {
    const Machine::WorkerScope scope;
    sink_.settled(at);
  }
  void failed(Instant at, std::string_view reason) override {
    const Machine::WorkerScope scope;
    sink_.failed(at, reason);
  }
  void still_running(Instant clock, bool has_spun) override {
    const Machine::WorkerScope scope;
    sink_.still_running(clock, has_spun);
  }
  void held_up_by_host() override {
    const Machine::WorkerScope scope;
    sink_.held_up_by_host();
  }
  void got_on() override {
    const Machine::WorkerScope scope;
    sink_.got_on();
  }

 private:
  guest::Sink& sink_;
};

class WorkersFileSink final : public guest::FileSink {
 public:
  explicit WorkersFileSink(guest::FileSink& sink) : sink_(sink) {}

  void begin(std::string_view relative_path, uint32_t mode) override {
    const Machine::WorkerScope scope;
    sink_.begin(relative_path, mode);
  }
  void end_as_sent(const ContentId& id) override {
    const Machine::WorkerScope scope;
    sink_.end_as_sent(id);
  }
  bool end_as_other_name(uint64_t identity) override {
    const Machine::WorkerScope scope;
    return sink_.end_as_other_name(identity);
  }
  void contents(uint64_t offset, ByteView bytes) override {
    const Machine::WorkerScope scope;
    sink_.contents(offset, bytes);
  }
  void stored_blocks(uint64_t first, std::span<const blocks::BlockId> blocks) override {
    const Machine::WorkerScope scope;
    sink_.stored_blocks(first, blocks);
  }
  void end(uint64_t size) override {
    const Machine::WorkerScope scope;
    sink_.end(size);
  }

 private:
  guest::FileSink& sink_;
};

HousedGuest& guest_in(Machine& machine) { return *static_cast<HousedGuest*>(machine.root); }

// The worker's handle on a VM. It holds nothing that a checkpoint needs.
class House final : public guest::Guest {
 public:
  explicit House(Machine& machine) : machine_(machine), guest_(guest_in(machine)) {}
  House(const House&) = delete;
  ~House() override {
    inside([&] { delete &guest_; });
    // The text of an exception may lie in the arena, and the worker is about to end anyway.
    if (std::uncaught_exceptions() == 0) {
      Machine::destroy(machine_);
    }
  }

  Instant deliver(Instant due, ByteView packet) override {
    return inside([&] { return guest_.deliver(due, packet); });
  }
  guest::GrantResult run(Instant horizon, guest::Sink& sink) override {
    WorkersSink outside(sink);
    return inside([&] { return guest_.run(horizon, outside); });
  }
  void note_picked(uint32_t pick) override {
    inside([&] { guest_.note_picked(pick); });
  }
  void note_void_move(uint32_t address, Instant at) override {
    inside([&] { guest_.note_void_move(address, at); });
  }
  void note_cue(uint32_t cue, Instant at) override {
    inside([&] { guest_.note_cue(cue, at); });
  }
  void read_usage(Instant at, guest::Usage& usage) override {
    inside([&] { guest_.read_usage(at, usage); });
  }
  void save(ByteSink& image) override {
    machine_.save(image, [](Machine& machine, ByteSink& rest) { guest_in(machine).save(rest); });
  }
  guest::Prospect prospect() override {
    return inside([&] { return guest_.prospect(); });
  }
  void export_files(guest::FileSink& sink) override {
    WorkersFileSink outside(sink);
    inside([&] { guest_.export_files(outside); });
  }
  guest::Report report() override {
    const guest::Report in_arena = inside([&] { return guest_.report(); });
    return guest::Report(in_arena);
  }

 private:
  template <class Call>
  std::invoke_result_t<Call> inside(Call call) {
    const Machine::Scope scope(machine_);
    return call();
  }

  Machine& machine_;
  HousedGuest& guest_;
};

}  // namespace

std::unique_ptr<guest::Guest> house(uint32_t slot, const std::function<HousedGuest*()>& make) {
  Machine& machine = Machine::create(slot, {});
  {
    const Machine::Scope scope(machine);
    machine.root = make();
  }
  return std::make_unique<House>(machine);
}

std::unique_ptr<guest::Guest> rehouse(uint32_t slot, ByteSource& image) {
  return std::make_unique<House>(
      Machine::restore(slot, image, [](Machine& machine, ByteSource& rest) { guest_in(machine).restore(rest); }));
}

}  // namespace simclock::vm
