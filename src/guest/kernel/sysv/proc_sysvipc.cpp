#include "guest/kernel/sysv/proc_sysvipc.h"

#include "guest/kernel/files/system/table_directory.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/sysv/system_v.h"

namespace simclock::kernel {
namespace {

std::string naming_columns(int id, const ipc_perm& permissions) {
  return format("%10d %10d  %4o", permissions.__key, id, permissions.mode);
}

std::string owner_columns(const ipc_perm& permissions) {
  return format(" %5u %5u %5u %5u", permissions.uid, permissions.gid, permissions.cuid, permissions.cgid);
}

}  // namespace

std::string proc_sysvipc_msg(const Subject& about) {
  std::string text =
      "       key      msqid perms      cbytes       qnum lspid lrpid   uid   gid  cuid  cgid      stime      rtime    "
      "  ctime\n";
  for (const auto& [id, queue] : about.kernel.system_v().queues.by_id) {
    const msqid_ds& status = queue.status;
    text += naming_columns(id, status.msg_perm) +
            format("  %10lu %10lu %5d %5d", status.msg_cbytes, status.msg_qnum, status.msg_lspid, status.msg_lrpid) +
            owner_columns(status.msg_perm) +
            format(" %10ld %10ld %10ld\n", status.msg_stime, status.msg_rtime, status.msg_ctime);
  }
  return text;
}

std::string proc_sysvipc_sem(const Subject& about) {
  std::string text = "       key      semid perms      nsems   uid   gid  cuid  cgid      otime      ctime\n";
  for (const auto& [id, set] : about.kernel.system_v().semaphore_sets.by_id) {
    const semid_ds& status = set.status;
    text += naming_columns(id, status.sem_perm) + format(" %10lu", status.sem_nsems) + owner_columns(status.sem_perm) +
            format(" %10ld %10ld\n", status.sem_otime, status.sem_ctime);
  }
  return text;
}

std::string proc_sysvipc_shm(const Subject& about) {
  std::string text =
      "       key      shmid perms                  size  cpid  lpid nattch   uid   gid  cuid  cgid      atime      "
      "dtime      ctime                   rss                  swap\n";
  refresh_segments(about.kernel);
  for (const auto& [id, segment] : about.kernel.system_v().segments.by_id) {
    const shmid_ds& status = segment.status;
    text += naming_columns(id, status.shm_perm) +
            format(" %21zu %5d %5d  %5lu", status.shm_segsz, status.shm_cpid, status.shm_lpid, status.shm_nattch) +
            owner_columns(status.shm_perm) +
            format(" %10ld %10ld %10ld %21zu %21d\n", status.shm_atime, status.shm_dtime, status.shm_ctime,
                   status.shm_segsz, 0);
  }
  return text;
}

}  // namespace simclock::kernel
