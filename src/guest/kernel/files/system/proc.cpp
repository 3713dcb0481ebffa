#include "guest/kernel/files/system/proc.h"

#include <charconv>
#include <optional>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/system/tables.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kFolderMode = S_IFDIR | 0555;

// -1 if it is not a number.
int number_in(std::string_view name) {
  int number = -1;
  return std::from_chars(name.begin(), name.end(), number).ptr == name.end() ? number : -1;
}

DirectoryEntry numbered_entry(const Directory& folder, int number, uint32_t type) {
  const std::string name = std::to_string(number);
  return {name, type, folder.inode_for(name)};
}

// /proc/PID/fd.
class DescriptorDirectory final : public TableDirectory {
 public:
  DescriptorDirectory(const NodeInfo& info, SubjectId id) : TableDirectory(info, {}, id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override {
    const std::shared_ptr<DescriptorTable> table = TRY(subject(asker)).process.descriptors;
    if (!table || table->find(number_in(name)) == nullptr) {
      return Errno{ENOENT};
    }
    const std::shared_ptr<File> file = *table->share_any(number_in(name));
    return make_child<Symlink>(name, S_IFLNK | 0700, file->link_text(), node_of(volume(), file));
  }

  Result<std::vector<DirectoryEntry>> list(const Process& asker) override {
    const std::shared_ptr<DescriptorTable> table = TRY(subject(asker)).process.descriptors;
    std::vector<DirectoryEntry> listing;
    for (int fd = 0; table && fd < table->end(); ++fd) {
      if (table->find(fd) != nullptr) {
        listing.push_back(numbered_entry(*this, fd, S_IFLNK));
      }
    }
    return listing;
  }
};

// /proc/PID/task.
class TaskDirectory final : public TableDirectory {
 public:
  TaskDirectory(const NodeInfo& info, SubjectId id) : TableDirectory(info, {}, id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override;

  Result<std::vector<DirectoryEntry>> list(const Process& asker) override {
    std::vector<DirectoryEntry> listing;
    for (const Thread* thread : TRY(subject(asker)).process.threads()) {
      listing.push_back(numbered_entry(*this, thread->tid(), S_IFDIR));
    }
    return listing;
  }

  // Some programs count their threads by this.
  void describe(struct stat& status) const override {
    TableDirectory::describe(status);
    const Process* process = volume().kernel().processes().find(subject_id().pid);
    status.st_nlink = 2 + (process != nullptr ? process->threads().size() : 0);
  }
};

// /proc/PID and /proc/PID/task/TID.
class ProcessDirectory final : public TableDirectory {
 public:
  ProcessDirectory(const NodeInfo& info, SubjectId id) : TableDirectory(info, process_table(), id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override {
    if (name == "fd") {
      return make_child<DescriptorDirectory>(name, kFolderMode, subject_id());
    }
    if (name == "task" && subject_id().tid == 0) {
      return make_child<TaskDirectory>(name, kFolderMode, subject_id());
    }
    return TableDirectory::find(asker, name);
  }

  Result<std::vector<DirectoryEntry>> list(const Process& asker) override {
    std::vector<DirectoryEntry> listing = TRY(TableDirectory::list(asker));
    listing.push_back({"fd", S_IFDIR, inode_for("fd")});
    if (subject_id().tid == 0) {
      listing.push_back({"task", S_IFDIR, inode_for("task")});
    }
    return listing;
  }
};

Result<std::shared_ptr<Node>> TaskDirectory::find(const Process& /*asker*/, std::string_view name) {
  Thread* thread = volume().kernel().processes().find_thread(number_in(name));
  if (thread == nullptr || thread->process().pid != subject_id().pid) {
    return Errno{ENOENT};
  }
  return make_child<ProcessDirectory>(name, kFolderMode, SubjectId{subject_id().pid, thread->tid()});
}

}  // namespace

ProcDirectory::ProcDirectory(const NodeInfo& info) : TableDirectory(info, proc_table()) {}

Result<std::shared_ptr<Node>> ProcDirectory::find(const Process& asker, std::string_view name) {
  ProcessTable& processes = volume().kernel().processes();
  const int number = number_in(name);
  Process* process = processes.find(number);
  Thread* thread = process == nullptr ? processes.find_thread(number) : nullptr;
  if (thread != nullptr) {
    process = &thread->process();
  }
  if (process == nullptr) {
    return TableDirectory::find(asker, name);
  }
  NodeInfo info = child_info(name, kFolderMode);
  info.attributes.uid = process->credentials.effective_uid;
  info.attributes.gid = process->credentials.effective_gid;
  // Scripts take these for the process's start.
  const Clocks& clocks = volume().kernel().clocks();
  info.attributes.accessed = info.attributes.modified = info.attributes.changed =
      clocks.elapsed(process->started) + clocks.realtime_offset;
  return adopt(std::make_shared<ProcessDirectory>(info, SubjectId{process->pid, thread != nullptr ? number : 0}), name);
}

Result<std::vector<DirectoryEntry>> ProcDirectory::list(const Process& asker) {
  std::vector<DirectoryEntry> listing = TRY(TableDirectory::list(asker));
  for (const Process* process : volume().kernel().processes().all()) {
    listing.push_back(numbered_entry(*this, process->pid, S_IFDIR));
  }
  return listing;
}

}  // namespace simclock::kernel
