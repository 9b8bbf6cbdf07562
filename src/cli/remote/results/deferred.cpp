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
  post_batch(inbox, results::read_batches(files));
  results::remove_batches(files);
}

}  // namespace polder::remote
