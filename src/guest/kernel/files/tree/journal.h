#pragma once

#include <cstdint>
#include <deque>
#include <map>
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
// order, in transactions: a sync that needs one of them committed takes along all that were made before it.
class Journal {
 public:
  // ext4 commits a transaction of this age unasked. Here only the next sync saves it.
  static constexpr Duration kCommitAge = 5s;

  struct Position {
    uint64_t changes = 0;
    Transaction transaction = 0;
  };

  // These do not depend on the kills to come, unlike what is kept for undoing. Times are by CLOCK_MONOTONIC.
  [[nodiscard]] Transaction running() const { return running_; }
  [[nodiscard]] bool has_committed(Transaction transaction) const { return transaction <= committed_; }
  void note_change(Duration now) { first_changes_.try_emplace(running_, now); }
  [[nodiscard]] std::optional<Duration> oldest_change() const;
  // Pages get their places as they are written, which may be long after the call that changed them.
  void note_placement() { last_placement_ = running_; }
  // Whether a commit would have anything to write.
  [[nodiscard]] bool has_entries() const { return !first_changes_.empty() || !has_committed(last_placement_); }

  void note_entry(StoredDirectory& folder, std::string_view name, std::shared_ptr<Node> before, bool was_hidden);
  // Call these two before the change.
  void note_attributes(Node& node);
  void note_extended_attribute(Node& node, const std::string& name);
  // The commit finishes that step of the file's undo log.
  void note_step(RegularFile& file, UndoLog::Mark step);

  // Ends the running transaction. A commit may go as far as the last one that has ended.
  void end_transaction();
  [[nodiscard]] Position ended() const { return ended_; }
  // As ext4 does unasked, once the transaction is old. It must come before any other use at that instant.
  void end_transaction_if_old(Duration now);
  // Whether ext4 would have committed something by now that is still waiting.
  [[nodiscard]] bool is_overdue(Duration now) const;
  void commit(Position until);
  void roll_back();

 private:
  // Only names keep a node alive: one that no name can bring back needs no undoing.
  struct EntryChange {
    std::shared_ptr<StoredDirectory> folder;
    std::string name;
    std::shared_ptr<Node> before;
    bool was_hidden = false;  // The image that had it may be an earlier one, and come back.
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

  using Change = std::variant<EntryChange, AttributeChange, ExtendedAttributeChange, FileStep>;
  static constexpr size_t kLeastBetweenSweeps = 256;

  // Now and then drops the running transaction's changes that leave nothing to undo, as a temporary file's do.
  void sweep_if_long();
  bool is_spent(const EntryChange& change);
  static bool is_spent(const AttributeChange& change) { return change.node.expired(); }
  static bool is_spent(const ExtendedAttributeChange& change) { return change.node.expired(); }
  static bool is_spent(const FileStep& step) { return step.file.expired(); }

  static void undo(const EntryChange& change);
  static void undo(const AttributeChange& change);
  static void undo(const ExtendedAttributeChange& change);
  static void undo(const FileStep& /*step*/) {}  // Its file rolls itself back.

  std::deque<Change> changes_;
  uint64_t first_ = 0;
  Position ended_;
  size_t sweep_after_ = kLeastBetweenSweeps;
  Transaction running_ = 1;
  Transaction committed_ = 0;
  Transaction last_placement_ = 0;
  std::map<Transaction, Duration> first_changes_;
  // A transaction is committed whole, so only the first change of each thing in it is kept.
  std::set<std::pair<const StoredDirectory*, std::string>> entries_since_mark_;
};

}  // namespace simclock::kernel
