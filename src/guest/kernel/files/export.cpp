#include "guest/kernel/files/export.h"

#include <climits>
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "guest/machine/machine.h"
#include "guest/sent_file.h"

namespace simclock::kernel {
namespace {

template <class Call>
void in_worker(Call call) {
  const machine::Machine::WorkerScope scope;
  call();
}

// Returns whether the sink has no need of the contents.
bool refer_to(const Contents& contents, guest::FileSink& sink) {
  if (contents.size() <= guest::FileSink::kLargestUnshared) {
    return false;
  }
  const std::optional<ContentId> sent = contents.original() != nullptr ? contents.original()->sent_as() : std::nullopt;
  ContentSummer summer;
  if (!sent) {
    contents.for_each_chunk([&](uint64_t offset, ByteView bytes) { summer.add(offset, bytes); });
  }
  const ContentId id = sent.value_or(summer.finish(contents.size()));
  const machine::Machine::WorkerScope scope;
  return sink.end_by_reference(id, guest::was_sent(id));
}

void export_node(const Node& node, const std::string& path, guest::FileSink& sink) {
  const auto hand_over = [&](uint64_t offset, ByteView bytes) { in_worker([&] { sink.contents(offset, bytes); }); };
  uint64_t size = 0;
  in_worker([&] { sink.begin(path, node.attributes().mode); });
  if (const auto* file = dynamic_cast<const RegularFile*>(&node)) {
    if (refer_to(file->contents(), sink)) {
      return;
    }
    file->contents().for_each_chunk(hand_over);
    size = file->size();
  } else if (const auto* link = dynamic_cast<const Symlink*>(&node)) {
    hand_over(0, as_view(link->target()));
    size = link->target().size();
  }
  in_worker([&] { sink.end(size); });
}

void export_below(StoredDirectory& folder, const std::string& prefix, guest::FileSink& sink) {
  const auto entries = folder.entries();
  if (!entries || prefix.size() >= PATH_MAX) {  // The host could not name anything deeper.
    return;
  }
  for (const DirectoryEntry& entry : *entries) {
    const auto node = folder.entry(entry.name);
    if (!node || !(S_ISDIR(entry.type) || S_ISREG(entry.type) || S_ISLNK(entry.type))) {
      continue;
    }
    export_node(**node, prefix + entry.name, sink);
    if (auto* subfolder = dynamic_cast<StoredDirectory*>(node->get())) {
      export_below(*subfolder, prefix + entry.name + "/", sink);
    }
  }
}

}  // namespace

void export_folder(StoredDirectory& folder, guest::FileSink& sink) { export_below(folder, "", sink); }

}  // namespace simclock::kernel
