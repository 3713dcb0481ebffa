#include "guest/vm/init/control_group.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>

#include <filesystem>

#include "base/error.h"

namespace simclock::vm {

ControlGroup::ControlGroup(const FileDescriptor& staging, const scenario::Cpu& cpu) : cpu_(cpu) {
  constexpr const char* kUsualPlace = "/sys/fs/cgroup";
  const std::string all = fmt::format("/proc/self/fd/{}/groups", staging.get());
  std::filesystem::create_directory(all);
  check_call(mount("cgroup2", all.c_str(), "cgroup2", 0, nullptr), "mount the cgroups");
  FileDescriptor::open(all + "/cgroup.subtree_control", O_WRONLY).write_all(as_view("+cpu"));
  std::filesystem::create_directory(all + "/guest");
  check_call(mount((all + "/guest").c_str(), kUsualPlace, nullptr, MS_BIND, nullptr), "mount the guest's cgroup");
  folder_ = FileDescriptor::open(kUsualPlace, O_PATH);
  set_quota(cpu.quota_thousandths);
}

void ControlGroup::set_quota(uint32_t thousandths) const {
  write("cpu.max", cpu_.as_cpu_max(cpu_.budget_for(thousandths)));
}

void ControlGroup::join() const { write("cgroup.procs", "0"); }

void ControlGroup::write(const char* name, const std::string& text) const {
  FileDescriptor(check_call(openat(folder_.get(), name, O_WRONLY | O_CLOEXEC), "open the cgroup"))
      .write_all(as_view(text));
}

}  // namespace simclock::vm
