#include "guest/kernel/ipc/unnamed_pipes.h"

#include <fcntl.h>
#include <unistd.h>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/pipe.h"

namespace simclock::kernel {

std::shared_ptr<Fifo> new_pipe_node(Process& owner) {
  const Credentials& who = owner.credentials;
  Volume& volume = owner.kernel().files().volume();
  auto node = std::make_shared<Fifo>(volume.new_node(Mount::kPipes, S_IFIFO | 0600, who.file_uid, who.file_gid));
  node->place(nullptr, "pipe:[" + std::to_string(node->inode()) + "]");
  node->count_link(1);
  return node;
}

void give_silent_input(Process& process) {
  // An end that both reads and writes never finds the pipe closed.
  process.descriptors->replace(process, STDIN_FILENO,
                               std::make_shared<PipeEnd>(process, new_pipe_node(process), O_RDWR), false);
}

}  // namespace simclock::kernel
