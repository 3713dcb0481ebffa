#pragma once

#include <memory>
#include <string>

#include "guest/kernel/files/file.h"
#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

class Pipe;

class Symlink final : public Node {
 public:
  // The links in /proc/PID/fd lead straight to a `destination`, whatever their text says.
  Symlink(const NodeInfo& info, std::string target, std::shared_ptr<Node> destination = nullptr)
      : Node(info), target_(std::move(target)), destination_(std::move(destination)) {}

  [[nodiscard]] const std::string& target() const { return target_; }
  [[nodiscard]] const std::shared_ptr<Node>& destination() const { return destination_; }

  void describe(struct stat& status) const override;
  Result<std::shared_ptr<File>> open(Process&, int) override { return Errno{ELOOP}; }

 private:
  std::string target_;
  std::shared_ptr<Node> destination_;
};

class Fifo final : public Node {
 public:
  using Node::Node;

  // A new one whenever no end is open, since what was left unread is dropped.
  std::shared_ptr<Pipe> pipe();

 private:
  std::weak_ptr<Pipe> pipe_;
};

// The file's backing node, which is made now for a socket or the like that has none yet.
std::shared_ptr<Node> node_of(Volume& volume, const std::shared_ptr<File>& file);

}  // namespace simclock::kernel
