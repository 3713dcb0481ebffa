#include "guest/kernel/files/tree/journal.h"

#include <algorithm>

#include "guest/kernel/files/tree/node_extras.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

std::optional<Duration> Journal::oldest_change() const {
  return first_changes_.empty() ? std::nullopt : std::optional(first_changes_.begin()->second);
}

void Journal::note_entry(StoredDirectory& folder, std::string_view name, std::shared_ptr<Node> before,
                         bool was_hidden) {
  if (folder.is_at_risk() && entries_since_mark_.emplace(&folder, name).second) {
    changes_.emplace_back(
        EntryChange{folder.shared_as<StoredDirectory>(), std::string(name), std::move(before), was_hidden});
    sweep_if_long();
  }
}

bool Journal::is_spent(const EntryChange& change) {
  return !change.before && !change.was_hidden && !change.folder->loaded_entries().contains(change.name) &&
         entries_since_mark_.erase({change.folder.get(), change.name}) > 0;
}

void Journal::sweep_if_long() {
  if (first_ + changes_.size() - ended_.changes < sweep_after_) {
    return;
  }
  const auto running = changes_.begin() + static_cast<ptrdiff_t>(ended_.changes - first_);
  const auto spent = [&](const Change& change) {
    return std::visit([&](const auto& kind) { return is_spent(kind); }, change);
  };
  changes_.erase(std::remove_if(running, changes_.end(), spent), changes_.end());
  sweep_after_ = kLeastBetweenSweeps + 2 * (first_ + changes_.size() - ended_.changes);
}

void Journal::note_attributes(Node& node) {
  if (std::exchange(node.changed_in, running_) != running_ && node.is_at_risk()) {
    changes_.emplace_back(AttributeChange{node.weak_from_this(), node.attributes()});
  }
}

void Journal::note_extended_attribute(Node& node, const std::string& name) {
  if (node.is_at_risk()) {
    const auto& all = node.extras().extended_attributes;
    const auto found = all.find(name);
    changes_.emplace_back(ExtendedAttributeChange{node.weak_from_this(), name,
                                                  found != all.end() ? std::optional(found->second) : std::nullopt});
  }
}

void Journal::note_step(RegularFile& file, UndoLog::Mark step) {
  changes_.emplace_back(FileStep{file.shared_as<RegularFile>(), step});
}

void Journal::end_transaction() {
  entries_since_mark_.clear();
  sweep_after_ = kLeastBetweenSweeps;
  ended_ = {first_ + changes_.size(), running_++};
}

void Journal::end_transaction_if_old(Duration now) {
  if (const auto began = first_changes_.find(running_);
      began != first_changes_.end() && began->second + kCommitAge <= now) {
    end_transaction();
  }
}

bool Journal::is_overdue(Duration now) const {
  return !first_changes_.empty() && first_changes_.begin()->second + kCommitAge <= now;
}

void Journal::commit(Position until) {
  committed_ = std::max(committed_, until.transaction);
  first_changes_.erase(first_changes_.begin(), first_changes_.upper_bound(committed_));
  for (; first_ < until.changes; ++first_, changes_.pop_front()) {
    if (const auto* step = std::get_if<FileStep>(&changes_.front())) {
      if (const std::shared_ptr<RegularFile> file = step->file.lock()) {
        file->finish_step(step->step);
      }
    }
  }
}

void Journal::undo(const EntryChange& change) {
  change.folder->set_entry(change.name, change.before);
  if (change.was_hidden) {
    change.folder->hide_if_absent(change.name);
  }
}

void Journal::undo(const AttributeChange& change) {
  if (const std::shared_ptr<Node> node = change.node.lock()) {
    node->restore_attributes(change.before);
  }
}

void Journal::undo(const ExtendedAttributeChange& change) {
  if (const std::shared_ptr<Node> node = change.node.lock(); node && change.before) {
    node->extras().extended_attributes[change.name] = *change.before;
  } else if (node) {
    node->extras().extended_attributes.erase(change.name);
  }
}

void Journal::roll_back() {
  end_transaction();
  first_ = ended_.changes;
  committed_ = ended_.transaction;
  first_changes_.clear();
  for (; !changes_.empty(); changes_.pop_back()) {
    std::visit([](const auto& change) { undo(change); }, changes_.back());
  }
}

}  // namespace simclock::kernel
