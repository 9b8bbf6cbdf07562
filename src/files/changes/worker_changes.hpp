// Notes the changes that one worker and its children make to files, and diverts those that the
// ReplayPolicy finds overtaken. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "files/changes/log_book.hpp"
#include "files/changes/overwrites.hpp"
#include "files/changes/own_files.hpp"
#include "files/changes/shadows.hpp"
#include "files/changes/shared_logs.hpp"
#include "os/ipc/input_listener.hpp"
#include "os/ipc/write_notice.hpp"

namespace polder::changes {

// Polder's own writers, of Zarr stores and of a forecast's results, go through such names. They
// keep their own order, and can tell a replay more exactly than a note could.
bool is_draft(std::string_view path);
bool is_of_own_writer(const input_socket::Request& request);

inline constexpr std::chrono::minutes kLargestClockError{5};  // of a file server

// With no link in it. A link to a file that was removed still names that file.
std::string name_of(std::filesystem::path path, int flags);

Moment moment_in(const write_notice::Page& page, const Shape& shape);

class WorkerChanges {
 public:
  // What all workers of a machine share.
  struct Context {
    Run run;
    std::function<Notebook&(const std::string& name)> notebook_for;
    std::function<void(const std::function<void()>&)> try_writing;  // notes, which may fail
    std::function<void()> sync_notebooks;
    std::function<void(const char* entry)> record_fact;  // of job_facts.hpp
    DiskWatch* watch = nullptr;
    bool is_stopping = false;  // the next run will trust all notes on logs, so each is synced

    void flush(Notebook& notebook) const {
      try_writing([&] { notebook.flush(); });
    }
  };

  WorkerChanges(const Context& context, Execution execution, Descriptor page,
                std::shared_ptr<SavedFilesQueue> files, std::string results_pipe,
                std::filesystem::path shadows);

  std::string answer(const input_socket::Question& question);  // these two as for the Listener
  input_socket::Reply hear(const input_socket::Question& question);

  // One whose calls cannot be trapped. Fails the job if it would run a second time.
  void note_unheard_tool(const std::string& tool);

  // Another pod may make its first change to a file just as a replay repeats an earlier one. So
  // the notes are read once more when the repeat is over.
  bool has_open_repeats() const { return !open_repeats_.empty(); }
  void close_repeats(bool is_stretch_over);

  void sync_notes();  // and books

 private:
  struct Change {
    std::string name;
    Kind kind{};
    std::string renamed_with;
  };

  struct Changed {
    Notebook* notebook = nullptr;
    pid_t process = 0;
    bool is_replaced = false;
    bool is_in_loop = false;
    int open_appends = 0;
    bool has_one_writer = false;  // so far only one descriptor of those may have written
    std::optional<std::uint64_t> size_before_edit;
  };

  struct OpenRepeat {
    Kind kind{};
    pid_t process = 0;
    std::optional<FileStamp> before;
  };

  Author author() const { return {context_.run.id, execution_.rank}; }
  ReplayPolicy policy_for(const std::string& name) const;
  ReplayPolicy policy_in(const Notebook& notebook) const;
  void read_page();
  void count_moves(const input_socket::Request& request);
  void locate(const input_socket::Request& request);
  void come_to_boundary(const input_socket::Request& request, input_socket::Redirected redirected);
  void set_in_page(std::size_t offset, bool value);

  std::string act_on(const std::string& name, const std::string& source,
                     const input_socket::Question& question);
  bool was_removed_ahead(const std::string& name) const;
  void visit(const std::string& name, const std::string& source,
             const input_socket::Request& request);
  std::string move(const std::string& from, const std::string& to, bool links, pid_t process);
  std::string change(const Change& change, int flags, pid_t process);
  std::string rename(const std::string& from, const std::string& to, pid_t process);
  std::string link(const std::string& from, const std::string& to, pid_t process);
  std::string look(const std::string& name, bool reads);
  std::string list(const std::string& folder);
  std::optional<std::string> follow_open_file(const Change& change, pid_t process);
  void end_append(const std::string& name, std::optional<ByteRange> bytes);
  bool has_been_altered(const std::string& name, bool is_open);
  bool end_stretch(pid_t worker);  // returns whether a superstep has left a file open
  void begin_stretch();
  bool sync(pid_t worker);  // returns whether it still holds a file

  struct Written {
    std::string name;
    bool is_shadow = false;
  };
  std::optional<Written> file_behind_descriptor(const input_socket::Request& request);
  input_socket::Reply answer_on_write(const Written& file, ByteRange range, bool overwrites);
  [[noreturn]] static void refuse_new_beginning(const std::string& name);
  void note_write(const std::string& name, bool overwrites);
  bool may_cut(const std::string& name);
  std::optional<ByteRange> bytes_to_keep(const std::string& name, ByteRange range, bool overwrites);

