// With PR_SET_KEEPCAPS, root can change its uid first and its groups afterwards, as setpriv does.
// guest-options: --root

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "check.h"

int main(void) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
  struct __user_cap_data_struct sets[2] = {{0}};
  const int was_root = geteuid() == 0;
  CHECK(was_root || !in_guest());
  CHECK_EQ(prctl(PR_SET_KEEPCAPS, 1), 0);
  CHECK(!was_root || setresuid(1234, 1234, 1234) == 0);
  CHECK_ERRNO(setresgid(1234, 1234, 1234), EPERM);
  sets[0].effective = sets[0].permitted = CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID);
  CHECK_EQ(syscall(SYS_capset, &header, sets), was_root ? 0 : -1);
  CHECK_EQ(setresgid(1234, 1234, 1234), was_root ? 0 : -1);
  return 0;
}
