// The one rule for the program's files: **notes on a file lie beside it.**
//
// A rank notes each change in a notebook in one of the file's own folders, on the same mount. So
// whoever sees the file sees the notes, on any host, after any boot, and in any copy or snapshot.
// They tell a replay which changes this disk has had, and a new timeline what to take back.
// The job's own record names each notebook (trace.hpp), so none is overlooked or lost in silence.
#pragma once

#include <set>

#include "image/files/change.hpp"
#include "image/files/notebook.hpp"
#include "polder/job.hpp"

#include "image/files/trace.hpp"
#include "image/files/ways.hpp"

namespace polder::image {

struct Place {
  std::string path;                // the real one
  std::shared_ptr<Notebook> book;  // in which this rank notes it. Null if there is none yet
  NotebookSet all;                 // in which any rank may have
  int folders_on_mount = 0;        // above the path
};

class Notebooks {
 public:
  Notebooks(Job& job, std::function<Moment()> now);

  const Author& author() const { return author_; }
  core::Worker& worker() const { return worker_; }
  bool are_kept() const { return author_.job != 0; }

  // In a new process, before it looks at any file. This and all calls that meet a notebook first
  // take back what other timelines did after this one left them, or throw UsageError.
  void begin();
  void prepare_look_at(const std::string& path);
  // Before a batch's causes are awaited. It is the superstep's last observed value.
  void leave_traces(std::span<const Change> changes, core::StepId step);
  // False for a notebook other than the one in which this batch was first to be noted.
  bool is_traced(std::uint64_t identity) const;
  void note_save();
  void end();  // after the last superstep

  std::string real_path_of(const Change& change) const;
  Place find(const std::string& real_path);
  // Makes a notebook if need be. `name` is the program's, if it is about to change the file.
  Place open(const std::string& real_path, const std::string& name = {});
  // That of the folder where the program starts, or else of the user's home. It refers to all
  // others, and notes commands. Null if neither can be written.
  std::shared_ptr<Notebook> open_home();
  std::shared_ptr<Notebook> home() { return notebook_in(home_); }  // if it is there yet
  NotebookSet reachable();

  Stamp stamp_for(const Place& place) const;  // which has a notebook
  // Whether this disk has had the change to this path that got the stamp.
  bool has_had(const std::string& real_path, const Stamp& stamp);
  bool is_newer_than_notes(const std::string& path);  // as all that the job has written is
  // Whether any rank has made or written the file since that superstep, which had a job save.
  bool has_changed(const std::string& path, std::uint64_t identity, Index superstep);
  Index job_save() const { return worker_.saves().on_disks; }
  Index job_save_at_start() const { return job_save_at_start_; }  // of this process
  // Whether a timeline has been left since, so that a file may hold what the job has given up.
  bool has_forked_since(const Stamp& stamp) const;

  POLDER_FIELDS(timeline_, forks_, folders_)
  void fields_since_0_4(auto& archive) { archive(run_, job_save_at_start_); }

 private:
  std::shared_ptr<Notebook> notebook_in(const std::string& folder);
  bool is_left_behind(const std::string& folder);
  std::string present_folder(const std::string& folder);
  void add_reachable(const std::string& folder, NotebookSet& books);
  void settle(const std::string& folder);
  void require_traced_notebooks(std::uint64_t saved_timeline);
  bool has_ended_here(const std::string& real_path) const;
  bool is_abandoned(const Note& note) const;
  bool is_gone(std::uint64_t identity, NotebookSet witnesses);
  std::shared_ptr<Notebook> open_in(const std::string& folder);

  core::Worker& worker_;
  Author author_;
  Ways ways_{author_};
  std::string start_;  // the folder, if it can be written
  std::string home_;
  NotebookSet known_;
  std::vector<Trace> earlier_traces_;  // from other runs
  std::vector<Trace> traces_of_batch_;
  std::set<std::string> looked_at_;
  std::map<std::uint64_t, bool> gone_;
  std::optional<Index> job_save_;
  // If an earlier process has come to the end: the identity of each folder that had notes then.
  std::optional<std::map<std::string, std::uint64_t>> ended_in_;

  std::uint64_t run_ = 0;
  Index job_save_at_start_ = 0;
  std::uint64_t timeline_ = 0;
  std::map<std::uint64_t, std::int64_t> forks_;  // the superstep at which each earlier one was left
  std::set<std::string> folders_;  // of the notebooks that this rank has written in, but home_
};

}  // namespace polder::image
