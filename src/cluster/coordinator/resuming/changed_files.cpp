#include "cluster/coordinator/resuming/changed_files.h"

#include <algorithm>

#include "base/parallel.h"
#include "cluster/coordinator/hosts/contact.h"
#include "cluster/transport/wire.h"
#include "guest/host_view.h"

namespace simclock::cluster {
namespace {

// The others' answers follow from these.
std::vector<std::string> questions_in(const Fingerprints& answers) {
  std::vector<std::string> questions;
  for (const auto& [question, answer] : answers) {
    if (question.find_first_of("01236") == 0) {
      questions.push_back(question);
    }
  }
  return questions;
}

Fingerprints ask(const AddressBook& address_book, HostId host, const Inquiry& inquiry) try {
  return hear<Facts>(*address_book.call(host, inquiry, {}), {address_book.host_timeout, {}}).fingerprints;
} catch (const NetworkError&) {
  return {};
}

ChangedFile changed_everywhere(const std::string& question) {
  const std::string path = question.substr(1);
  return {.path = path, .is_listing = question == guest::question_about(guest::Sighting::Kind::kListing, path)};
}

}  // namespace

std::optional<ChangedFile> find_changed_file(const Fingerprints& answers, int64_t epoch_seconds) {
  guest::HostAnswers now(epoch_seconds);
  for (const std::string& question : questions_in(answers)) {
    if (now.hash_of(question) != answers.at(question)) {
      return changed_everywhere(question);
    }
  }
  return std::nullopt;
}

std::optional<ChangedFile> find_changed_file(const Fingerprints& answers, int64_t epoch_seconds,
                                             const AddressBook& address_book, size_t hosts) {
  const Inquiry inquiry{.questions = questions_in(answers), .epoch_seconds = epoch_seconds};
  std::vector<Fingerprints> replies(inquiry.questions.empty() ? 0 : hosts);
  in_parallel(replies.size(), hosts, [&](size_t host, size_t) { replies[host] = ask(address_book, host, inquiry); });
  std::erase_if(replies, [&](const Fingerprints& reply) { return reply.size() != inquiry.questions.size(); });
  if (replies.empty() && !inquiry.questions.empty()) {
    throw NetworkError("no host says whether its files have changed");
  }
  std::optional<ChangedFile> changed;
  for (const std::string& question : inquiry.questions) {
    const size_t unchanged =
        std::ranges::count_if(replies, [&](Fingerprints& reply) { return reply[question] == answers.at(question); });
    if (unchanged == 0) {
      return changed_everywhere(question);
    }
    if (unchanged < replies.size() && !changed) {
      changed = {question.substr(1), false};
    }
  }
  return changed;
}

}  // namespace simclock::cluster
