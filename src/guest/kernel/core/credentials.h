#pragma once

#include <linux/capability.h>

#include <cstdint>
#include <vector>

namespace simclock::kernel {

// Files give none.
struct Capabilities {
  static constexpr int kLast = CAP_CHECKPOINT_RESTORE;
  static constexpr uint64_t kAll = (uint64_t{2} << kLast) - 1;

  uint64_t permitted = 0;
  uint64_t effective = 0;
  uint64_t inheritable = 0;
  uint64_t ambient = 0;
  uint64_t bounding = kAll;
  uint32_t secure_bits = 0;

  bool operator==(const Capabilities&) const = default;
};

struct Credentials {
  static Credentials of(uint32_t user, uint32_t group, std::vector<uint32_t> further_groups = {});

  uint32_t uid = 1000, effective_uid = 1000, saved_uid = 1000;
  uint32_t gid = 1000, effective_gid = 1000, saved_gid = 1000;
  // They follow the effective ids, until setfsuid and setfsgid part them.
  uint32_t file_uid = 1000, file_gid = 1000;
  std::vector<uint32_t> groups;
  Capabilities capabilities;

  [[nodiscard]] bool has(int capability) const { return (capabilities.effective >> capability & 1) != 0; }
  // As `access` judges them.
  [[nodiscard]] Credentials as_real_user() const;

  // The rules of capabilities(7), each for just after its ids have changed.
  void follow_uids(const Credentials& before);
  void follow_file_uid(uint32_t before);
  void follow_exec(bool no_new_privileges);

  bool operator==(const Credentials&) const = default;
};

}  // namespace simclock::kernel
