#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

// The nodes that a program has taken a handle of, as NFS servers do. A handle is an inode number, which is never
// reused.
class FileHandles {
 public:
  void add(Node& node) {
    node.keep_loaded();
    nodes_[node.inode()] = node.weak_from_this();
    if (nodes_.size() > 2 * alive_at_last_sweep_) {
      std::erase_if(nodes_, [](const auto& entry) { return entry.second.expired(); });
      alive_at_last_sweep_ = nodes_.size();
    }
  }

  [[nodiscard]] Result<std::shared_ptr<Node>> find(uint64_t inode) const {
    const auto found = nodes_.find(inode);
    std::shared_ptr<Node> node = found != nodes_.end() ? found->second.lock() : nullptr;
    return node && !node->deleted() ? Result<std::shared_ptr<Node>>(std::move(node)) : Errno{ESTALE};
  }

 private:
  std::map<uint64_t, std::weak_ptr<Node>> nodes_;
  size_t alive_at_last_sweep_ = 0;
};

}  // namespace simclock::kernel
