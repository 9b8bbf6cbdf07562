// Of a log that several ranks write, a replay can leave out an opening, but not a part of one, and
// cannot tell under which name its rows now lie. So the job fails once such a log stays open across
// a boundary, or is begun anew after a rename. See journal/refusing-in-calm-runs.md.
#pragma once

#include "files/changes/notebook.hpp"
#include "files/changes/replay_policy.hpp"

namespace polder::changes {

// Reading the notes takes a look at every agent's file. Marks beside them spare most logs that.
// All calls block, and throw UsageError to fail the job.
class SharedLogs {
 public:
  using NotebookFor = std::function<Notebook&(const std::string& name)>;
  using RecordFact = std::function<void(const char* entry)>;
  SharedLogs(const Run& run, const Execution& worker, NotebookFor notebook_for,
             RecordFact record_fact)
      : run_(run),
        worker_(worker),
        notebook_for_(std::move(notebook_for)),
        record_fact_(std::move(record_fact)) {}

  // Before the change, or after one that has appended by a seek, as Fortran does.
  void note_append(const std::string& name);
  void note_rename(const std::string& name);

  // After the stretch's notes are written. So of two ranks, at least one sees the other's.
  void end_stretch(const std::function<bool(const std::string& name)>& is_held);

 private:
  std::filesystem::path mark(const std::string& name, const char* kind) const;
  bool has(const std::string& name, const char* kind) const;
  bool make(const std::string& name, const char* kind) const;  // false if it was there
  void join(const std::string& name);
  const Notes& fresh_notes_on(const std::string& name) const;
  void record_if_shared(const std::string& name);
  bool is_begun_anew(const std::string& name) const;
  bool is_held_beside_another(const std::string& name) const;

  const Run& run_;
  const Execution& worker_;
  NotebookFor notebook_for_;
  RecordFact record_fact_;
  bool has_shared_log_ = run_.job_facts.has_shared_logs;
  std::set<std::string> joined_;
  std::set<std::string> checked_for_others_;
  std::set<std::string> renamed_;
  std::set<std::string> appended_;  // in this stretch
};

}  // namespace polder::changes
