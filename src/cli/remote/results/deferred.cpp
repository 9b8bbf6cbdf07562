#include "cli/remote/results/deferred.hpp"

#include <fmt/core.h>

#include "agent/results/books.hpp"
#include "agent/results/request_file.hpp"
#include "os/net/address.hpp"

namespace polder::remote {

namespace fs = std::filesystem;

fs::path deferred_inboxes(const Order& order) {
  return fs::path(order.scratch) / fmt::format("collected-{}", ::geteuid()) / host_name() / "jobs";
}

void move_deferred_notices(const Order& order, JobId job, const fs::path& inbox) {
  const auto files = results::posted_in(results::inbox_in(deferred_inboxes(order), job));
  if (files.empty()) return;
  results::Batch batch = results::read_batches(files);
  fs::create_directories(inbox);
  const results::ClockLead lead = results::clock_lead_at(inbox);
  for (auto& [visitor, visit] : batch.visits)
    visit = {visit.from + lead.least, visit.until + lead.most};
  post_batch(inbox, batch);
  results::remove_batches(files);
}

}  // namespace polder::remote
