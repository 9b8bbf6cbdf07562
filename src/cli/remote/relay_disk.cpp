#include "cli/remote/relay_disk.hpp"

#include <fmt/core.h>

#include "agent/disk/folder.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/errors.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {

namespace fs = std::filesystem;

void require_saved_file(const Order& order) {
  if (!order.saved_file.empty() && !fs::exists(fs::path(order.scratch) / order.saved_file)) {
    throw UsageError(
        "it does not see the save that the job made on one host. Resume it there, or with a --dir "
        "that all hosts share and no --scratch, or pass --start-over");
  }
}

fs::path claim_disk_for(const Order& order) {
  return claim_disk(order.scratch, {order.owner,
                                    order.run,
                                    order.name,
                                    order.job,
                                    order.discarded,
                                    {order.command, order.resume_from, order.new_job.has_value()},
                                    order.former_owner});
}

void mention_other_saves(const Order& order, const fs::path& disk, int messages) {
  if (order.new_job || fs::exists(disk / kRecordFile)) return;
  for (const fs::path& job : other_saved_jobs(order.scratch, order.owner)) {
    std::ignore =
        write_fully(messages, fmt::format("polder: {} holds an unfinished save of --dir {}, which "
                                          "only a run with that --dir resumes\n",
                                          order.name, job.string()));
  }
}

void note_start_on(const fs::path& disk, const Order& order) {
  give_to_owner(disk, order.owner);
  note_circumstances(disk, order.circumstances);
}

}  // namespace polder::remote
