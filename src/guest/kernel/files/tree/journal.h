#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

class StoredDirectory;

// The changes to names and attributes that a power loss would undo. As on ext4 they reach the disk in order, and
// syncing any file commits them all.
class Journal {
 public:
  void note_entry(StoredDirectory& folder, std::string_view name, std::shared_ptr<Node> before);
  // Call it before they change.
  void note_attributes(Node& node);

  void commit() { changes_.clear(); }
  void roll_back();

 private:
  struct EntryChange {
    std::shared_ptr<StoredDirectory> folder;
    std::string name;
    std::shared_ptr<Node> before;
  };
  struct AttributeChange {
    std::shared_ptr<Node> node;
    Attributes before;
  };

  std::vector<std::variant<EntryChange, AttributeChange>> changes_;
};

}  // namespace simclock::kernel
