// Saves what loops do to the program's variables, and does it again on the way back in.
//
// That way runs all code but that of the supersteps which it leaves out. So each loop that it will
// open has a record of what those supersteps changed: up to the loop's end, or up to the start of
// the superstep that runs again.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "polder/core.hpp"
#include "surveyor.hpp"

namespace polder::python {

class Variables {
 public:
  using Place = std::pair<std::string, std::uint32_t>;  // a file and a line

  explicit Variables(core::Worker& worker);

  // These follow core::Worker::open_loop.
  void open(const Place& site, py::object guard, bool may_jump, bool has_superstep,
            bool is_on_way_back_in);
  void note_inner_loop();  // also of a library

  // For a library's loop that calls the program back, and is saved only between its supersteps.
  void run_callbacks(const Place& site, const py::object& guard, bool is_on_way_back_in,
                     const std::function<void()>& loop);

  // Around core::Worker::end_superstep, during which a save may be taken.
  void begin_boundary(core::Ending ending);
  void end_boundary(bool has_loop_ended);

  bool is_at_boundary() const { return ending_.has_value(); }
  std::string save();

 private:
  struct Record {
    py::object guard;
    std::shared_ptr<Survey> opened;
    std::shared_ptr<Survey> mark;  // of the moment to which the way back in must get
    bool is_mark_late = false;     // it was taken after the start of the superstep that runs again
    bool is_unconfirmed = false;   // it lacks what an earlier release has run
    bool is_of_callbacks = false;
    bool is_over = false;  // the loop has ended, and none of its supersteps runs again
    std::optional<std::string> changes;  // from `opened` to `mark`
  };

  struct Site {
    std::uint64_t openings = 0;
    bool has_inner_loops = false;
  };

  struct OpenLoop {
    std::size_t record = 0;
    Site* site = nullptr;
    bool may_jump = false;
    std::uint64_t supersteps = 0;
    bool is_marked = true;  // at the start of its superstep
  };

  Surveyor::Care care_for(const OpenLoop& loop, bool is_its_edge) const;
  void mark(OpenLoop& loop, std::shared_ptr<Survey> survey, bool is_late = false);
  void restore(Record& record);
  void encode(Record& record, bool is_short_of_room = false);
  void pack_finished();

  py::object encode_ = py::module_::import("polder.saving").attr("encode");
  py::object restore_ = py::module_::import("polder.restoring").attr("restore");
  Surveyor surveyor_;
  std::map<Place, Site> sites_;
  std::vector<Record> records_;                     // in the order of opening
  std::vector<OpenLoop> open_;                      // from the outside in
  std::vector<std::shared_ptr<Survey>> baselines_;  // of those
  std::optional<core::Ending> ending_;
  bool has_marked_boundary_ = false;
  std::size_t packed_ = 0;  // records before this one are open, or hold no survey
  std::size_t packed_bytes_ = 0;
  std::optional<std::deque<std::string>> saved_;  // those that the way back in has yet to reach
};

}  // namespace polder::python
