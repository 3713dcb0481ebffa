#include "guest/kernel/files/system/proc.h"

#include <optional>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/system/process_nodes.h"
#include "guest/kernel/files/system/tables.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kFolderMode = S_IFDIR | 0555;

struct SpecialEntry {
  std::string_view name;
  uint32_t type;
  std::shared_ptr<Node> (*make)(NodeInfo, SubjectId);
};

constexpr SpecialEntry kSpecialEntries[] = {
    {"fd", S_IFDIR, make_descriptor_folder},
    {"fdinfo", S_IFDIR, make_descriptor_info_folder},
    {"mem", S_IFREG, make_memory_file},
    {"ns", S_IFDIR, make_namespace_folder},
};

// /proc/PID/task.
class TaskDirectory final : public TableDirectory {
 public:
  TaskDirectory(const NodeInfo& info, SubjectId id) : TableDirectory(info, {}, id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override;

  Result<std::vector<DirectoryEntry>> list(const Process& asker) override {
    std::vector<DirectoryEntry> listing;
    for (const int tid : TRY(subject(asker)).process.tids_in_proc()) {
      listing.push_back(numbered_entry(*this, tid, S_IFDIR));
    }
    return listing;
  }

  // Some programs count their threads by this.
  void describe(struct stat& status) const override {
    TableDirectory::describe(status);
    const Process* process = volume().kernel().processes().find(subject_id().pid);
    status.st_nlink = 2 + (process != nullptr ? process->tids_in_proc().size() : 0);
  }
};

// /proc/PID and /proc/PID/task/TID.
class ProcessDirectory final : public TableDirectory {
 public:
  ProcessDirectory(const NodeInfo& info, SubjectId id) : TableDirectory(info, process_table(), id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override {
    if (const auto* entry = std::ranges::find(kSpecialEntries, name, &SpecialEntry::name);
        entry != std::end(kSpecialEntries)) {
      return adopt(entry->make(child_info(name, 0), subject_id()), name);
    }
    if (name == "task" && subject_id().tid == 0) {
      return make_child<TaskDirectory>(name, kFolderMode, subject_id());
    }
    return TableDirectory::find(asker, name);
  }

  Result<std::vector<DirectoryEntry>> list(const Process& asker) override {
    std::vector<DirectoryEntry> listing = TRY(TableDirectory::list(asker));
    for (const SpecialEntry& entry : kSpecialEntries) {
      listing.push_back({std::string(entry.name), entry.type, inode_for(entry.name)});
    }
    if (subject_id().tid == 0) {
      listing.push_back({"task", S_IFDIR, inode_for("task")});
    }
    return listing;
  }
};

Result<std::shared_ptr<Node>> TaskDirectory::find(const Process& /*asker*/, std::string_view name) {
  const int tid = number_in(name);
  const Process* process = volume().kernel().processes().find_by_any_id(tid);
  if (process == nullptr || process->pid != subject_id().pid) {
    return Errno{ENOENT};
  }
  return make_child<ProcessDirectory>(name, kFolderMode, SubjectId{subject_id().pid, tid});
}

}  // namespace

ProcDirectory::ProcDirectory(const NodeInfo& info) : TableDirectory(info, proc_table()) {}

Result<std::shared_ptr<Node>> ProcDirectory::find(const Process& asker, std::string_view name) {
  ProcessTable& processes = volume().kernel().processes();
  const int number = number_in(name);
  Process* process = processes.find_by_any_id(number);
  if (process == nullptr) {
    return TableDirectory::find(asker, name);
  }
  if (process->pid == kInitPid && !process->descriptors) {
    volume().kernel().files().open_standard_streams(*process);  // Containers log through these.
  }
  NodeInfo info = child_info(name, kFolderMode);
  info.attributes.uid = process->credentials.effective_uid;
  info.attributes.gid = process->credentials.effective_gid;
  // Scripts take these for the process's start.
  const Clocks& clocks = volume().kernel().clocks();
  info.attributes.accessed = info.attributes.modified = info.attributes.changed =
      clocks.elapsed(process->started) + clocks.realtime_offset;
  return adopt(std::make_shared<ProcessDirectory>(info, SubjectId{process->pid, process->pid != number ? number : 0}),
               name);
}

Result<std::vector<DirectoryEntry>> ProcDirectory::list(const Process& asker) {
  std::vector<DirectoryEntry> listing = TRY(TableDirectory::list(asker));
  listing.push_back(numbered_entry(*this, kInitPid, S_IFDIR));
  for (const Process* process : volume().kernel().processes().all()) {
    listing.push_back(numbered_entry(*this, process->pid, S_IFDIR));
  }
  return listing;
}

int pid_of_proc_folder(const Node* node) {
  const auto* folder = dynamic_cast<const ProcessDirectory*>(node);
  return folder != nullptr && folder->subject_id().tid == 0 ? folder->subject_id().pid : 0;
}

}  // namespace simclock::kernel
