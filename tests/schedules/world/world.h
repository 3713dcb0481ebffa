#pragma once

// Machines that exist only in this process, for unchanged product code to run on. The files named libc_* define the C
// library's functions for its threads, so there is no seam in the product. Nothing in it depends on the real machine.

#include <deque>

#include "schedules/world/disk.h"
#include "schedules/world/network.h"

namespace simclock::schedules {

struct Machine {
  std::string name;
  uint32_t number = 0;
  Disk disk;
  Disk memory;  // Has /proc, /sys and /dev.
  uint32_t cores = 2;
  uint64_t kind_of_cpu = 1;
  uint64_t copies_made = 0;  // How often its data folder has been replaced by a copy of itself.
  bool is_on = true;
  WallTime frozen_until;  // Even its kernel is silent.
};

class World {
 public:
  // Smaller numbers are the real process's.
  static constexpr int kFirstDescriptor = 1 << 24;

  explicit World(uint64_t seed);

  Machine& add_machine(const std::string& name);
  // It ends when `main` returns.
  Process& start(Machine& machine, std::function<void()> main);
  void kill(Process& process);
  // It stays off until told otherwise.
  void cut_power(Machine& machine);
  // Ends every fault of machines, disks and the network.
  void heal();
  // Nothing that it has started runs again.
  void end();

  [[nodiscard]] Duration age() const { return scheduler.now - Scheduler::kBeginning; }
  Duration up_to(Duration most) { return Duration(random.below(most.count())); }

  // Runs `action` in no time, with that machine's files.
  void visit(Machine& machine, const std::function<void()>& action);
  // The calling thread's.
  [[nodiscard]] Machine& machine() const { return visited_ != nullptr ? *visited_ : scheduler.process().machine; }

  // No number is used twice.
  int open(std::shared_ptr<Descriptor> descriptor);
  bool close(int number) { return descriptors_.erase(number) > 0; }
  [[nodiscard]] const std::shared_ptr<Descriptor>& share(int number) const { return descriptors_.at(number).second; }
  // Null unless it is open, and of that kind. It is not shared, since a thread that is killed would never let go.
  template <class Kind = Descriptor>
  [[nodiscard]] Kind* find(int number) const {
    const auto found = descriptors_.find(number);
    return found == descriptors_.end() ? nullptr : dynamic_cast<Kind*>(found->second.second.get());
  }

  Random random;
  Scheduler scheduler{random};
  Network network{scheduler, random};
  std::deque<Machine> machines;

 private:
  std::vector<Process*> processes_;
  std::map<int, std::pair<Process*, std::shared_ptr<Descriptor>>> descriptors_;
  int last_descriptor_ = kFirstDescriptor;
  Machine* visited_ = nullptr;
};

// A real process has at most one.
World& world();

}  // namespace simclock::schedules
