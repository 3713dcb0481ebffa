#include "guest/kernel/core/credentials.h"

#include <linux/securebits.h>

#include <utility>

namespace simclock::kernel {
namespace {

constexpr uint64_t kOverFiles = 1U << CAP_CHOWN | 1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH |
                                1U << CAP_FOWNER | 1U << CAP_FSETID | 1U << CAP_LINUX_IMMUTABLE | 1U << CAP_MKNOD |
                                uint64_t{1} << CAP_MAC_OVERRIDE;

bool has_a_root_id(const Credentials& who) { return who.uid == 0 || who.effective_uid == 0 || who.saved_uid == 0; }

bool follow_ids(const Capabilities& sets) { return (sets.secure_bits & SECBIT_NO_SETUID_FIXUP) == 0; }

}  // namespace

Credentials Credentials::of(uint32_t user, uint32_t group, std::vector<uint32_t> further_groups) {
  Credentials who{user, user, user, group, group, group, user, group, std::move(further_groups)};
  who.follow_exec(/*no_new_privileges=*/false);
  return who;
}

Credentials Credentials::as_real_user() const {
  Credentials who = *this;
  who.file_uid = uid;
  who.file_gid = gid;
  if (follow_ids(capabilities)) {
    who.capabilities.effective = uid == 0 ? capabilities.permitted : 0;
  }
  return who;
}

void Credentials::follow_uids(const Credentials& before) {
  Capabilities& sets = capabilities;
  if (!follow_ids(sets)) {
    return;
  }
  if (has_a_root_id(before) && !has_a_root_id(*this)) {
    sets.ambient = 0;
    if ((sets.secure_bits & SECBIT_KEEP_CAPS) == 0) {
      sets.permitted = sets.effective = 0;
    }
  }
  if ((before.effective_uid == 0) != (effective_uid == 0)) {
    sets.effective = effective_uid == 0 ? sets.permitted : 0;
  }
}

void Credentials::follow_file_uid(uint32_t before) {
  if (Capabilities& sets = capabilities; follow_ids(sets) && (before == 0) != (file_uid == 0)) {
    sets.effective = file_uid == 0 ? sets.effective | (sets.permitted & kOverFiles) : sets.effective & ~kOverFiles;
  }
}

void Credentials::follow_exec(bool no_new_privileges) {
  Capabilities& sets = capabilities;
  const bool favours_root = (sets.secure_bits & SECBIT_NOROOT) == 0;
  const bool acts_as_root = favours_root && effective_uid == 0;
  if (effective_uid != uid || effective_gid != gid) {
    sets.ambient = 0;
  }
  const uint64_t given = acts_as_root || (favours_root && uid == 0) ? sets.bounding | sets.inheritable : 0;
  sets.permitted = (no_new_privileges ? given & sets.permitted : given) | sets.ambient;
  sets.effective = acts_as_root ? sets.permitted : sets.ambient;
  sets.secure_bits &= ~SECBIT_KEEP_CAPS;
  saved_uid = file_uid = effective_uid = no_new_privileges ? uid : effective_uid;
  saved_gid = file_gid = effective_gid = no_new_privileges ? gid : effective_gid;
}

}  // namespace simclock::kernel
