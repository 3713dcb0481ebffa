#include "schedules/world/world.h"

#include <utility>

#include "base/on_exit.h"

namespace simclock::schedules {
namespace {

World* only_world = nullptr;

}  // namespace

World& world() { return *only_world; }

World::World(uint64_t seed) : random(seed, "world") { only_world = this; }

Machine& World::add_machine(const std::string& name) {
  Machine& machine = machines.emplace_back(
      Machine{name, static_cast<uint32_t>(machines.size()), {scheduler, random}, {scheduler, random}});
  machine.memory.put("/proc/sys/kernel/random/boot_id", name);
  machine.memory.put("/proc/meminfo", "MemAvailable: 16000000 kB\n");
  for (const char* file : {"/proc/sys/kernel/hostname", "/proc/self/cgroup", "/proc/stat", "/dev/shm/empty"}) {
    machine.memory.put(file, "");
  }
  return machine;
}

Process& World::start(Machine& machine, std::function<void()> main) {
  Process& process = *processes_.emplace_back(&scheduler.add_process(machine));
  scheduler.start(process, [this, &process, main = std::move(main)] {
    main();
    kill(process);
  });
  return process;
}

void World::kill(Process& process) {
  process.is_alive = false;
  std::erase_if(descriptors_, [&](const auto& open) { return open.second.first == &process; });
}

void World::cut_power(Machine& machine) {
  machine.is_on = false;
  machine.frozen_until = {};
  network.lose_power(machine);
  for (Process* process : processes_) {
    if (&process->machine == &machine) {
      kill(*process);
    }
  }
  machine.disk.lose_power();
}

void World::heal() {
  network.cut_until.clear();
  for (Machine& machine : machines) {
    machine.is_on = true;
    machine.frozen_until = machine.disk.hangs_until = {};
    machine.disk.failure_chance = machine.disk.syncs_to_fail = 0;
    machine.disk.added_sync_time = 0s;
    machine.disk.capacity = Disk::kAmpleBytes;
    scheduler.wake(&machine.disk.hangs_until);
  }
  for (Process* process : processes_) {
    process->paused_until = {};
    scheduler.wake(process);
  }
}

void World::end() {
  for (Process* process : processes_) {
    process->is_alive = false;
  }
}

void World::visit(Machine& machine, const std::function<void()>& action) {
  const OnExit leave([this, before = std::exchange(visited_, &machine)] { visited_ = before; });
  scheduler.at_once(action);
}

int World::open(std::shared_ptr<Descriptor> descriptor) {
  descriptors_[++last_descriptor_] = {&scheduler.process(), std::move(descriptor)};
  return last_descriptor_;
}

}  // namespace simclock::schedules
