// What a relay and its stand-in tell each other for `--collect`.
#pragma once

#include <array>
#include <variant>

#include "agent/output/result_delivery.hpp"
#include "cli/remote/roster.hpp"

namespace polder::remote {

// From the relay, in Placed.
struct ResultsGreeting {
  std::string ledger;  // of its collected files. Empty if it has none, or shares the folder
  std::optional<HostRoster> roster;  // of the last job that the host had
  POLDER_FIELDS(ledger, roster)
};

// To the relay, for each FilePart, Inventory and Collected in turn. After a last part, the file is
// safe under its name.
struct PartReceipt {
  std::string failure;  // empty for none
  // Nothing was written, as the file there has the same inode number. It has a mark beside it now.
  bool may_be_the_original = false;
  std::set<std::string> lacking;  // of an Inventory
  POLDER_FIELDS(failure, may_be_the_original, lacking)
};

inline constexpr std::array kPreviewEndings{".ovr", ".ovr.aux.xml", ".aux.xml", ".msk", ".msk.ovr"};

struct FilePart {
  std::string path;  // within the collected folder
  std::uint64_t offset = 0;
  std::string bytes;
  bool is_last = false;
  std::filesystem::file_time_type written;  // when the name came to have these bytes
  std::uint64_t inode = 0;
  bool is_apart = false;  // the sender has looked for the receiver's mark, and not found it
  std::vector<std::uint32_t> modes;          // of the collected folder, and for each name in `path`
  std::set<std::string> previews;            // those of kPreviewEndings that it has beside it
  std::map<std::string, std::string> links;  // among the folders in `path`: where each leads
  POLDER_FIELDS(path, offset, bytes, is_last, written, inode, is_apart, modes, previews, links)
};

// Each file that the host had when a round began has a receipt.
struct Collected {
  std::string ledger;                // which after a broken connection may not be the one in Placed
  std::optional<MachineId> at_work;  // then. None if the agent had ended
  ResultsRequest request;            // the agent's last before then
  std::optional<Check> check;
  POLDER_FIELDS(ledger, at_work, request, check)
};

using ResultsOrder = std::variant<PartReceipt, HostRoster>;
using ResultsNews = std::variant<FilePart, Collected, Inventory, Confirmed>;

}  // namespace polder::remote
