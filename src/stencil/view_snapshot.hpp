// A worker's own cells as a superstep first saw them, in case it leaves its loop and must be shown
// them again on the way back in.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "model/ids.hpp"
#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"
#include "stencil/networks.hpp"
#include "stencil/pages.hpp"

namespace polder::stencil {

class ViewSnapshot {
 public:
  // It copies nothing yet, since most supersteps only read, and do not leave.
  ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
               const core::RawSlice& cells, std::string packed_networks);
  void copy(std::size_t field);  // before it changes. Any thread may call it
  void copy_all();
  void note_landing(std::size_t field);  // before a boundary's writes change it
  void note_wait();
  std::vector<core::Bytes> describe();

  ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
               std::span<const core::NetworkSpec> networks, core::Bytes description);
  core::RawSlice slice();
  void replay_wait();

 private:
  // What follows the cells in a description, but for those of 0.4.0 and before.
  struct Appendix {
    std::string networks;
    // The waits before writes landed in a field, and that field. Its cells follow.
    std::vector<std::pair<std::uint64_t, std::uint64_t>> landings;
    POLDER_FIELDS(networks, landings)
  };

  void copy_to(std::size_t field, std::byte* room) const;
  void copy_landed();
  std::size_t bytes_of(std::size_t field) const;
  std::byte* make_room(std::size_t field);

  std::span<const core::FieldSpec> fields_;
  core::RawSlice cells_;
  Box3 window_;  // those, and the cells in their reach
  std::mutex mutex_;
  std::deque<Pages> pages_;
  std::vector<std::byte*> copies_ = std::vector<std::byte*>(fields_.size());
  Appendix appendix_;
  std::string encoded_appendix_;
  std::vector<std::string> landed_cells_;
  std::set<std::size_t> landing_;  // fields, in this wait
  std::uint64_t waits_ = 0;
  std::optional<Networks> networks_;  // on the way back in
};

}  // namespace polder::stencil
