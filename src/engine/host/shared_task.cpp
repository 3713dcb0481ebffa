#include "engine/host/shared_task.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"

namespace simclock::engine {

FileDescriptor SharedTask::create() {
  FileDescriptor memory(memfd_create("simclock-task", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), sizeof(Task)) != 0) {
    throw_errno("cannot make the memory in which a worker shows its task");
  }
  return memory;
}

SharedTask::SharedTask(const FileDescriptor& memory) {
  void* mapped = mmap(nullptr, sizeof(Task), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (mapped == MAP_FAILED) {
    throw_errno("cannot map the memory in which a worker shows its task");
  }
  cell_ = static_cast<std::atomic<Task>*>(mapped);
}

SharedTask::~SharedTask() { munmap(cell_, sizeof(Task)); }

}  // namespace simclock::engine