  void note_unheard_edits(const std::string& name);
  void watch_repeated_edit(const std::string& name);
  void require_order_of_repeated_edits(const std::map<std::string, Holder>& holders);
  void require_order_of(const std::string& name) const;
  void require_notes_to_bear_a_fresh_value();
  void require_no_half_append(const std::string& name) const;
  void cut_back_unused_logs();
  LogBook book_of(const std::string& name) const;
  void record(const std::string& name, const std::function<void(const LogBook&)>& write);
  void make_up_for_records();
  void require_rows_to_be_explained(const std::string& name, Kind kind);

  bool is_unknown(const std::string& name) const;
  bool spares_unknown_file(const Change& change);

  bool has_started_again() const;
  // Other pods may have been further, and do not repeat that.
  bool is_replay() const { return execution_.view != ViewNumber{} || context_.run.resumes_a_halt; }
  ReplayPolicy informed_policy_for(const std::string& name);
  void take_up(Notebook& notebook);
  void undo_renames(Notebook& notebook, const std::set<std::string>& sources);
  void undo_renames_named_by(const input_socket::Request& request, const std::string& name,
                             const std::string& source);
  void note_if_remade(const std::string& name);
  bool would_lack_missed_file(const Change& change);
  bool is_overtaken(const Change& change);
  bool comes_too_late(const Change& change);
  bool is_append_made(const Change& change);
  std::string divert_append(const Change& change, bool can_read);
  void add_to_note(const std::string& name, Note note);
  bool may_read_back(const std::string& name) const;
  void note_if_read_back(const std::string& name);
  void note(const Change& change, pid_t process);
  void tell_collect(const std::string& name) const;  // of a change that is made here
  void tell_of_repeat(const std::string& name, const input_socket::Request& request) const;
  void note_made(const std::string& name, bool appends);
  bool has_fresh_shadow(const std::string& name) const;
  bool has_last_version(const std::string& name) const;  // in a shadow
  Versions versions_of(const std::string& name) const;
  void show_shadows_to_mates();
  std::optional<std::string> version_of_mate(const std::string& name);
  void note_shadow(const std::string& name, bool is_whole);

  const Context& context_;
  Execution execution_;
  Time started_ = Time::clock::now();
  FileTime started_by_wall_ = FileTime::clock::now();
  Descriptor page_;
  std::string results_pipe_;  // as in write_notice.hpp
  std::uint32_t moves_ = 0;
  bool has_looped_ = false;
  Shadows shadows_;
  SharedLogs shared_logs_{context_.run, execution_, context_.notebook_for, context_.record_fact};
  std::shared_ptr<SavedFilesQueue> saved_files_;
  OwnFiles own_;
  Drafts& drafts_ = own_.drafts();
  pid_t asker_ = 0;
  std::map<std::string, Changed> changed_;  // in this stretch
  std::set<std::string> remade_;            // names that were free, and that the way back has used
  std::set<std::string> rewritten_;         // the files themselves, by the way back
  std::set<int> redirected_;                // standard streams
  std::set<std::size_t> read_;              // hashes of the paths, since the last move
  bool is_consuming_ = false;               // the present call removes one of those
  std::optional<std::string> missed_;       // a consumed file, by a listing in this stretch
  bool has_kept_result_ = false;            // that was made from it
  std::map<std::string, std::uint64_t> appends_;  // how many this stretch has begun
  std::set<std::string> checked_logs_;            // for half an append
  std::set<std::string> edited_blindly_;          // and not read since
  std::set<std::string> unshown_;  // shadows that have changed, and that pod-mates may read
  std::set<std::string> sized_;    // the files whose size has been noted since the last save
  std::map<std::string, FileStamp> unaltered_;  // as an opening to edit has found them
  std::map<std::string, std::optional<FileStamp>> inherited_;  // shadows, as the worker left them
  std::map<std::string, bool> lost_streams_;  // and whether an edit would begin its file anew
  std::map<std::string, Overwrites> overwrites_;
  std::set<Notebook*> taken_up_;
  std::set<Notebook*>
      unended_;  // with an append of this stretch, from an execution that died in it
  std::multimap<std::string, std::string> doubtful_renames_;  // undone once the program names them
  Unsynced unsynced_;
  Unsynced unsynced_books_;
  std::map<std::string, LogRecord> unrecorded_;  // by log, from where its book lacks records
  std::set<std::string> explained_logs_;
  std::map<std::string, OpenRepeat> open_repeats_;
  std::map<std::string, Moment> repeated_edits_;  // by when they were opened
};

}  // namespace polder::changes
