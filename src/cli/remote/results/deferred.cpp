#include "cli/remote/results/deferred.hpp"

#include <algorithm>

#include "files/results/books.hpp"
#include "files/results/request_file.hpp"

namespace polder::remote {

namespace fs = std::filesystem;

void move_deferred_notices(const Order& order, JobId job, const fs::path& inbox) {
  const fs::path inboxes = results::deferred_inboxes(order.scratch);
  std::vector<fs::path> files = results::posted_in(results::inbox_in(inboxes, job));
  const fs::path own = results::visits_in(inboxes, job, order.collect);
  for (const fs::path& visits : results::posted_in(own.parent_path())) {
    if (visits != own) std::ranges::move(results::posted_in(visits), std::back_inserter(files));
  }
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
