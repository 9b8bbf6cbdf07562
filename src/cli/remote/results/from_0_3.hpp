// The migration of what release 0.3.0 had left to collect. It kept a ledger in each host's scratch
// folder and debts in --dir, and ordered files by their time stamps. Each file of its becomes a
// notice from before all runs, in that order. Nothing else reads those formats.
#pragma once

#include "cli/remote/transport/order.hpp"
#include "files/results/stay.hpp"

namespace polder::remote::from_0_3 {

// On a host, once: the job's files. Throws std::system_error.
void import_dues(const Order& order, JobId job, const std::filesystem::path& inbox);

// On the launching machine, once: the files that are here, so that no older due replaces them.
void import_copies(const std::filesystem::path& directory, const std::filesystem::path& collect);

// Those whose dues have not come, and were not written again by a resume.
std::set<std::string> hosts_in_debt(const std::filesystem::path& directory,
                                    const std::filesystem::path& collect, JobId job,
                                    const std::vector<results::Stay>& stays);

}  // namespace polder::remote::from_0_3
