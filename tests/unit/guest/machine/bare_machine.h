#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "guest/machine/machine.h"

namespace simclock::machine {

struct Image : ByteSink, ByteSource {
  void write(ByteView more) override { append(bytes, more); }
  void read(MutableByteView to) override {
    if (to.size() > bytes.size() - position) {
      throw std::runtime_error("the image ends early");
    }
    std::copy_n(&bytes[std::exchange(position, position + to.size())], to.size(), to.data());
  }

  Bytes bytes;
  size_t position = 0;
};

// A machine with no kernel.
class BareMachine : public testing::Test {
 protected:
  static constexpr uint32_t kSlot = 7;

  static void prepare_once() { [[maybe_unused]] static const bool prepared = (prepare_host(), true); }

  void SetUp() override {
    prepare_once();
    machine_ = &Machine::create(kSlot, {.execution = Execution::kCounted});
  }
  void TearDown() override { Machine::destroy(*machine_); }

  // The space lives until the machine is destroyed, or the pointer is reset in a Scope.
  std::shared_ptr<AddressSpace>& new_space() {
    const Machine::Scope scope(*machine_);
    return *new std::shared_ptr<AddressSpace>(*machine_->new_address_space({}));
  }

  uint8_t* map(AddressSpace& space, uint64_t length, int protection = PROT_READ | PROT_WRITE) {
    const Machine::Scope scope(*machine_);
    return reinterpret_cast<uint8_t*>(*space.map({0, length, protection, MAP_PRIVATE | MAP_NORESERVE}));
  }

  std::shared_ptr<AddressSpace>& fork(AddressSpace& parent) {
    const Machine::Scope scope(*machine_);
    return *new std::shared_ptr<AddressSpace>(*parent.fork());
  }

  // Calls `work` in the space's own process, and returns what it does.
  uint64_t visit(AddressSpace& space, uint64_t (*work)(uint64_t), uint64_t argument = 0) {
    struct Visit {
      AddressSpace* space;
      uint64_t (*work)(uint64_t);
      uint64_t value;
    };
    const Machine::Scope scope(*machine_);
    const auto visit = std::make_unique<Visit>(Visit{&space, work, argument});
    machine_->root = visit.get();
    machine_->take_turns([](Machine& machine) -> AddressSpace* {
      Visit& current = *static_cast<Visit*>(machine.root);
      if (!current.space->has_turn()) {
        return current.space;
      }
      current.value = current.work(current.value);
      return nullptr;
    });
    return visit->value;
  }

  Image save() {
    Image image;
    machine_->save(image, [](Machine&, ByteSink&) {});
    return image;
  }

  static Machine& restore(uint32_t slot, Image& image) {
    return Machine::restore(slot, image, [](Machine&, ByteSource&) {});
  }

  void save_and_restore() {
    Image image = save();
    Machine::destroy(*machine_);
    machine_ = &restore(kSlot, image);
    EXPECT_EQ(image.position, image.bytes.size());
  }

  Machine* machine_ = nullptr;
};

}  // namespace simclock::machine
