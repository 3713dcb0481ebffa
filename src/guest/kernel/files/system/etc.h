#pragma once

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// The host's /etc, with the guest's own in place of the files that say which machine this is.
class EtcDirectory final : public HostDirectory {
 public:
  explicit EtcDirectory(const NodeInfo& info) : HostDirectory(info, HostPath::root() / "etc") {}

 private:
  Result<std::shared_ptr<Node>> load(std::string_view name) override;
  Result<std::vector<NameAndType>> lower_names() override;
};

}  // namespace simclock::kernel
