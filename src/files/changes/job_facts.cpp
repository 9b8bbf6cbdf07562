#include "files/changes/job_facts.hpp"

#include "model/codec.hpp"
#include "protocol/messages/records.hpp"

namespace polder::changes {
namespace {

constexpr const char* kBeganEntry = "files.began";

}  // namespace

JobFacts facts_in(const Plan& plan) {
  const NamedEntries& entries = plan.entries;
  const auto began = entries.find(kBeganEntry);
  const auto lack = entries.find(kLacksNotesEntry);
  return {.began = began != entries.end() ? decode<FileTime>(began->second.value) : FileTime(),
          .has_logs = entries.contains(kHasLogsEntry),
          .has_shared_logs = entries.contains(kHasSharedLogsEntry),
          .lacks_notes = lack != entries.end() && lack->second.version >= plan.origin_run};
}

void note_beginning(Plan& plan, FileTime now) {
  if (plan.link.parent == 0) plan.entries[kBeganEntry] = {plan.run, encode(now).header};
}

}  // namespace polder::changes
