#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

// Files and folders that are mounted twice. The second place holds only a stand-in, so the tree stays a tree, and a
// walk goes from there to the node itself. A node's path, parent and mount then depend on the way that was taken.
class SecondPlaces {
 public:
  // Which of them were last reached by their second place. An open file and a working folder each keep theirs, and
  // put it back whenever they are used.
  using Ways = uint64_t;
  Ways ways = 0;

  // They are numbered from 0. This takes the place of what had that number before.
  void join(size_t number, std::shared_ptr<const Node> stand_in, std::shared_ptr<Node> node);
  // For what a walk finds in a folder.
  std::shared_ptr<Node> arrive_at(std::shared_ptr<Node> found);
  // Its stand-in if it was reached by one, or else the node itself.
  [[nodiscard]] const Node& as_reached(const Node& node) const;

 private:
  std::vector<std::pair<std::shared_ptr<const Node>, std::shared_ptr<Node>>> joined_;
};

}  // namespace simclock::kernel
