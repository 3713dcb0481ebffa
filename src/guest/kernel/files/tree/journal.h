#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "guest/kernel/files/storage/undo_log.h"
#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

class RegularFile;
class StoredDirectory;

// The changes to names, attributes, sizes and room that a power loss would undo. As on ext4 they reach the disk in
// order, and syncing any file commits all that were made before it began.
class Journal {
 public:
  using Position = uint64_t;

  void note_entry(StoredDirectory& folder, std::string_view name, std::shared_ptr<Node> before);
  // Call these two before the change.
  void note_attributes(Node& node);
  void note_extended_attribute(Node& node, const std::string& name);
  // The commit finishes that step of the file's undo log.
  void note_step(RegularFile& file, UndoLog::Mark step);

  // Where a sync that begins now may commit to.
  Position mark();
  void commit(Position until);
  void roll_back();

 private:
  // Only names keep a node alive: one that no name can bring back needs no undoing.
  struct EntryChange {
    std::shared_ptr<StoredDirectory> folder;
    std::string name;
    std::shared_ptr<Node> before;
  };
  struct AttributeChange {
    std::weak_ptr<Node> node;
    Attributes before;
  };
  struct ExtendedAttributeChange {
    std::weak_ptr<Node> node;
    std::string name;
    std::optional<std::string> before;
  };
  struct FileStep {
    std::weak_ptr<RegularFile> file;
    UndoLog::Mark step;
  };

  static void undo(const EntryChange& change);
  static void undo(const AttributeChange& change);
  static void undo(const ExtendedAttributeChange& change);
  static void undo(const FileStep& /*step*/) {}  // Its file rolls itself back.

  std::deque<std::variant<EntryChange, AttributeChange, ExtendedAttributeChange, FileStep>> changes_;
  Position first_ = 0;
  // No commit ends between two marks, so only the first change of each thing there is kept.
  uint64_t marks_ = 1;
  std::set<std::pair<const StoredDirectory*, std::string>> entries_since_mark_;
};

}  // namespace simclock::kernel
