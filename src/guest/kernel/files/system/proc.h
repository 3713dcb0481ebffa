#pragma once

#include "guest/kernel/files/system/table_directory.h"

namespace simclock::kernel {

// /proc.
class ProcDirectory final : public TableDirectory {
 public:
  explicit ProcDirectory(const NodeInfo& info);

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override;
  Result<std::vector<DirectoryEntry>> list(const Process& asker) override;
};

// 0 unless the node is /proc/PID.
int pid_of_proc_folder(const Node* node);

}  // namespace simclock::kernel
