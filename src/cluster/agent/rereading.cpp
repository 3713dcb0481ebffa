#include "cluster/agent/rereading.h"

#include "cluster/protocol/election.h"
#include "cluster/store/sent_store.h"

namespace simclock::cluster {
namespace {

void reread_scenario(const std::filesystem::path& folder, const Setup& setup, const std::stop_token& stop) {
  if (!setup_checksum(read_if_there(folder / kSetupFile))) {
    throw std::runtime_error(describe_spoilt_copy("the run's setup"));
  }
  drop_from_cache(folder / kSetupFile);
  const SentStore sent(folder, [&] {
    if (stop.stop_requested()) {
      throw std::runtime_error("the epoch has ended");
    }
  });
  for (const auto& [id, source] : sources_of_sent_files(setup)) {
    if (!sent.holds(id)) {
      throw std::runtime_error(describe_spoilt_copy(source));
    }
    drop_from_cache(sent.path_of(id));
  }
}

}  // namespace

Obtained reread(const Obtain& request, FileStore& store, const Setup& setup, const std::stop_token& stop) {
  Obtained answer{request.id};
  for (const Wanted& wanted : request.files) {
    if (store.reread(wanted.file, stop)) {
      answer.read.push_back(wanted.file.name);
    }
  }
  reread_scenario(store.folder(), setup, stop);
  answer.read.emplace_back(kScenarioFiles);
  return answer;
}

}  // namespace simclock::cluster
