#pragma once

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// The host's or the image's /etc, with the guest's own in place of the files that say which machine this is.
class EtcDirectory final : public HostDirectory {
 public:
  using HostDirectory::HostDirectory;

  // Puts one of those back as it was at the start.
  void renew(std::string_view name);

 private:
  Result<std::shared_ptr<Node>> load(std::string_view name) override;
  Result<std::vector<NameAndType>> lower_names() override;
};

}  // namespace simclock::kernel
