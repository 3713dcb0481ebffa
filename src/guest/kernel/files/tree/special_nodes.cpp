#include "guest/kernel/files/tree/special_nodes.h"

#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/pipe.h"

namespace simclock::kernel {
namespace {

class StandIn final : public Node {
 public:
  StandIn(const NodeInfo& info, const std::shared_ptr<File>& file) : Node(info), file_(file) {}

  Result<std::shared_ptr<File>> open(Process& /*process*/, int flags) override {
    const std::shared_ptr<File> file = file_.lock();
    return file ? file->reopen(flags) : Errno{ENXIO};
  }

 private:
  std::weak_ptr<File> file_;
};

}  // namespace

void Symlink::describe(struct stat& status) const {
  Node::describe(status);
  status.st_size = std::ssize(target_);
}

std::shared_ptr<Pipe> Fifo::pipe() {
  std::shared_ptr<Pipe> pipe = pipe_.lock();
  if (!pipe) {
    pipe_ = pipe = std::make_shared<Pipe>();
  }
  return pipe;
}

std::shared_ptr<Node> node_of(Volume& volume, const std::shared_ptr<File>& file) {
  if (!file->backing_node()) {
    const InodeFacts own = file->inode_facts();
    // Any user may reopen standard output, as if whoever started the guest had allowed it.
    const bool open_to_all = own.mount != Mount::kSockets;
    auto node = std::make_shared<StandIn>(
        NodeInfo{volume, own.mount, own.inode, {own.mode, own.uid, own.gid}, open_to_all}, file);
    node->place(nullptr, file->link_text());
    node->count_link(1);
    file->set_backing_node(std::move(node));
  }
  Node* own = file->node();
  return own != nullptr ? own->shared_from_this() : file->backing_node();
}

}  // namespace simclock::kernel
