#pragma once

#include <memory>

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// Only those that /dev starts with can be opened.
class Device final : public Node {
 public:
  Device(const NodeInfo& info, dev_t number) : Node(info), number_(number) {}

  void describe(struct stat& status) const override;
  Result<std::shared_ptr<File>> open(Process& process, int flags) override;
  [[nodiscard]] bool takes_assertions();

 private:
  dev_t number_;
};

// /dev.
class DeviceDirectory final : public StoredDirectory {
 public:
  using StoredDirectory::StoredDirectory;

 private:
  [[nodiscard]] bool has_lower_layer() const override { return true; }
  Result<std::shared_ptr<Node>> load(std::string_view name) override;
  Result<std::vector<NameAndType>> lower_names() override;
};

}  // namespace simclock::kernel
