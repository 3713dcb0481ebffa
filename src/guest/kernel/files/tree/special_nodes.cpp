#include "guest/kernel/files/tree/special_nodes.h"

#include "guest/kernel/ipc/pipe.h"

namespace simclock::kernel {
namespace {

class StandIn final : public Node {
 public:
  StandIn(const NodeInfo& info, std::shared_ptr<File> file) : Node(info), file_(std::move(file)) {}

  void describe(struct stat& status) const override { file_->describe(status); }
  Result<std::shared_ptr<File>> open(Process& /*process*/, int flags) override { return file_->reopen(flags); }

 private:
  std::shared_ptr<File> file_;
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

std::shared_ptr<Node> node_of(Volume& volume, std::shared_ptr<File> file) {
  if (Node* node = file->node()) {
    return node->shared_from_this();
  }
  struct stat status {};
  file->describe(status);
  const NodeInfo info{volume, Mount::kDevices, status.st_ino, {status.st_mode}, true};
  return std::make_shared<StandIn>(info, std::move(file));
}

}  // namespace simclock::kernel
